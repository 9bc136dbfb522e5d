package dev.fermata.replication;

import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLite;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Append;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.CopySender;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.Recovery;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One running replica of a group. It connects the {@link Guard} to the {@link LocalState}, and
 * tells the state machine when it leads. {@link CopyIntake} fetches copies of the state, {@link
 * DiskProof} proves the disk, and {@link DiskTrust} judges the disk where no leader can.
 *
 * <p>Invariants: the machine leads only while this replica does, on a readable state that has every
 * entry of earlier terms. While the replica is stopped, its guard gets no message and no tick, so
 * it acknowledges nothing.
 */
final class Replica<C extends MessageLite, R> implements Guard.Owner {
  /**
   * A replica without a usable state does not campaign until the group has had no leader for this
   * many Raft timeouts. It must campaign eventually, since it may have the best log while no peer
   * has a state new enough to copy. It then leads only until its log is committed, and thus on a
   * majority.
   */
  private static final int TIMEOUTS_UNTIL_CAMPAIGN_WITHOUT_STATE = 5;

  private final DiskProof proof;
  private final DiskTrust trust;
  private final Host host;
  private final int group;
  private final LocalState<C, R> state;
  private final DurableLog log;
  private final StateRepair repair;
  private final CopySender sender;
  private final KeptDiffs keptDiffs;
  private final CopyIntake copies;
  private final Filling filling;
  private final ToLongFunction<Store> keepsAbove;
  private final Runnable watcher;

  private Guard guard;
  private @Nullable ProposalBatcher<C, R> batcher;
  private boolean givesHeadStart;
  private long campaignsWithoutStateAt;

  /**
   * True while a copy is being installed, and permanently after leaving a stop token or closing.
   */
  private boolean stopped;

  private @Nullable Runnable postponedStop;
  private long stopsAt;
  private boolean leftToken;
  private boolean closed;

  Replica(
      Host host,
      int group,
      List<String> initialMembers,
      Recovery recovery,
      Filling filling,
      Applier<C, R> applier,
      Function<StateHead, Applier<C, R>> appliers,
      ToLongFunction<Store> keepsAbove,
      Runnable watcher) {
    this.watcher = watcher;
    this.host = host;
    this.group = group;
    this.filling = filling;
    this.keepsAbove = keepsAbove;
    postponeCampaignWithoutState();
    state =
        new LocalState<>(
            host, group, recovery, applier, appliers, () -> stopped, this::resume, this::onDurable);
    log = state.log;
    proof = new DiskProof(host, group, log, recovery.bootstraps());
    log.watchIncarnations(watcher);
    repair = state.repair;
    sender = new CopySender(host, group, log::fences);
    keptDiffs = new KeptDiffs(host, group);
    copies = new CopyIntake(host, group, state, this::install);
    trust = new DiskTrust(host, group, log, proof, this::guard, initialMembers, recovery.damage());
    guard = new Guard(host, group, log, this);
    trust.onOpened();
    if (recovery.bootstraps() && !guard.engine.voters().getFirst().equals(host.self)) {
      guard.elections.holdBack(host.timings.raft().headStartMillis);
      givesHeadStart = true;
    }
  }

  void start() {
    guard.engine.start();
    catchUp();
  }

  void receive(String from, Envelope envelope) {
    if (envelope.hasFetch()) {
      sender.onFetch(from, envelope.getFetch());
    } else if (envelope.hasWantsDiffsFrom()) {
      keptDiffs.onRequest(from, envelope.getWantsDiffsFrom());
    } else if (leftToken) {
      // Ignored. The token says that this disk has all that it will ever acknowledge.
    } else if (envelope.hasChunk() && copies.source() != null) {
      copies.onChunk(from, envelope, guard.incarnations);
    } else if (envelope.hasDiff()) {
      state.onDiff(envelope.getDiff());
    } else if (envelope.hasTakeOver() && !state.isFitToLead()) {
      // Ignored. The leader's transfer times out, and it goes on leading.
    } else if (!stopped && hasRoomFor(envelope.getAppend())) {
      guard.receive(from, envelope);
      catchUp();
    }
  }

  private boolean hasRoomFor(Append append) {
    return append.getEntriesCount() == 0
        || !(isCongested() || filling.refuses(append, state.store(), state.unwrittenBytes()));
  }

