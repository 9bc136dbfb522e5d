package dev.fermata.core.port;

import dev.fermata.core.schema.Position;
import java.util.function.Consumer;

/** The source of places in the serial order. */
public interface Sequencer {
  /**
   * Calls back with a position that nobody else gets, and that is above every one which anybody had
   * got before this call. It may take for ever.
   */
  void next(Consumer<Position> then);

  /**
   * The same, for one who has a round trip to spare, in which others may come to share a request.
   */
  default void nextBatched(Consumer<Position> then) {
    next(then);
  }
}
