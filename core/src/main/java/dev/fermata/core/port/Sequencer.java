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
}
