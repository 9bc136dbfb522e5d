package dev.fermata.replication;

import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLite;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Append;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.CopyReceiver;
import dev.fermata.replication.store.CopySender;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.Recovery;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running replica of a group. It connects the {@link Guard}, the log and the state machine. */
final class Replica<C extends MessageLite, R> implements Guard.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /**
   * A replica without a usable state does not campaign until the group has had no leader for this
   * many Raft timeouts. It must campaign eventually, since it may have the best log while no peer
   * has a state new enough to copy. It then leads only until its log is committed, and thus on a
   * majority.
   */
  private static final int TIMEOUTS_UNTIL_CAMPAIGN_WITHOUT_STATE = 5;

  private static final long CONGESTED_BYTES = 32 << 20;

  private final Host host;
  private final int group;
  private final Function<StateHead, Applier<C, R>> appliers;
  private final DurableLog log;
  private String damage;
  private final CopySender sender;
  private final StateRepair repair;
  private final CopyAdmission admission;
  private final Filling filling;
  private final FlushSchedule flushes;
  private final long startedAt;
  private Applier<C, R> applier;
  private UnappliedEntries unapplied;
  private Guard guard;
  private @Nullable CopyReceiver receiver;
  private @Nullable ProposalBatcher<C, R> batcher;
  private long lastCommandAtMillis;

  /** The end of the committed log. Only during a repair do the unapplied entries end before it. */
  private LogPosition committed;

  /** The committed index at which a leader last said that this replica needs a copy, or 0. */
  private long needsCopyAt;

  private boolean deletingOldState;
  private boolean loadingEntries;
  private boolean newGroup;

  private String awaitedIfAlone = "";
  private boolean givesHeadStart;
  private long campaignsWithoutStateAt;

  /**
   * True while a copy is being installed, and permanently after leaving a stop token or closing.
   */
  private boolean stopped;

  private boolean closed;

  Replica(
      Host host,
      int group,
      Recovery recovery,
      Filling filling,
      Applier<C, R> applier,
      Function<StateHead, Applier<C, R>> appliers) {
    this.host = host;
    this.group = group;
    this.filling = filling;
    this.applier = applier;
    this.appliers = appliers;
    startedAt = host.now();
    campaignsWithoutStateAt =
        startedAt + TIMEOUTS_UNTIL_CAMPAIGN_WITHOUT_STATE * host.timings.raft().leaderTimeoutMillis;
    repair = new StateRepair(host, group);
    admission = new CopyAdmission(host, group);
    flushes = new FlushSchedule(host);
    committed = applier.position();
    log = recovery.replay(this::replay, this::onDurable);
    sender = new CopySender(host, group, log::fences);
    applier.store.onFailedRead(this::resume);
    unapplied = new UnappliedEntries(host, applier, log, this::resume);
    lastCommandAtMillis = host.loop.millis();
    damage = recovery.damage();
    guard = new Guard(host, group, log, this);
    // These would go on without a peer that could show them what they lack.
    boolean trustsItself = isLoneVoter() || host.settings.trustDiskAfterMillis() > 0;
    if (log.standing() == Standing.UNPROVEN && trustsItself && host.disk.headPrecedesGap(group)) {
      distrust("its node's log has lost records, which may have been its latest");
    }
    if (recovery.bootstraps() && !guard.engine.voters().getFirst().equals(host.self)) {
      guard.elections.holdBack(host.timings.raft().headStartMillis);
      givesHeadStart = true;
    }
  }

  private void replay(Entry entry) {
    committed = committed.after(entry);
    flushes.onCommitted(entry.getSerializedSize());
    try {
      if (!applier.store.isUnreadable()) {
        applier.apply(entry);
      }
    } catch (DamagedStoreException _) {
      // The store is now unreadable, and the first tick begins its repair.
    }
  }

  void start() {
    guard.engine.start();
    catchUp();
  }

  void receive(String from, Envelope envelope) {
    if (envelope.hasFetch()) {
      sender.onFetch(from, envelope.getFetch());
    } else if (envelope.hasChunk() && receiver != null) {
      if (admission.runsOutOfRoom()) {
        abandonCopy();
      } else {
        guard.incarnations.mergeFences(envelope);
        receiver.onChunk(from, envelope.getChunk());
      }
    } else if (envelope.hasDiff()) {
      unapplied.onDiff(envelope.getDiff());
    } else if (envelope.hasTakeOver() && !isFitToLead()) {
      // Ignored. The leader's transfer times out, and it goes on leading.
    } else if (!stopped && hasRoomFor(envelope.getAppend())) {
      guard.receive(from, envelope);
      catchUp();
    }
  }

  private boolean hasRoomFor(Append append) {
    return append.getEntriesCount() == 0
        || !(isCongested() || filling.refuses(append, applier.store, unwrittenBytes()));
  }

  @Override
  public Filling filling() {
    return filling;
  }

  void tick() {
    sender.tick();
    if (receiver != null && receiver.isStuck(hasBetterSourceThan(receiver))) {
      abandonCopy();
    } else if (receiver != null) {
      receiver.tick();
    }
    if (!stopped) {
      if (guard.engine.isNearlyFull()
          && leadership() == null
          && host.enforces(Rule.ROOM_FOR_NEW_TERMS)) {
        restartEngine();
      }
      trustDiskIfDue();
      bootstrapAloneIfNew();
      log.tick();
      handleDamage();
      copyLeadersLineage();
      withState(this::saveAndFlushIfDue);
      guard.tick();
      catchUp();
      if (batcher != null) {
        withState(batcher::sendWaiting);
      }
    }
  }

  /**
   * Whether another node would be a better source for a copy. A new member often knows of no
   * leader, because MicroRaft forgets a leader that is not in its list of members. Without another
   * leader, a repair tries the next voter only if this one has not answered at all.
   */
  private boolean hasBetterSourceThan(CopyReceiver copy) {
    String leader = leader();
    return (leader == null || leader.equals(host.self))
        ? repair.isNeeded() && !copy.hasBegun()
        : !leader.equals(copy.source);
  }

  private void saveAndFlushIfDue() {
    StateStore store = applier.store;
    if (store.isUnreadable()) {
      return;
    }
    if (applier.isSaveDue()) {
      applier.save(log, batcher == null ? null : batcher::share, this::resume);
    }
    long saved = store.savedIndex();
    if (!flushes.startsPeriod()) {
      return;
    }
    if (saved > store.flushedIndex() && flushes.tryBegin()) {
      host.disk.flushState(group, () -> onFlushed(store, saved));
    } else {
      trim();
    }
  }

  private void onFlushed(StateStore store, long index) {
    flushes.end();
    if (!stopped && store == applier.store) {
      repair.check(store);
      if (!store.isUnreadable()) {
        store.onFlushed(index);
        trim();
      }
    }
  }

  private void handleDamage() {
    if (host.disk.takeLogLoss(group)) {
      log.rewriteRecent();
      flushes.requestFlush();
    }
    repair.check(applier.store);
    if (leader() != null || isFitToLead()) {
      postponeCampaignWithoutState();
    }
    if (!isFitToLead() && host.now() < campaignsWithoutStateAt) {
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
    if (!sources.isEmpty() && mayBeginCopy(false)) {
      long atLeast = repair.lowestUsefulIndex(log.floor());
      var source = repair.nextSource(sources, leader());
      repair.stopCompacting();
      var standIns = repair.standIns(sources, source);
      receiver = new CopyReceiver(host, group, source, standIns, atLeast, this::install);
    }
    if (!sources.isEmpty() && applier.store.beginsToRestoreWrites()) {
      afterAllSaves(List.of(), applier.store::restoreWrites);
    }
    if (!sources.isEmpty() && leadership() == null && repair.beginsToReopen(applier.store)) {
      StateStore failed = applier.store;
      afterAllSaves(List.of(), () -> reopen(failed));
    }
  }

  private void copyLeadersLineage() {
    String leader = leader();
    boolean follows = leader != null && !leader.equals(host.self);
    if (follows && unapplied.isOfAnotherLineage() && mayBeginCopy(false)) {
      receiver = new CopyReceiver(host, group, leader, List.of(), log.floor(), this::install);
    }
  }

  /** Saves wait for the log too, so none that has begun comes after these changes. */
  private void afterAllSaves(List<Change> changes, Runnable then) {
    log.whenDurable(() -> host.disk.writeState(changes, then));
  }

  /** Goes on from the last save with a new machine, as a restart of the process would. */
  private void reopen(StateStore failed) {
    if (stopped || applier.store != failed || batcher != null) {
      return;
    }
    StateHead head = failed.savedHead();
    if (head != null) {
      applier = appliers.apply(head);
      applier.store.succeed(failed);
      applier.store.onFailedRead(this::resume);
      unapplied = unapplied.reopenedFor(applier);
      resume();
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

  private boolean canLead() {
    return !applier.store.isUnreadable() && unapplied.last() == committed.index();
  }

  private boolean isFitToLead() {
    return canLead() && !repair.hasReopened();
  }

  @Override
  public boolean isRepairing() {
    return repair.isNeeded() || !canLead();
  }

  /**
   * Proves an unproven disk after the configured wait. The wait counts from the replica's start,
   * the only time at which a running disk becomes unproven. A disk that is known to be lost, or
   * shows damage, is never trusted.
   */
  private void trustDiskIfDue() {
    long after = host.settings.trustDiskAfterMillis();
    if (after > 0
        && log.standing() == Standing.UNPROVEN
        && !host.disk.logHasGap()
        && host.now() - startedAt >= after) {
      LOG.warn(
          "Group {}: trusting this disk without proof after {} ms. If it is an old copy,"
              + " acknowledged commits may be lost",
          group,
          after);
      host.count(ReplicaEvent.DISK_TRUSTED);
      log.prove();
    }
  }

  /**
   * Bootstraps a new group of one voter, which holds no election that {@link ElectionGuard} could
   * allow.
   */
  private void bootstrapAloneIfNew() {
    boolean blank = log.standing() == Standing.LOST && log.last() == StateStore.GENESIS;
    if (newGroup && blank && guard.engine.isLoneVoter()) {
      trustDisk();
    }
  }

  void setNewGroup(boolean isNew) {
    newGroup = isNew;
  }

  @Override
  public boolean isNewGroup() {
    return newGroup;
  }

  void holdLoneVoter(String awaited) {
    awaitedIfAlone = awaited;
  }

  @Override
  public String awaitedIfAlone() {
    return awaitedIfAlone;
  }

  boolean isLoneVoter() {
    return guard.engine.isLoneVoter();
  }

  boolean isHeldAsLoneVoter() {
    return !stopped && canLead() && guard.isHeldAsLoneVoter();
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

  List<C> uncommittedCommands() {
    return log.recent().from(committed.index() + 1, Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
        .flatMap(entry -> entry.getCommandsList().stream())
        .map(applier::parse)
        .toList();
  }

  void prepareToStop(Runnable done) {
    if (stopped) {
      done.run();
    } else {
      guard.stopTokens.prepareToStop(done);
    }
  }

  @Override
  public void onTokenLeft() {
    stopped = true;
    abandonCopy();
  }

  void suspect(String node) {
    if (node.equals(leader())) {
      guard.engine.timeOutLeader();
      catchUp();
    }
  }

  private void onDurable() {
    Leadership leadership = leadership();
    if (leadership != null) {
      leadership.onDurable();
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

  private void advance() {
    guard.engine.finishCall();
    if (givesHeadStart && leader() != null) {
      givesHeadStart = false;
      guard.elections.holdBack(
          0); // Keeps no head start for the next election, as a new shard may have keys by then.
    }
    boolean unreadable = applier.store.isUnreadable();
    Leadership leadership = leadership();
    if (batcher != null && (batcher.leadership != leadership || unreadable)) {
      follow();
    }
    while (!stopped && committed.index() < guard.engine.commit()) {
      commitNextEntry();
    }
    if (unreadable) {
      if (leadership != null
          && !guard.engine.isLoneVoter()
          && committed.index() >= leadership.firstIndex) {
        // Its log is on a majority now, so a replica with a state can win the next election.
        postponeCampaignWithoutState();
        guard.elections.holdBack(2 * RaftTimings.TICK_MILLIS);
        leadership.endTerm();
      }
      return;
    }
    if (!stopped) {
      boolean behind = unapplied.last() < committed.index();
      unapplied.work(leadership != null || appliesWithoutDiffs(behind));
      if (behind) {
        loadUnapplied();
      }
    }
    if (leadership != null && !stopped) {
      lead(leadership);
    }
  }

  /**
   * A replica without a leader applies its entries now. It may be elected, and voting takes about
   * as long as applying does. But a damaged one waits for diffs if it can, since applying reads.
   */
  private boolean appliesWithoutDiffs(boolean behind) {
    return repair.isNeeded() ? behind && hasLoadedEnough() : behind || leader() == null;
  }

  private boolean hasLoadedEnough() {
    return unapplied.bytes()
        > (repair.isNeeded() ? 2 * Applier.SAVE_BYTES : host.settings.batchBytes());
  }

  private Entry passNextEntry() {
    Entry entry = log.recent().get(committed.index() + 1);
    committed = committed.after(entry);
    log.setCommit(committed.index());
    return entry;
  }

  private void commitNextEntry() {
    boolean follows = canLead();
    Entry entry = passNextEntry();
    flushes.onCommitted(entry.getSerializedSize());
    if (entry.getCommandsCount() > 0) {
      lastCommandAtMillis = host.loop.millis();
    }
    if (batcher != null) {
      batcher.apply(committed.index(), entry);
    } else if (follows) {
      unapplied.add(entry);
    }
  }

  /** Gives a repaired state the next batch of the committed entries that it lacks. */
  private void loadUnapplied() {
    if (loadingEntries || hasLoadedEnough() || isCongested()) {
      return;
    }
    long first = unapplied.last() + 1;
    int count = (int) Math.min(committed.index() - unapplied.last(), Engine.MAX_APPEND_ENTRIES);
    if (log.recent().has(first)) {
      log.recent().from(first, host.settings.batchBytes(), count).forEach(unapplied::add);
      host.loop.after(0, this::resume);
      return;
    }
    UnappliedEntries waiting = unapplied;
    long last = Math.min(first + count - 1, log.durableIndex());
    loadingEntries = true;
    host.loop.offload(() -> log.read(first, last), entries -> onLoaded(waiting, entries));
  }

  private void onLoaded(UnappliedEntries waiting, List<Entry> entries) {
    loadingEntries = false;
    if (stopped || waiting != unapplied || applier.store.isUnreadable()) {
      return;
    }
    if (entries.isEmpty()) {
      repair.onMissingEntry(unapplied.last() + 1);
      applier.store.giveUp("the log lacks the entries that follow it");
    }
    withState(() -> entries.forEach(unapplied::add));
    resume();
  }

  private void lead(Leadership leadership) {
    if (batcher != null) {
      batcher.afterApply();
    } else if (applier.index() >= leadership.firstIndex
        && unapplied.isCaughtUp()
        && log.isTermDurable()) {
      batcher = new ProposalBatcher<>(guard, leadership, applier);
      applier.machine().lead(leadership.term);
    }
  }

  private void follow() {
    if (batcher != null) {
      batcher = null;
      applier.machine().follow();
    }
  }

  /** Null unless the state machine has been told that it leads. */
  @Nullable ProposalBatcher<C, R> batcher() {
    return batcher;
  }

  long quietMillis() {
    return host.loop.millis() - lastCommandAtMillis;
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
        committed.index(),
        waitingFor(),
        repair.description(),
        log.fences().getLowestMap());
  }

  Log.@Nullable LastEntry lastEntry() {
    return stopped ? null : guard.lastEntry();
  }

  boolean lacksRoom() {
    boolean needsCopy = needsCopyAt == committed.index() || applier.store.isUnreadable();
    return !stopped && (needsCopy ? admission.lacksRoom() : filling.lacksRoom());
  }

  private String waitingFor() {
    boolean unreadable = applier.store.isUnreadable();
    if (receiver != null
        && (unreadable || !repair.isNeeded() || (repair.hasReopened() && batcher == null))) {
      return "copying the state from " + receiver.source;
    }
    if (lacksRoom()) {
      return "it needs a copy of the state, and its disk has no room for one";
    }
    if (!stopped && needsCopyAt == committed.index()) {
      return "waiting for its turn to copy the state";
    }
    if (!stopped && !canLead()) {
      return unreadable
          ? "its state cannot be read, and no other replica has sent one; if there is none, restore a backup"
          : "applying its log to a repaired state";
    }
    return stopped ? "installing a copy of the state" : WaitReason.reason(guard, damage);
  }

  LogHead remains() {
    return log.remains();
  }

  void trustDisk() {
    guard.elections.trustDisk();
    if (log.incarnation() < log.fenceOf(host.self)) {
      guard.incarnations.renew(log.term());
    }
    log.prove();
  }

  private void trim() {
    if (receiver != null && (repair.isNeeded() || unapplied.isOfAnotherLineage())) {
      return; // The copy that is coming will need these entries.
    }
    long wanted =
        host.enforces(Rule.KEEP_LOG_FOR_COPIES)
            ? Math.min(sender.wantedAbove(), guard.wantedAbove)
            : Long.MAX_VALUE;
    boolean careful = host.enforces(Rule.TRIM_ONLY_FLUSHED);
    log.trim(careful ? applier.store.flushedIndex() : applier.index(), wanted);
  }

  @Override
  public Point applied() {
    return committed.point();
  }

  @Override
  public boolean isCongested() {
    return Math.max(log.unsyncedBytes(), unwrittenBytes()) > CONGESTED_BYTES;
  }

  private long unwrittenBytes() {
    return applier.store.isUnreadable()
        ? 0
        : Math.max(applier.store.unsavedBytes(), unapplied.bytes());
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
    log.trimUpTo(Math.min(index, applier.store.flushedIndex()));
  }

  @Override
  public void onSuperseded() {
    damage = "its node has since run on another machine or disk";
    restartEngine();
  }

  @Override
  public void needsCopyFrom(String leader, long heldByMajority) {
    repair.onCopyOffered(leader);
    needsCopyAt = committed.index();
    // A majority holds an entry after this whole log, and so all that the state holds.
    boolean expendable =
        heldByMajority > log.last() && applier.store.savedIndex() > StateStore.GENESIS;
    if (mayBeginCopy(expendable && !applier.store.isUnreadable())) {
      receiver = new CopyReceiver(host, group, leader, List.of(), 0, this::install);
    }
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
    applier.store.giveUp("it was out of date, and was deleted to make room for a copy");
    deletingOldState = true;
    afterAllSaves(List.of(Keys.deleteGroup(group)), () -> deletingOldState = false);
  }

  /**
   * Switches to a copied state, by writing its head. A log that does not reach the copy is emptied,
   * but only after the switch is durable.
   */
  private void install(StateHead copy) {
    long index = copy.getApplied().getIndex();
    boolean inLog =
        index <= committed.index()
            || (log.recent().has(index)
                && log.recent().get(index).getTerm() == copy.getApplied().getTerm());
    boolean changesLineage = copy.getLineage() != applier.store.lineage() && leadership() == null;
    boolean useful =
        inLog
            ? (repair.isNeeded() || changesLineage)
                && index >= repair.lowestUsefulIndex(log.floor())
            : leadership() == null;
    if (receiver == null || !useful) {
      unapplied.forgetLeadersLineage();
      abandonCopy();
      return;
    }
    receiver.finish();
    receiver = null;
    stopped = true;
    follow();
    applier.store.close();
    List<Change> switchOver = List.of(new Change.Put(Keys.head(group), Checksummed.seal(copy)));
    Runnable flush = () -> host.disk.flushState(group, () -> restartOn(copy, inLog));
    afterAllSaves(switchOver, flush);
  }

  private void restartOn(StateHead copy, boolean inLog) {
    if (closed) {
      return;
    }
    if (inLog) {
      while (committed.index() < copy.getApplied().getIndex()) {
        passNextEntry();
      }
    } else {
      log.restartAfter(copy.getApplied());
      committed = LogPosition.of(copy.getApplied());
    }
    repair.onCopyInstalled();
    applier = appliers.apply(copy);
    // A damaged copy may have lost the write of its head. The disk's head then names an older
    // state.
    if (applier.store.checkForDamage() == null) {
      applier.store.sweep();
    }
    admission.onCopyInstalled();
    filling.onCopyInstalled();
    applier.store.onFailedRead(this::resume);
    unapplied = new UnappliedEntries(host, applier, log, this::resume);
    lastCommandAtMillis = host.loop.millis();
    stopped = closed;
    restartEngine();
  }

  private void restartEngine() {
    guard = new Guard(host, group, log, this);
    start();
  }

  private void abandonCopy() {
    if (receiver != null) {
      receiver.abandon();
      receiver = null;
      admission.release();
    }
  }

  void close() {
    closed = true;
    stopped = true;
    log.close();
    applier.store.close();
    sender.close();
    abandonCopy();
    admission.release();
    host.loop.soon(this::follow);
  }
}
