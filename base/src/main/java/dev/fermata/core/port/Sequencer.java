package dev.fermata.core.port;

import dev.fermata.core.schema.Position;
import java.util.function.Consumer;

/** The source of positions in the serial order. */
public interface Sequencer {
  /**
   * Calls back with a unique position, above every position that any caller had received before
   * this call. There is no timeout.
   */
  void next(Consumer<Position> then);

  /** Like {@link #next}, but may wait up to a round trip so that more callers share a request. */
  default void nextBatched(Consumer<Position> then) {
    next(then);
  }
}