  @Override
  public Filling filling() {
    return filling;
  }

  void tick() {
    sender.tick();
    keptDiffs.tick();
    stopIfDue();
    if (leftToken) {
      guard.stopTokens.tick();
      return;
    }
    copies.tick(leader());
    if (!stopped) {
      if (guard.engine.isNearlyFull()
          && leadership() == null
          && host.enforces(Rule.ROOM_FOR_NEW_TERMS)) {
        restartEngine();
      }
      trust.tick();
      log.tick();
      handleDamage();
      copies.copyAfterAnUpgrade(leader());
      withState(() -> state.saveAndFlushIfDue(sharer(), this::trim));
      guard.tick();
      catchUp();
      if (batcher != null) {
        withState(batcher::sendWaiting);
      }
    }
  }

  /** Null unless this replica leads. */
  private StateStore.@Nullable SaveListener sharer() {
    ProposalBatcher<C, R> leading = batcher;
    return leading == null
        ? null
        : (from, diff) -> {
          keptDiffs.onMade(from, diff);
          leading.share(from, diff);
        };
  }

  private void handleDamage() {
    state.checkForDamage();
    // An outdated replica campaigns like any other, and hands over if it wins.
    boolean lacksState = !state.isFitToLead() && !state.isOutdated();
    if (leader() != null || !lacksState) {
      postponeCampaignWithoutState();
    }
    if (lacksState && host.now() < campaignsWithoutStateAt) {
      guard.elections.holdBack(2 * RaftTimings.TICK_MILLIS);
    }
    if (!repair.isNeeded()) {
      return;
    }
    var others = guard.engine.voters().stream().filter(not(host.self::equals)).toList();
    var sources = repair.sources(others);
    if (batcher != null) {
      batcher.changeMembers(membershipChanger -> others.forEach(membershipChanger::handOver));
    }
    if (!sources.isEmpty()) {
      keptDiffs.ask(sources, state.store().savedIndex());
      copies.repairFrom(sources, leader());
    }
    if (!sources.isEmpty() && state.store().beginsToRestoreWrites()) {
      state.afterAllSaves(List.of(), state.store()::restoreWrites);
    }
    if (!sources.isEmpty() && leadership() == null && repair.beginsToReopen(state.store())) {
      StateStore failed = state.store();
      state.afterAllSaves(List.of(), () -> reopenUnlessLeading(failed));
    }
  }

  private void reopenUnlessLeading(StateStore failed) {
    if (batcher == null) {
      state.reopen(failed);
    }
  }

  private void postponeCampaignWithoutState() {
    campaignsWithoutStateAt =
        host.now()
            + TIMEOUTS_UNTIL_CAMPAIGN_WITHOUT_STATE * host.timings.raft().leaderTimeoutMillis;
  }

  /** Runs work that may read the state. If a read fails, the replica goes on without a machine. */
  private void withState(Runnable work) {
    try {
      work.run();
    } catch (DamagedStoreException _) {
      resume();
    }
  }

  @Override
  public boolean isRepairing() {
    return repair.isNeeded() || !state.canLead();
  }

  boolean isLoneVoter() {
    return guard.engine.isLoneVoter();
  }

  /** A token that is being redeemed may be spent already, so its answer is awaited first. */
  void prepareToStop(Runnable done) {
    if (postponedStop != null) {
      done.run();
      return;
    }
    postponedStop = done;
    stopsAt = host.now() + host.timings.raft().tokenStoreMillis;
    stopIfDue();
  }

  /** Makes the saved state durable, so that the next start has little of the log to replay. */
  void flush(Runnable done) {
    if (stopped || state.store().savedIndex() <= state.store().flushedIndex()) {
      done.run();
    } else {
      host.disk.flushState(group, done);
    }
  }

  private void stopIfDue() {
    Runnable done = postponedStop;
    if (done == null || (!stopped && guard.stopTokens.mayBeRedeemed() && host.now() < stopsAt)) {
      return;
    }
    postponedStop = null;
    if (stopped) {
      done.run();
    } else {
      guard.stopTokens.prepareToStop(done);
    }
  }

  @Override
  public boolean stopsForToken(Guard asking) {
    if (stopped || asking != guard) {
      return false;
    }
    stop();
    leftToken = true;
    copies.abandon();
    return true;
  }

  void nameSuccessor(String node) {
    guard.elections.nameSuccessor(node);
  }

