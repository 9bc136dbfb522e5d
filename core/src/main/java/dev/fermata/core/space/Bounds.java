package dev.fermata.core.space;

import dev.fermata.core.schema.Claim;

/** The counts from {@code min} to {@code max}: those that a claim allows, or that may come true. */
record Bounds(long min, long max) {
  /** The most copies in one channel. Sums of counts and held deltas then cannot wrap. */
  static final long MOST = 1L << 62;

  static Bounds of(Claim claim) {
    long max = claim.hasMax() ? Math.min(claim.getMax(), MOST) : MOST;
    return new Bounds(Math.max(claim.getMin(), 0), max);
  }

  static Bounds exactly(long count) {
    return new Bounds(count, count);
  }

  boolean hasFloor() {
    return min > 0;
  }

  boolean hasCeiling() {
    return max < MOST;
  }

  Bounds and(Bounds other) {
    return new Bounds(/* min= */ Math.max(min, other.min), /* max= */ Math.min(max, other.max));
  }

  Bounds plus(long count) {
    return new Bounds(min + count, max + count);
  }

  boolean includesAll(Bounds possible) {
    return (!hasFloor() || min <= possible.min) && (!hasCeiling() || possible.max <= max);
  }

  boolean includesNone(Bounds possible) {
    return Math.max(min, possible.min) > Math.min(max, possible.max);
  }
}
