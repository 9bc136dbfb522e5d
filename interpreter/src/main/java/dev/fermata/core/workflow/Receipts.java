package dev.fermata.core.workflow;

import dev.fermata.api.spi.MessageTimes;
import dev.fermata.continuations.runtime.Frames;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers {@code Message.receivedAt} from the envelope that the home has recorded. */
final class Receipts extends MessageTimes {
  private static final int FUEL_FOR_A_LOOKUP = 500;

  private final Interpreter interpreter;

  private boolean isRestoring;

  Receipts(Interpreter interpreter) {
    this.interpreter = interpreter;
  }

  /** A checkpoint's sorted collections are rebuilt before the run knows what it has been given. */
  <T extends @Nullable Object> T whileRestoring(Supplier<T> code) {
    isRestoring = true;
    try {
      return during(code);
    } finally {
      isRestoring = false;
    }
  }

  @Override
  protected Instant receivedAt(String mailbox, String id) {
    Frames.current().burn(FUEL_FOR_A_LOOKUP);
    var envelope = interpreter.mailroom().received(mailbox, id, isRestoring).getEnvelope();
    return Instant.ofEpochMilli(envelope.getWallMillis());
  }
}