  void suspect(String node) {
    if (node.equals(leader())) {
      guard.elections.giveUpOnLeader();
      catchUp();
    }
  }

  private void onDurable() {
    Leadership leadership = leadership();
    if (leadership != null) {
      leadership.releaseWithheld();
      catchUp();
    }
  }

  private void resume() {
    if (!stopped) {
      catchUp();
    }
  }

  /** Brings the state up to date with MicroRaft's commit index and role. */
  private void catchUp() {
    withState(this::advance);
  }

  @Override
  public void tellWatcher() {
    watcher.run();
  }

  private void stop() {
    stopped = true;
    tellWatcher();
  }

  private void advance() {
    tellWatcher();
    guard.engine.finishCall();
    if (givesHeadStart && leader() != null) {
      givesHeadStart = false;
      // Keeps no head start for the next election, as a new shard may have keys by then.
      guard.elections.holdBack(0);
    }
    boolean unreadable = state.store().isUnreadable();
    Leadership leadership = leadership();
    if (batcher != null && (batcher.leadership != leadership || unreadable)) {
      follow();
    }
    while (!stopped && state.committed().index() < guard.engine.commit()) {
      state.commitNextEntry(batcher);
    }
    if (unreadable) {
      if (leadership != null
          && !guard.engine.isLoneVoter()
          && state.committed().index() >= leadership.firstIndex) {
        // Its log is on a majority now, so a replica with a state can win the next election.
        postponeCampaignWithoutState();
        guard.elections.holdBack(2 * RaftTimings.TICK_MILLIS);
        leadership.endTerm();
      }
      return;
    }
    if (!stopped) {
      if (guard.hasCaughtUp) {
        state.onLogCaughtUp();
        proof.onCaughtUp();
      }
      state.work(leadership != null, leader() != null);
    }
    if (leadership != null && !stopped) {
      lead(leadership);
    }
  }

  private void lead(Leadership leadership) {
    if (batcher != null) {
      batcher.afterApply();
    } else if (!state.isOfThisFormat()) {
      leadership.formats.raiseOrHandOver();
    } else if (state.applier().index() >= leadership.firstIndex
        && state.unapplied().isCaughtUp()
        && log.isTermDurable()) {
      batcher = new ProposalBatcher<>(guard, leadership, state.applier());
      state.applier().machine().lead(leadership.term);
    }
  }

  private void follow() {
    if (batcher != null) {
      batcher = null;
      state.applier().machine().follow();
    }
  }

  /** Null unless the state machine has been told that it leads. */
  @Nullable ProposalBatcher<C, R> batcher() {
    return batcher;
  }

  @Nullable String leader() {
    return stopped ? null : guard.engine.leader();
  }

  Log.Report report() {
    var members = applied().getMembers();
    return new Log.Report(
        log.term(),
        leader(),
        List.copyOf(members.getVotersList()),
        List.copyOf(members.getLearnersList()),
        log.durableStanding() == Standing.PROVEN,
        guard.knowsItVotes(),
        state.committed().index(),
        waitingFor(),
        repair.description(),
        log.fences().getLowestMap());
  }

  Log.@Nullable LastEntry lastEntry() {
    return stopped ? null : guard.lastEntry();
  }

  /** A copy of the state does not count, since it runs no commands and may take hours. */
  boolean isCatchingUp() {
    return leader() != null && state.lacksMissedEntries() && !copies.isOutOfDate();
  }

  boolean lacksData() {
    return !log.isProven() || needsCopy() || filling.lacksRoom();
  }

  boolean lacksRoom() {
    return !stopped && (needsCopy() ? copies.lacksRoom() : filling.lacksRoom());
  }

  private boolean needsCopy() {
    return copies.isOutOfDate() || state.store().isUnreadable();
  }

  /** An election comes before any copy, so what it needs must never be hidden by one. */
  private String waitingFor() {
    String forState = whyWithoutState();
    if (stopped || (!forState.isEmpty() && (leader() != null || !guard.engine.isVoter()))) {
      return forState;
    }
    String reason = WaitReason.reason(guard, trust.damage());
    if (!forState.isEmpty()) {
      return forState + "; " + reason;
    }
    return reason.isEmpty() && state.lacksMissedEntries()
        ? "applying the entries that it missed"
        : reason;
  }

