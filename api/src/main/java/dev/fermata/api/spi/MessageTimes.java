package dev.fermata.api.spi;

import java.time.Instant;
import java.util.function.Supplier;

/**
 * Tells when the messages of the workflow on this thread were received.
 *
 * <p>The time is not a component of {@code Message}, because programs deconstruct, print and send
 * that record, and stored checkpoints hold it.
 */
public abstract class MessageTimes {
  private static final ThreadLocal<MessageTimes> CURRENT = new ThreadLocal<>();

  /** For the runtime's subclass. */
  protected MessageTimes() {}

  /** Implements {@code Message.receivedAt}. */
  public static Instant of(String mailbox, String id) {
    var times = CURRENT.get();
    if (times == null) {
      throw new IllegalStateException(
          "Only the workflow that has received a message can ask when it came.");
    }
    return times.receivedAt(mailbox, id);
  }

  /** Runs code of the workflow whose messages these are. */
  public final <T> T during(Supplier<T> code) {
    var outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return code.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  /** Throws an {@link IllegalArgumentException} if the workflow has not received the message. */
  protected abstract Instant receivedAt(String mailbox, String id);
}
