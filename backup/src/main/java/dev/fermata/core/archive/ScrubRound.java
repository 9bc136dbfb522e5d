package dev.fermata.core.archive;

import static dev.fermata.core.port.Invariants.invariant;

import java.util.random.RandomGenerator;

/**
 * A cursor that goes round and round a range of numbers, whose ends may move.
 *
 * <p>Invariant: a round's end is fixed when the round begins. So it ends however fast the range
 * grows, and the next one begins at the range's start.
 */
final class ScrubRound {
  /** The numbers from {@code from}, up to but without {@code to}. */
  record Stretch(long from, long to) {}

  private final RandomGenerator random;
  private long next = -1;
  private long end;
  private boolean beganAtTheStart;
  private long finishedWallMillis;

  ScrubRound(RandomGenerator random) {
    this.random = random;
  }

  /** The next numbers to check, of the range as it is now. Empty only if the range is. */
  Stretch next(long first, long limit, long count) {
    if (next < 0 || next >= end) {
      // Leaders that change often would otherwise all read the same objects.
      next = next < 0 && first < limit ? random.nextLong(first, limit) : first;
      end = limit;
      beganAtTheStart = next == first;
    }
    end = Math.clamp(end, first, limit);
    next = Math.clamp(next, first, end);
    return new Stretch(next, Math.min(end, next + count));
  }

  void onChecked(Stretch stretch, long wallMillis) {
    invariant(stretch.from == next, "the check of the archive has skipped from %s", next);
    next = stretch.to;
    if (next == end && beganAtTheStart) {
      finishedWallMillis = wallMillis;
    }
  }

  /** When a whole round last ended, or 0. */
  long finishedWallMillis() {
    return finishedWallMillis;
  }
}
