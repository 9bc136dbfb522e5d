package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.CopyReceiver;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a copy of a peer's state, if this replica's own is out of date, damaged, of another
 * lineage than its leader's, or of no use to this release.
 *
 * <p>Invariants: at most one copy is under way, and it has its room on the disk until it has been
 * abandoned or installed. The old state is deleted first only if a majority holds all that it does.
 */
final class CopyIntake {
  private final Host host;
  private final int group;
  private final LocalState<?, ?> state;
  private final DurableLog log;
  private final StateRepair repair;
  private final CopyAdmission admission;
  private final Consumer<StateHead> install;
  private @Nullable CopyReceiver receiver;

  /** The committed index at which a leader last said that this replica needs a copy, or 0. */
  private long needsCopyAt;

  private boolean deletingOldState;

  /** The latest copy that the replica can serve without. */
  private @Nullable CopyReceiver optional;

  /** Passes each whole copy to {@code install}, which must call {@link #finish}. */
  CopyIntake(Host host, int group, LocalState<?, ?> state, Consumer<StateHead> install) {
    this.host = host;
    this.group = group;
    this.state = state;
    this.install = install;
    log = state.log;
    repair = state.repair;
    admission = new CopyAdmission(host, group);
  }

  /** The node whose state is being copied, if any. */
  @Nullable String source() {
    return receiver == null ? null : receiver.source;
  }

  /** Whether the leader has trimmed entries that this replica lacks. */
  boolean isOutOfDate() {
    return needsCopyAt == state.committed().index();
  }

  /** Whether a copy is under way that the replica cannot do its part without. */
  boolean isAwaited() {
    return receiver != null && (receiver != optional || repair.isNeeded() || isOutOfDate());
  }

  boolean lacksRoom() {
    return admission.lacksRoom();
  }

  /** Whether the copy that is coming will need the entries that the log has now. */
  boolean needsTheLog() {
    return receiver != null
        && (repair.isNeeded() || state.unapplied().isOfAnotherLineage() || hasGoneBack());
  }

  void onChunk(String from, Envelope envelope, Incarnations incarnations) {
    if (receiver == null || admission.runsOutOfRoom()) {
      abandon();
    } else {
      incarnations.mergeFences(envelope);
      receiver.onChunk(from, envelope.getChunk());
    }
  }

  void tick(@Nullable String leader) {
    if (receiver != null && receiver.isStuck(hasBetterSourceThan(receiver, leader))) {
      abandon();
    } else if (receiver != null) {
      receiver.tick();
    }
  }

  /** Begins a copy in place of a damaged state, if it is this replica's turn. */
  void repairFrom(List<String> sources, @Nullable String leader) {
    if (mayBeginCopy(false)) {
      long atLeast = repair.lowestUsefulIndex(log.floor());
      var source = repair.nextSource(sources, leader);
      repair.stopCompacting();
      var standIns = repair.standIns(sources, source);
      receiver = new CopyReceiver(host, group, source, standIns, atLeast, install);
    }
  }

  /**
   * Ends a copy that has arrived whole. Returns whether it is of use, and is to be installed.
   *
   * @param inLog whether the log reaches the copy's last entry
   */
  boolean finish(StateHead copy, boolean inLog, boolean leads) {
    boolean changesLineage = copy.getLineage() != state.store().lineage() && !leads;
    boolean useful =
        inLog
            ? (repair.isNeeded() || changesLineage || (state.isOutdated() && !leads))
                && copy.getApplied().getIndex() >= repair.lowestUsefulIndex(log.floor())
            : !leads;
    if (receiver == null || !useful) {
      state.unapplied().forgetLeadersLineage();
      abandon();
      return false;
    }
    receiver.finish();
    receiver = null;
    return true;
  }

  void onInstalled() {
    admission.onCopyInstalled();
  }

  void close() {
    abandon();
    admission.release();
  }

  void catchUpFrom(String leader, long floor, boolean majorityHoldsFloor) {
    if (receiver != null && receiver.isOfAStateBelow(floor)) {
      abandon(); // The log no longer continues it, so another copy would have to follow.
    }
    repair.onCopyOffered(leader);
    needsCopyAt = state.committed().index();
    // A majority holds an entry after this whole log, and so all that the state holds.
    boolean expendable =
        majorityHoldsFloor && floor > log.last() && state.store().savedIndex() > StateStore.GENESIS;
    if (mayBeginCopy(expendable && !state.store().isUnreadable())) {
      receiver = new CopyReceiver(host, group, leader, List.of(), 0, install);
    }
  }

  /** Begins the copies that a change of releases calls for. */
  void copyAfterAnUpgrade(@Nullable String leader) {
    if (leader == null || leader.equals(host.self)) {
      return;
    }
    boolean shortensLog = state.isOutdated() && isMostOfALongLogUnapplied();
    boolean changesLineage = state.isOfThisFormat() && state.unapplied().isOfAnotherLineage();
    if ((shortensLog || changesLineage || hasGoneBack()) && mayBeginCopy(false)) {
      long atLeast = shortensLog ? state.committed().index() : log.floor();
      receiver = new CopyReceiver(host, group, leader, List.of(), atLeast, install);
      optional = hasGoneBack() ? null : receiver;
    }
  }

  /** Whether a later release was tried on this node, and has not raised the group. */
  boolean hasGoneBack() {
    return state.store().isOfALaterRelease() && state.committed().format() <= host.format;
  }

  /** An outdated replica applies nothing, so only a later state lets it trim its log. */
  private boolean isMostOfALongLogUnapplied() {
    long unapplied = state.committed().index() - state.store().savedIndex();
    return unapplied > (log.last() - log.floor()) / 2 && log.isTooLong();
  }

  /**
   * Whether another node would be a better source for a copy. A new member often knows of no
   * leader, because MicroRaft forgets a leader that is not in its list of members. Without another
   * leader, a repair tries the next voter only if this one has not answered at all.
   */
  private boolean hasBetterSourceThan(CopyReceiver copy, @Nullable String leader) {
    return (leader == null || leader.equals(host.self))
        ? repair.isNeeded() && !copy.hasBegun()
        : !leader.equals(copy.source);
  }

  private boolean mayBeginCopy(boolean oldStateIsExpendable) {
    if (receiver != null || deletingOldState) {
      return false;
    }
    var verdict = admission.ask(oldStateIsExpendable);
    if (verdict == CopyAdmission.Verdict.DELETE_THE_OLD_STATE) {
      deleteOldState();
    }
    return verdict == CopyAdmission.Verdict.BEGIN;
  }

  /** The replica keeps its log and its vote, and is repaired like one whose state is damaged. */
  private void deleteOldState() {
    state.store().giveUp("it was out of date, and was deleted to make room for a copy");
    deletingOldState = true;
    state.afterAllSaves(List.of(Keys.deleteGroup(group)), () -> deletingOldState = false);
  }

  void abandon() {
    if (receiver != null) {
      receiver.abandon();
      receiver = null;
      admission.release();
    }
  }
}
