package dev.fermata.testkit;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Command;
import dev.fermata.memory.SoloCluster;

/**
 * Says how far time may leap without making a trigger late. Triggers poll, so after each change,
 * and after each of their times, time passes exactly until all have looked.
 */
final class TriggerTimes {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final SoloCluster cluster;
  private final Loop loop;

  /** One poll finds a changed definition, and the next a changed tuple. */
  private final long reactionMillis;

  private boolean isInUse;
  private long changes;
  private long changedAtMillis;
  private long nextMillis = UNKNOWN;

  TriggerTimes(SoloCluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.node().loops().getFirst();
    this.reactionMillis = 2 * loop.timings().workflow().triggerPollMillis;
  }

  void begin() {
    isInUse = true;
  }

  boolean isInUse() {
    return isInUse;
  }

  /** Every change of a tuple, a workflow or a trigger goes through the log of a home. */
  void note(Command command) {
    if (isInUse && command.hasHome()) {
      changes++;
      changedAtMillis = loop.wallMillis();
      nextMillis = UNKNOWN;
    }
  }

  /** How many such commands there have been since the first trigger was defined. */
  long changes() {
    return changes;
  }

  /** It may ask the cluster, which takes a few milliseconds. */
  long longestLeapMillis() {
    if (!isInUse) {
      return Long.MAX_VALUE;
    }
    long seenByAll = loop.wallMillis() - reactionMillis;
    if (changedAtMillis <= seenByAll && nextMillis <= seenByAll) {
      nextMillis = cluster.done(then -> cluster.lane().triggers().firstActAfter(seenByAll, then));
    }
    return changedAtMillis > seenByAll ? 0 : Math.max(0, nextMillis - loop.wallMillis());
  }
}
