package dev.fermata.client;

import java.util.Objects;

/** A workflow's result was asked for, but it aborted. It changed nothing, and that is final. */
public final class WorkflowAbortedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The workflow's id. */
  private final String id;

  /** Why it aborted. */
  private final String reason;

  WorkflowAbortedException(Status status) {
    super(
        "%s aborted as %s.%s"
            .formatted(
                status.id(),
                status.reason(),
                status.detail() == null ? "" : " " + status.detail()));
    this.id = status.id();
    this.reason = Objects.toString(status.reason());
  }

  /** The workflow's id. */
  public String id() {
    return id;
  }

  /** What the program gave to {@code flow.abort}, or a reason such as {@code cancelled}. */
  public String reason() {
    return reason;
  }
}
