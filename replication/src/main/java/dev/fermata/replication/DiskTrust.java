package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StopToken;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.StateStore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a replica's disk counts for where no leader can: for a group's only voter, after a
 * configured wait, or at an operator's word.
 *
 * <p>Invariant: only an operator proves a disk that is known to have lost data, unless it is blank
 * and its group has no keys yet. Trust stands in for a stop token, but not for the answer of its
 * keeper, who would otherwise go on voting as a proxy, or prove a copy of the stopped disk.
 */
final class DiskTrust {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final Host host;
  private final int group;
  private final DurableLog log;
  private final Supplier<Guard> guard;
  private final long startedAt;
  private String damage;
  private boolean newGroup;
  private boolean awaitsKeeper;
  private String awaitedIfAlone = "";

  /** The guard is asked for each time, since a replica replaces it. */
  DiskTrust(Host host, int group, DurableLog log, Supplier<Guard> guard, String damage) {
    this.host = host;
    this.group = group;
    this.log = log;
    this.guard = guard;
    this.damage = damage;
    startedAt = host.now();
  }

  /** Distrusts a log with a gap, if it would go on without a peer that could show what it lacks. */
  void onOpened() {
    boolean trustsItself =
        guard.get().engine.isLoneVoter() || host.settings.trustDiskAfterMillis() > 0;
    if (log.standing() == Standing.UNPROVEN && trustsItself && host.disk.headPrecedesGap(group)) {
      distrust("its node's log has lost records, which may have been its latest");
    }
  }

  void tick() {
    trustDiskIfDue();
    bootstrapAloneIfNew();
  }

  /** What was found wrong with the disk, in words for an operator; empty if nothing. */
  String damage() {
    return damage;
  }

  void onSuperseded() {
    damage = "its node has since run on another machine or disk";
  }

  /**
   * Proves an unproven disk after the configured wait. The wait counts from the replica's start,
   * the only time at which a running disk becomes unproven. A disk that is known to be lost, or
   * shows damage, is never trusted.
   */
  private void trustDiskIfDue() {
    long after = host.settings.trustDiskAfterMillis();
    StopToken token = log.ownToken();
    boolean hasProxy = token != null && token.hasProxy();
    if (after > 0
        && !(hasProxy && awaitsKeeper)
        && log.standing() == Standing.UNPROVEN
        && !host.disk.logHasGap()
        && host.now() - startedAt >= after) {
      LOG.warn(
          "Group {}: trusting this disk without proof after {} ms. If it is an old copy,"
              + " acknowledged commits may be lost",
          group,
          after);
      host.count(ReplicaEvent.DISK_TRUSTED);
      proveUnless(hasProxy);
    }
  }

  /**
   * Bootstraps a new group of one voter, which holds no election that {@link ElectionGuard} could
   * allow.
   */
  private void bootstrapAloneIfNew() {
    boolean blank = log.standing() == Standing.LOST && log.last() == StateStore.GENESIS;
    if (newGroup && blank && guard.get().engine.isLoneVoter()) {
      trustDisk();
    }
  }

  void setNewGroup(boolean isNew) {
    newGroup = isNew;
  }

  boolean isNewGroup() {
    return newGroup;
  }

  void holdLoneVoter(String awaited) {
    awaitedIfAlone = awaited;
  }

  String awaitedIfAlone() {
    return awaitedIfAlone;
  }

  void releaseLoneVoter(long committedElsewhere) {
    awaitedIfAlone = "";
    if (committedElsewhere > log.last()) {
      distrust("its disk is older than another replica's");
    }
  }

  void distrust(String why) {
    damage = why;
    LOG.warn("This replica of group {} must be refilled before it counts: {}", group, why);
    log.markLost();
  }

  void trustDisk() {
    guard.get().elections.trustDisk();
    StopToken token = log.ownToken();
    boolean storeIsGone =
        token != null && token.getNode().equals(StopTokens.STORE) && host.tokenStore() == null;
    // A new incarnation also ends the proxy in a store that turns up again.
    if (storeIsGone || log.incarnation() < log.fenceOf(host.self)) {
      guard.get().incarnations.renew(log.term());
    }
    proveUnless(token != null && !storeIsGone);
  }

  /** Whether this disk is trusted, and counts as soon as the keeper of its token has answered. */
  boolean awaitsKeeper() {
    return awaitsKeeper;
  }

  private void proveUnless(boolean keeperMustAnswer) {
    awaitsKeeper = keeperMustAnswer;
    if (!keeperMustAnswer) {
      log.prove();
    }
  }
}
