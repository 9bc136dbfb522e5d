package dev.fermata.client;

import java.time.Duration;

/**
 * Thrown by a {@link Worker}'s handler to fail an attempt with an HTTP status. By default an
 * idempotent call is then retried if the status is 408, 429 or 5xx. Otherwise its workflow gets a
 * {@code CallFailed}, whose body has the message as its {@code detail}.
 */
public final class AttemptFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The HTTP status. */
  private final int status;

  /** The least time until the next attempt. */
  private final Duration retryAfter;

  /** Whether a participant only waits for others. */
  private final boolean busy;

  /** A failure with a status from 400 to 599. The message is kept in the workflow's journal. */
  public AttemptFailedException(int status, String message) {
    this(status, message, Duration.ZERO, false);
  }

  /** The same, and the next attempt comes no sooner than this, rounded up to seconds. */
  public AttemptFailedException(int status, String message, Duration retryAfter) {
    this(status, message, retryAfter, false);
  }

  private AttemptFailedException(int status, String message, Duration retryAfter, boolean busy) {
    super(message);
    if (status < 400 || status > 599) {
      throw new IllegalArgumentException("A failure's status is from 400 to 599, not " + status);
    }
    this.status = status;
    this.retryAfter = retryAfter;
    this.busy = busy;
  }

  /** A participant must wait for others. The call is offered again, and has not failed. */
  public static AttemptFailedException busy(String message) {
    return new AttemptFailedException(503, message, Duration.ZERO, true);
  }

  /** The HTTP status. */
  public int status() {
    return status;
  }

  Duration retryAfter() {
    return retryAfter;
  }

  boolean isBusy() {
    return busy;
  }
}
