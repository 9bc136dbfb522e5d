package dev.fermata.core.cluster;

import dev.fermata.core.port.timing.ControlTimings;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Finds the lanes of a node that have stopped while others go on. Time is counted in the ticks of
 * those others, so a pause of the whole process makes no lane look stuck. Any lane may call it.
 */
final class StuckLanes {
  private static final long STUCK_AFTER_TICKS = 30_000 / ControlTimings.TICK_MILLIS;

  /** For each lane, how often the others have together ticked since it last did. */
  private final AtomicLongArray missed;

  StuckLanes(int lanes) {
    missed = new AtomicLongArray(lanes);
  }

  void tick(int lane) {
    for (int other = 0; other < missed.length(); other++) {
      missed.incrementAndGet(other);
    }
    missed.set(lane, 0);
  }

  List<Integer> find() {
    long most = STUCK_AFTER_TICKS * Math.max(1, missed.length() - 1);
    return IntStream.range(0, missed.length()).filter(it -> missed.get(it) > most).boxed().toList();
  }
}