  private String whyWithoutState() {
    boolean unreadable = state.store().isUnreadable();
    if (copies.isAwaited()
        && (unreadable || !repair.isNeeded() || (repair.hasReopened() && batcher == null))) {
      return "copying the state from " + copies.source();
    }
    if (lacksRoom()) {
      return "it needs a copy of the state, and its disk has no room for one";
    }
    if (!stopped && copies.isOutOfDate()) {
      return "waiting for its turn to copy the state";
    }
    if (!stopped && copies.hasGoneBack()) {
      return "a later release has written its state, so it waits for a copy from this release";
    }
    if (leadership() != null && !state.isOfThisFormat()) {
      return "it was elected, and waits for a voter whose release has format "
          + state.committed().format();
    }
    if (!stopped && !state.canLead() && (unreadable || !state.isOutdated())) {
      return unreadable
          ? "its state cannot be read, and no other replica has sent one; if there is none, restore a backup"
          : "applying its log to a repaired state";
    }
    return stopped ? "installing a copy of the state" : "";
  }

  LogHead remains() {
    return log.remains();
  }

  private void trim() {
    if (!copies.needsTheLog()) {
      withState(() -> state.trim(Math.min(guard.wantedAbove, wantedHereAbove())));
    }
  }

  /** Only the leader decides to keep a log that outgrows the state. */
  private long wantedHereAbove() {
    return log.outgrowsTheState()
        ? Long.MAX_VALUE
        : Math.min(sender.wantedAbove(), keepsAbove.applyAsLong(state.store()));
  }

  long appliedIndex() {
    return state.applier().index();
  }

  /** An entry that has left the heap is durable. */
  void readApplied(long first, long last, Consumer<List<Entry>> then) {
    if (log.recent().has(first)) {
      var entries = log.recent().from(first, host.settings.batchBytes(), (int) (last - first + 1));
      host.loop.soon(() -> then.accept(entries));
    } else {
      long durable = Math.min(last, log.durableIndex());
      boolean trimmed = first <= log.floor();
      host.loop.offload(() -> trimmed ? List.<Entry>of() : log.read(first, durable), then);
    }
  }

  long quietMillis() {
    return log.commandAge.millis();
  }

  @Override
  public boolean isCongested() {
    return state.isCongested();
  }

  @Override
  public DiskProof proof() {
    return proof;
  }

  @Override
  public DiskTrust trust() {
    return trust;
  }

  @Override
  public int format() {
    return state.committed().format();
  }

  @Override
  public Point applied() {
    return state.committed().point();
  }

  @Override
  public @Nullable Leadership leadership() {
    return stopped ? null : guard.leadership();
  }

  /**
   * Trims the log past an unreadable entry, so that followers that need it copy the state instead.
   */
  @Override
  public void onUnreadable(long index) {
    log.trimUpTo(Math.min(index, state.store().flushedIndex()));
  }

  @Override
  public void onSuperseded() {
    trust.onSuperseded();
    restartEngine();
  }

  @Override
  public void needsCopyFrom(String leader, long floor, boolean majorityHoldsFloor) {
    copies.catchUpFrom(leader, floor, majorityHoldsFloor);
  }

  /**
   * Switches to a copied state, by writing its head. A log that does not reach the copy is emptied,
   * but only after the switch is durable.
   */
  private void install(StateHead copy) {
    boolean inLog = state.logReaches(copy);
    if (!copies.finish(copy, inLog, leadership() != null)) {
      return;
    }
    stop();
    follow();
    state.store().close();
    List<Change> switchOver = List.of(new Change.Put(Keys.head(group), Checksummed.seal(copy)));
    Runnable flush = () -> host.disk.flushState(group, () -> restartOn(copy, inLog));
    state.afterAllSaves(switchOver, flush);
  }

  private void restartOn(StateHead copy, boolean inLog) {
    if (!closed) {
      state.switchTo(copy, inLog);
      copies.onInstalled();
      filling.onCopyInstalled();
      stopped = closed;
      restartEngine();
    }
  }

  private Guard guard() {
    return guard;
  }

  @Override
  public void restartEngine() {
    guard = new Guard(host, group, log, this);
    start();
  }

  void close() {
    closed = true;
    stop();
    log.close();
    state.store().close();
    sender.close();
    copies.close();
    host.loop.soon(this::follow);
  }
}
