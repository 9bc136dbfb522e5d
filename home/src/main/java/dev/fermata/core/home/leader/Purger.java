package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.Retention;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.schema.HomeCommand;

/**
 * Proposes purges, one at a time, for as long as any is due.
 *
 * <p>Each takes one batch more than has been filled while the one before it was in the log. So
 * purging outruns any rate of workflows, however slow the log is, and a backlog adds only one batch
 * to a turn of the lane.
 */
final class Purger {
  private final Retention retention;
  private final HomePolicy policy;
  private final HomeLog log;
  private boolean isProposed;
  private boolean isStopped;

  Purger(Retention retention, HomePolicy policy, HomeLog log) {
    this.retention = retention;
    this.policy = policy;
    this.log = log;
  }

  void tick() {
    isStopped = false;
    purgeIfDue(1);
  }

  /** Proposes nothing more until the next tick. */
  void stop() {
    isStopped = true;
  }

  private void purgeIfDue(long batches) {
    var purge = policy.purgeAt(log.now());
    if (isProposed || isStopped || !retention.isDue(purge)) {
      return;
    }
    isProposed = true;
    long closed = retention.closedBatches();
    log.propose(
        HomeCommand.newBuilder().setPurge(purge.toBuilder().setMaxBatches(batches)).build(),
        _ -> {
          isProposed = false;
          purgeIfDue(1 + retention.closedBatches() - closed);
        });
  }
}
