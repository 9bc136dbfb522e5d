package dev.fermata.core.home.leader;

import dev.fermata.core.schema.Pulse;
import java.util.Arrays;

/** Counts times, rounded up to five significant bits. That leaves a few hundred buckets at most. */
final class MillisHistogram {
  private static final int BUCKETS_IN_A_DOUBLING = 16;
  private static final int BITS = 5;

  private int[] counts = new int[2 * BUCKETS_IN_A_DOUBLING];

  void add(long millis) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(millis) - BITS);
    int bucket = shift * BUCKETS_IN_A_DOUBLING + (int) Math.ceilDiv(millis, 1L << shift);
    if (bucket >= counts.length) {
      counts = Arrays.copyOf(counts, bucket + BUCKETS_IN_A_DOUBLING);
    }
    counts[bucket]++;
  }

  /** Adds its counts to those that are there. */
  Pulse.Times addedTo(Pulse.Times others) {
    var sum = others.toBuilder();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (counts[bucket] > 0) {
        int shift = Math.max(0, bucket / BUCKETS_IN_A_DOUBLING - 1);
        long millis = (long) (bucket - shift * BUCKETS_IN_A_DOUBLING) << shift;
        sum.putCounts(millis, sum.getCountsOrDefault(millis, 0) + counts[bucket]);
      }
    }
    return sum.build();
  }
}
