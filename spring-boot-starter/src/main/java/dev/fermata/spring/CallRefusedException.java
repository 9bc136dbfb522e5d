package dev.fermata.spring;

/**
 * Thrown by a {@link FermataOperation} to answer with an error. The workflow gets a {@code
 * CallFailed} with this status, and with the message as the {@code detail} of its body. By default
 * an idempotent call is first retried if the status is 408, 429 or 5xx.
 */
public class CallRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The HTTP status. */
  private final int status;

  /**
   * A refusal with an HTTP status from 400 to 599. The message is kept in the workflow's journal.
   */
  public CallRefusedException(int status, String message) {
    super(message);
    if (status < 400 || status > 599) {
      throw new IllegalArgumentException("A refusal's status is from 400 to 599, not " + status);
    }
    this.status = status;
  }

  /** The HTTP status. */
  public int status() {
    return status;
  }
}
