package dev.fermata.core.space;

import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.SegmentSummary;
import dev.fermata.core.tuple.SerialOrder;
import java.util.List;

/**
 * Writes and reads the summaries by which a search skips segments of deltas without reading them.
 */
final class Summaries {
  private Summaries() {}

  /** Adds the lowest position and the channels' names of a segment that is not empty. */
  static void describe(List<AppliedCommit> commits, SegmentSummary.Builder summary) {
    var lowest = commits.getFirst().getPosition();
    long names = 0;
    for (var commit : commits) {
      lowest = SerialOrder.earlier(lowest, commit.getPosition());
      for (int i = 0; i < commit.getDeltasCount(); i++) {
        names |= bitsOf(commit.getDeltas(i).getChannel().getName());
      }
    }
    summary.setLowest(lowest).setNames(names);
  }

  /** A summary of both, where the second is of the later segment. */
  static SegmentSummary merge(SegmentSummary first, SegmentSummary second) {
    return second.toBuilder()
        .setLowest(SerialOrder.earlier(first.getLowest(), second.getLowest()))
        .setNames(first.getNames() | second.getNames())
        .clearBytes()
        .build();
  }

  /**
   * Whether the summarized segments may have a change to a channel of this name above the position.
   */
  static boolean mayHave(SegmentSummary summary, String name, Position above) {
    return (summary.getNames() & bitsOf(name)) == bitsOf(name)
        && SerialOrder.isBefore(above, summary.getHighest());
  }

  /**
   * Returns the name's two bits in a 64-bit Bloom filter. The hash is part of the stored format.
   */
  private static long bitsOf(String name) {
    long hash = name.hashCode() * 0x9e3779b97f4a7c15L;
    return (1L << (hash >>> 58)) | (1L << ((hash >>> 52) & 63));
  }
}
