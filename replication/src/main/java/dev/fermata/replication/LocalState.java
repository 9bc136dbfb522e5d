package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.host.Backlog;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.Recovery;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's state in step with its committed log. It applies or queues each committed
 * entry, saves and flushes the state, and trims the log behind it.
 *
 * <p>Invariants: the state never reaches beyond the committed log. The log is trimmed only as far
 * as the state is flushed, so the two together always hold every committed command. Committed
 * entries are neither applied nor queued only while the state is repaired, catches up after a copy,
 * an upgrade or a start with a long log, or {@link #isOutdated}.
 */
final class LocalState<C extends MessageLite, R> {
  private static final long CONGESTED_BYTES = 32 << 20;

  final StateRepair repair;
  final DurableLog log;
  private final Host host;
  private final int group;
  private final Function<StateHead, Applier<C, R>> appliers;
  private final FlushSchedule flushes;
  private final Backlog.Account memory;
  private final Runnable resume;
  private final BooleanSupplier isStopped;

  private Applier<C, R> applier;
  private UnappliedEntries unapplied;

  /** The end of the committed log. The unapplied entries mostly end there too. */
  private LogPosition committed;

  private boolean loadingEntries;

  /** Where the log ended when it first had all that this replica had missed while it was down. */
  private long missedUpTo = Long.MAX_VALUE;

  /**
   * Replays the log.
   *
   * @param resume runs when the state may be able to advance, or has failed a read
   * @param onDurable runs after each sync of the log
   */
  LocalState(
      Host host,
      int group,
      Recovery recovery,
      Applier<C, R> applier,
      Function<StateHead, Applier<C, R>> appliers,
      BooleanSupplier isStopped,
      Runnable resume,
      Runnable onDurable) {
    this.host = host;
    this.group = group;
    this.applier = applier;
    this.appliers = appliers;
    this.isStopped = isStopped;
    this.resume = resume;
    repair = new StateRepair(host, group);
    flushes = new FlushSchedule(host);
    memory = host.backlog.open(group);
    committed = applier.position();
    log = recovery.replay(entry -> replay(entry, recovery.beginsFromACopy()), onDurable);
    applier.store.onFailedRead(resume);
    unapplied = new UnappliedEntries(host, applier, log, resume);
  }

  Applier<C, R> applier() {
    return applier;
  }

  StateStore store() {
    return applier.store;
  }

  UnappliedEntries unapplied() {
    return unapplied;
  }

  LogPosition committed() {
    return committed;
  }

  /** Writes again what damage has taken from the log, and has the state checked. */
  void checkForDamage() {
    if (host.disk.takeLogLoss(group)) {
      log.rewriteRecent();
      flushes.requestFlush();
    }
    repair.check(applier.store);
  }

  /** Works on the committed entries that the state lacks, as far as the replica's role asks. */
  void work(boolean leads, boolean knowsALeader) {
    boolean behind = unapplied.last() < committed.index() && !isOutdated();
    if (lacksMissedEntries()) {
      unapplied.awaitNoDiffUpTo(missedUpTo);
    }
    unapplied.work(
        leads || !isOfThisFormat() || appliesWithoutDiffs(behind, knowsALeader),
        mustShrink(),
        memory.lacksRoomForWrites());
    if (!leads && !repair.isNeeded() && applier.mustSaveFirst(charged().lacksRoomForWrites())) {
      unapplied.saveToGoOn(); // By the next tick it might have had to refuse an append.
    }
    if (behind) {
      loadUnapplied();
    }
  }

  /** A diff of another release's leader holds bytes that this one would not have stored. */
  void onDiff(ByteString sealed) {
    if (isOfThisFormat() && !isOutOfMemory()) {
      unapplied.onDiff(sealed);
    }
  }

  void onLogCaughtUp() {
    missedUpTo = Math.min(missedUpTo, committed.index());
  }

  /** Whether a sound state is still behind by entries that no diff will bring. */
  boolean lacksMissedEntries() {
    return applier.index() < missedUpTo && !repair.isNeeded() && !isOutdated();
  }

  /** Whether the log has the last entry of this copy, or had it. */
  boolean logReaches(StateHead copy) {
    long index = copy.getApplied().getIndex();
    return index <= committed.index()
        || (log.recent().has(index)
            && log.recent().get(index).getTerm() == copy.getApplied().getTerm());
  }

  /** Goes on from a copy whose head is durable. A log that does not reach it is emptied. */
  void switchTo(StateHead copy, boolean inLog) {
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
    applier.store.onFailedRead(resume);
    unapplied = new UnappliedEntries(host, applier, log, resume);
  }

  /** Trims the log, but keeps the entries above this index if they are wanted. */
  void trim(long wantedAbove) {
    long wanted = host.enforces(Rule.KEEP_LOG_FOR_COPIES) ? wantedAbove : Long.MAX_VALUE;
    boolean careful = host.enforces(Rule.TRIM_ONLY_FLUSHED);
    log.trim(careful ? applier.store.flushedIndex() : applier.index(), wanted);
  }

  /**
   * Applies as much of the log as the heap can take without a save. The state catches up on the
   * rest in batches after the start. So does one that is a copy, or lies before a raise.
   */
  private void replay(Entry entry, boolean fromACopy) {
    committed = committed.after(entry);
    flushes.onCommitted(entry.getSerializedSize());
    boolean later = fromACopy || committed.format() != applier.position().format();
    boolean isNext = applier.index() == committed.index() - 1;
    boolean fits = isNext && !applier.mustSaveFirst(memory.lacksRoomForWrites());
    try {
      if (!later && fits && !applier.store.isUnreadable() && !isOutdated()) {
        applier.apply(entry);
        memory.set(0, applier.store.heapBytes());
      }
    } catch (DamagedStoreException _) {
      // The store is now unreadable, and the first tick begins its repair.
    }
  }

  void saveAndFlushIfDue(StateStore.@Nullable SaveListener sharer, Runnable trim) {
    StateStore store = applier.store;
    if (store.isUnreadable()) {
      return;
    }
    if (flushes.isTimeToCheckTheBudget() && log.trimToTheBudget(store.flushedIndex())) {
      flushes.hurry();
    }
    if (applier.isSaveDue() || (mustShrink() && applier.hasUnsaved() && !store.isSaving())) {
      applier.save(log, sharer, resume);
    }
    long saved = store.savedIndex();
    if (!flushes.startsPeriod()) {
      return;
    }
    if (saved > store.flushedIndex() && flushes.tryBegin()) {
      host.disk.flushState(group, () -> onFlushed(store, saved, trim));
    } else {
      trim.run();
    }
  }

  private void onFlushed(StateStore store, long index, Runnable trim) {
    flushes.end();
    if (!isStopped.getAsBoolean() && store == applier.store) {
      repair.check(store);
      if (!store.isUnreadable()) {
        store.onFlushed(index);
        trim.run();
      }
    }
  }

  /** Saves wait for the log too, so none that has begun comes after these changes. */
  void afterAllSaves(List<Change> changes, Runnable then) {
    log.whenDurable(() -> host.disk.writeState(changes, then));
  }

  /** Goes on from the last save with a new machine, as a restart of the process would. */
  void reopen(StateStore failed) {
    if (isStopped.getAsBoolean() || applier.store != failed) {
      return;
    }
    StateHead head = failed.savedHead();
    if (head != null) {
      applier = appliers.apply(head);
      applier.store.succeed(failed);
      applier.store.onFailedRead(resume);
      unapplied = unapplied.reopenedFor(applier);
      resume.run();
    }
  }

  boolean canLead() {
    return !applier.store.isUnreadable() && unapplied.last() == committed.index() && !isOutdated();
  }

  /**
   * Whether a later release has raised the group, or has written this state. The replica then only
   * stores the log, and votes.
   */
  boolean isOutdated() {
    return committed.format() > host.format || applier.store.isOfALaterRelease();
  }

  /** Whether the group and the state both have this build's format. */
  boolean isOfThisFormat() {
    return committed.format() == host.format && !applier.store.isOfALaterRelease();
  }

  boolean isFitToLead() {
    return canLead() && !repair.hasReopened();
  }

  /**
   * A replica without a leader applies its entries now. It may be elected, and voting takes about
   * as long as applying does. But a damaged one waits for diffs if it can, since applying reads.
   */
  private boolean appliesWithoutDiffs(boolean behind, boolean knowsALeader) {
    return repair.isNeeded() ? behind && hasLoadedEnough() : behind || !knowsALeader;
  }

  private boolean hasLoadedEnough() {
    return unapplied.bytes()
        > (repair.isNeeded() ? 2 * Applier.SAVE_BYTES : host.settings.batchBytes());
  }

  private Entry passNextEntry() {
    Entry entry = log.recent().get(committed.index() + 1);
    committed = committed.after(entry);
    log.setCommit(committed.index());
    log.commandAge.onCommitted(committed.index(), entry);
    return entry;
  }

  void commitNextEntry(@Nullable ProposalBatcher<C, R> batcher) {
    boolean follows = canLead();
    Entry entry = passNextEntry();
    flushes.onCommitted(entry.getSerializedSize());
    if (batcher != null) {
      batcher.apply(committed.index(), entry);
    } else if (follows && !isOutdated()) {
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
      host.loop.after(0, resume);
      return;
    }
    UnappliedEntries waiting = unapplied;
    long last = Math.min(first + count - 1, log.durableIndex());
    loadingEntries = true;
    host.loop.offload(() -> log.read(first, last), entries -> onLoaded(waiting, entries));
  }

  private void onLoaded(UnappliedEntries waiting, List<Entry> entries) {
    loadingEntries = false;
    if (isStopped.getAsBoolean() || waiting != unapplied || applier.store.isUnreadable()) {
      return;
    }
    if (entries.isEmpty()) {
      repair.onMissingEntry(unapplied.last() + 1);
      applier.store.giveUp("the log lacks the entries that follow it");
    }
    try {
      entries.forEach(unapplied::add);
    } catch (DamagedStoreException _) {
      // The store is now unreadable, which the replica sees when it resumes.
    }
    resume.run();
  }

  boolean isCongested() {
    return Math.max(log.unsyncedBytes(), unwrittenBytes()) > CONGESTED_BYTES || isOutOfMemory();
  }

  /** A damaged state may be unable to apply its entries, so it cannot be made to give way. */
  private boolean mustShrink() {
    return charged().mustShrink() && !repair.isNeeded();
  }

  private boolean isOutOfMemory() {
    return charged().isFull() && !repair.isNeeded();
  }

  private Backlog.Account charged() {
    if (applier.store.isUnreadable()) {
      memory.set(log.unsyncedBytes(), 0);
    } else {
      memory.set(log.unsyncedBytes() + unapplied.heapBytes(), applier.store.heapBytes());
    }
    return memory;
  }

  long unwrittenBytes() {
    return applier.store.isUnreadable()
        ? 0
        : Math.max(applier.store.unsavedBytes(), unapplied.bytes());
  }
}
