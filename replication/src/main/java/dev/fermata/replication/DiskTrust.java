package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a replica's disk counts for where no leader can: for a group's only voter, or at an
 * operator's word.
 *
 * <p>Invariant: only an operator proves a disk that is known to have lost data, unless it is blank
 * and its group has no keys yet. Trust stands in for a stop token, but not for the answer of the
 * token store, which would otherwise go on voting as a proxy, or prove a copy of the stopped disk.
 */
final class DiskTrust {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final Host host;
  private final int group;
  private final DurableLog log;
  private final DiskProof proof;
  private final Supplier<Guard> guard;
  private final List<String> initialMembers;
  private String damage;
  private boolean newGroup;
  private boolean awaitsStore;
  private boolean holdsLoneVoter;

  /** The guard is asked for each time, since a replica replaces it. */
  DiskTrust(
      Host host,
      int group,
      DurableLog log,
      DiskProof proof,
      Supplier<Guard> guard,
      List<String> initialMembers,
      String damage) {
    this.host = host;
    this.group = group;
    this.log = log;
    this.proof = proof;
    this.guard = guard;
    this.damage = damage;
    this.initialMembers = initialMembers;
  }

  /** Distrusts a log with a gap, if it would go on without a peer that could show what it lacks. */
  void onOpened() {
    boolean trustsItself = guard.get().engine.isLoneVoter();
    if (log.standing() == Standing.UNPROVEN && trustsItself && host.disk.headPrecedesGap(group)) {
      distrust("its node's log has lost records, which may have been its latest");
    }
  }

  void tick() {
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

  boolean isInitialMember(String node) {
    return initialMembers.contains(node);
  }

  void holdLoneVoter() {
    holdsLoneVoter = true;
  }

  boolean holdsLoneVoter() {
    return holdsLoneVoter;
  }

  private void distrust(String why) {
    damage = why;
    LOG.warn("This replica of group {} must be refilled before it counts: {}", group, why);
    log.markLost();
  }

  void trustDisk() {
    guard.get().elections.trustDisk();
    boolean hasToken = log.ownToken() != null;
    boolean storeIsGone = hasToken && host.tokenStore() == null;
    // A new incarnation also ends the proxy in a store that turns up again.
    if (storeIsGone || log.incarnation() < log.fenceOf(host.self)) {
      guard.get().incarnations.renew(log.term());
    }
    awaitsStore = hasToken && !storeIsGone;
    if (!awaitsStore) {
      proof.prove(DiskProof.Evidence.OPERATOR);
    }
  }

  /** Whether this disk is trusted, and counts as soon as the store has given up its token. */
  boolean awaitsStore() {
    return awaitsStore;
  }
}
