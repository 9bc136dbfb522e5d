package dev.fermata.client;

/**
 * A node said no, and this call has changed nothing. The exception is a message that its workflow
 * has refused or left unanswered: that was recorded, and may have been acted on.
 */
public final class RefusedException extends IllegalArgumentException {
  /** The status of a message that its workflow has read and refused. The text is its reason. */
  public static final int BY_THE_WORKFLOW = 422;

  private final int status;
  private final boolean recorded;

  RefusedException(int status, String detail, boolean recorded) {
    super(detail);
    this.status = status;
    this.recorded = recorded;
  }

  /** Whether this is the 410 of a message that came in time, but never got a reply. */
  public boolean isOfARecordedMessage() {
    return recorded;
  }

  /**
   * The HTTP status: 404 for no such workflow, 409 for a reused id, 410 for too late, and so on.
   */
  public int status() {
    return status;
  }
}
