package dev.fermata.core.space;

import dev.fermata.core.schema.Claim;

/**
 * An inclusive range of counts: those that a claim allows, or those that are possible depending on
 * which holds commit.
 */
public record Bounds(long min, long max) {
  /** The most copies in one channel. Sums of counts and held deltas then cannot wrap. */
  public static final long MAX = 1L << 62;

  public static Bounds of(Claim claim) {
    long max = claim.hasMax() ? Math.min(claim.getMax(), MAX) : MAX;
    return new Bounds(Math.max(claim.getMin(), 0), max);
  }

  public static Bounds exactly(long count) {
    return new Bounds(count, count);
  }

  public boolean hasFloor() {
    return min > 0;
  }

  public boolean hasCeiling() {
    return max < MAX;
  }

  Bounds and(Bounds other) {
    return new Bounds(/* min= */ Math.max(min, other.min), /* max= */ Math.min(max, other.max));
  }

  public Bounds plus(long count) {
    return new Bounds(min + count, max + count);
  }

  public boolean includesAll(Bounds possible) {
    return (!hasFloor() || min <= possible.min) && (!hasCeiling() || possible.max <= max);
  }

  public boolean includesNone(Bounds possible) {
    return Math.max(min, possible.min) > Math.min(max, possible.max);
  }
}
