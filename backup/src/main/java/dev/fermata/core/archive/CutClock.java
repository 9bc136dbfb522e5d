package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.view.AgreedClock;
import java.util.OptionalLong;

/**
 * The wall time by which cuts are dated and given up. It runs with the monotonic clock, and is kept
 * between the two bounds of the {@link AgreedClock}. Those lie far apart while a wrong clock is
 * among a bare majority.
 *
 * <p>Invariant: while only a minority of the control group's clocks is wrong, no cut is dated
 * before a commit that it has, and none is given up before its time.
 */
final class CutClock {
  private final AgreedClock agreed;
  private final Loop loop;

  /** What is added to the monotonic clock. Empty until a majority has told its time. */
  private OptionalLong offset = OptionalLong.empty();

  CutClock(AgreedClock agreed, Loop loop) {
    this.agreed = agreed;
    this.loop = loop;
  }

  /** Asks for the clocks, and does not wait for them. */
  void refresh() {
    agreed.refresh();
  }

  /** The date for a cut or an image. It can be ahead, but not behind. */
  OptionalLong date() {
    long now = loop.millis();
    agreed
        .upperBoundMillis()
        .ifPresent(
            upper -> offset = OptionalLong.of(Math.min(offset.orElse(upper - now), upper - now)));
    if (offset.isEmpty()) {
      return offset;
    }
    agreed
        .millis()
        .ifPresent(lower -> offset = OptionalLong.of(Math.max(offset.getAsLong(), lower - now)));
    return OptionalLong.of(now + offset.getAsLong());
  }

  /** The time from which the retention counts back. It can be behind, but not ahead. */
  OptionalLong reachedMillis() {
    return agreed.millis();
  }
}
