package dev.fermata.core.shard;

import dev.fermata.core.port.Loop;

/**
 * Puts accepted work before new work in a flood. A door that is only shut while the lane is late
 * lets in a burst at every lull, and accepted work then waits for seconds. So from the first
 * refusal on, a shard takes a start only while it has little in hand, and what it has accepted
 * counts against that first.
 *
 * <p>How little depends on the network and the disks. So the limit shrinks while the lane is late,
 * and grows while it is not, also past the work that is stuck behind a shard without a majority.
 */
final class Ration {
  /** A commit waits for some twenty turns, so each must be short. */
  private static final long MOST_LAG_MILLIS = 8;

  private static final long STEP_MILLIS = 50;
  private static final double SHRINK = 0.9;
  private static final double GROW = 1.03;
  private static final int LOWEST_LIMIT = 24;

  /** A flood is over when nobody has been refused for this long. */
  private static final long OVER_AFTER_MILLIS = 1_000;

  private final Loop loop;
  private double limit;
  private long steppedAt;
  private long overAt = Long.MIN_VALUE;

  Ration(Loop loop) {
    this.loop = loop;
  }

  /** A start has been refused. */
  void impose() {
    if (loop.millis() >= overAt) {
      limit = LOWEST_LIMIT;
      steppedAt = loop.millis();
    }
    overAt = loop.millis() + OVER_AFTER_MILLIS;
  }

  boolean hasRoom(int inHand) {
    if (loop.millis() >= overAt) {
      return true;
    }
    double change = loop.lagMillis() > MOST_LAG_MILLIS ? SHRINK : inHand > limit / 2 ? GROW : 1;
    for (; loop.millis() - steppedAt >= STEP_MILLIS; steppedAt += STEP_MILLIS) {
      limit = Math.max(LOWEST_LIMIT, limit * change);
    }
    return inHand < limit;
  }
}
