package dev.fermata.api;

/** An outside call ended without a usable answer. */
public final class CallFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** The service answered with an error {@link #status}. */
    REFUSED,
    /** The service's answer does not fit the record that was expected. */
    UNREADABLE,
    /** The request may or may not have arrived, and will not be sent again. */
    LOST,
    /** The request may have arrived, but an answer is no longer accepted. */
    TIMED_OUT
  }

  private final Kind kind;
  private final int status;

  public CallFailed(Kind kind, int status, String message) {
    super(message, null, false, false);
    this.kind = kind;
    this.status = status;
  }

  public Kind kind() {
    return kind;
  }

  /** The HTTP status of a refusal, or else 0. */
  public int status() {
    return status;
  }
}
