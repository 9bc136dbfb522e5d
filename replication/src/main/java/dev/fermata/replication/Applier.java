package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Diffs;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Advances one replica's state along the log, either by applying entries to a state machine that
 * saves periodically, or by writing the leader's diffs.
 */
final class Applier<C, R> {
  /** The next save starts early once this many bytes were applied or written since the last. */
  static final long SAVE_BYTES = 4 << 20;

  private static final long MAX_UNSAVED_BYTES = 8 * SAVE_BYTES;

  /**
   * A save wakes about ten threads on three nodes, however little it holds. So it is put off while
   * it would cover fewer entries than this, which a new leader can apply in one slice.
   */
  private static final int MIN_ENTRIES_IN_A_SAVE = 16;

  /** For how many periods at most. It is well within the time that followers wait for a diff. */
  private static final int MAX_PERIODS_PUT_OFF = 5;

  final StateStore store;
  final boolean savesAlike;

  private final Host host;
  private final Parser<C> commands;
  private final Function<Store, StateMachine<C, R>> machines;

  /** Null after a diff was written, until the state machine is needed and rebuilt. */
  private @Nullable StateMachine<C, R> machine;

  private LogPosition position;
  private long bytesSinceSave;
  private long saveAt;

  Applier(
      Host host,
      int group,
      StateHead head,
      Parser<C> commands,
      Function<Store, StateMachine<C, R>> machines) {
    this.host = host;
    this.commands = commands;
    this.machines = machines;
    store = new StateStore(host, group, head);
    position = LogPosition.of(head.getApplied());
    savesAlike = !store.isOfALaterRelease() && buildFirstMachine();
  }

  /**
   * Builds the state machine and returns {@link StateMachine#savesAlike}. Returns false if a read
   * fails, in which case the store reports itself as unreadable.
   */
  private boolean buildFirstMachine() {
    try {
      return machine().savesAlike();
    } catch (DamagedStoreException _) {
      return false;
    }
  }

  StateMachine<C, R> machine() {
    if (machine == null) {
      Invariants.invariant(!store.isOfALaterRelease(), "a later release wrote this state");
      machine = machines.apply(store);
    }
    return machine;
  }

  LogPosition position() {
    return position;
  }

  long index() {
    return position.index();
  }

  void apply(Entry entry) {
    StateMachine<C, R> running = advance(entry);
    for (ByteString command : entry.getCommandsList()) {
      running.apply(parse(command));
    }
  }

  /** Applies an entry that this leader built from these proposals, and completes them. */
  void apply(Entry entry, List<Proposals.Proposal<C, R>> proposals) {
    StateMachine<C, R> running = advance(entry);
    for (var proposal : proposals) {
      proposal.applied().accept(running.apply(proposal.command()));
    }
  }

  private StateMachine<C, R> advance(Entry entry) {
    if (bytesSinceSave == 0) {
      // Jitter keeps the groups of a loop from all saving in the same turn.
      long period = host.settings.saveMillis();
      saveAt = host.now() + host.loop.random().nextLong(period * 3 / 4, period * 5 / 4);
    }
    bytesSinceSave += entry.getSerializedSize();
    position = position.after(entry);
    Invariants.invariant(position.format() <= host.format, "a later release wrote this entry");
    return machine();
  }

  C parse(ByteString command) {
    try {
      return commands.parseFrom(command);
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("entry %d holds no command: %s".formatted(index(), e));
    }
  }

  boolean hasUnsaved() {
    return bytesSinceSave > 0;
  }

  /**
   * Whether no further entry of a backlog may be applied before a save. An entry's writes may take
   * many times its size, so a bound on the entries is no bound on them.
   */
  boolean mustSaveFirst(boolean isShortOfMemory) {
    long maxBytes = isShortOfMemory ? host.settings.batchBytes() : MAX_UNSAVED_BYTES;
    return hasUnsaved() && store.unsavedBytes() > maxBytes;
  }

  boolean isSaveDue() {
    if (!hasUnsaved() || store.isSaving()) {
      return false;
    }
    long bytes = Math.max(bytesSinceSave, store.unsavedBytes());
    boolean small =
        index() - store.savedIndex() < MIN_ENTRIES_IN_A_SAVE
            && bytes < host.settings.batchBytes() / UnappliedEntries.SLICES_IN_A_BATCH;
    long dueAt = saveAt + (small ? MAX_PERIODS_PUT_OFF * host.settings.saveMillis() : 0);
    return bytes >= SAVE_BYTES || host.now() >= dueAt;
  }

  void save(DurableLog log, StateStore.@Nullable SaveListener saveListener, Runnable saved) {
    bytesSinceSave = 0;
    machine().save();
    store.save(position.point(), log, savesAlike ? saveListener : null, saved);
  }

  /** Writes a diff on top of a fully saved state. Drops the state machine, which is now stale. */
  void take(Diffs.Unpacked diff, LogPosition end, DurableLog log, Runnable saved) {
    machine = null;
    position = end;
    store.take(diff, end.point(), log, saved);
  }

  /** Whether a diff is being written. No state machine can be built until the write ends. */
  boolean isTaking() {
    return machine == null && store.isSaving();
  }
}
