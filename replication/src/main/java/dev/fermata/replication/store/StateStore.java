package dev.fermata.replication.store;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.StateHead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a replica's state. A write is first unsaved, then saved (readable from the
 * disk, together with the point that it belongs to), and at last flushed.
 */
public final class StateStore implements Store {
  /**
   * Every replica starts with this index committed, so it always has an index to report to a
   * leader.
   */
  public static final long GENESIS = 1;

  /**
   * A larger save is not sent, as it would clog the links. Followers apply its entries themselves.
   */
  private static final long MAX_DIFF_BYTES = 8 << 20;

  /** Receives the diff of each save of a leader. */
  public interface SaveListener {
    void share(long from, ByteString diff);
  }

  private record Packed(List<Change> changes, @Nullable ByteString diff) {}

  private final Host host;
  private final int group;
  private final long generation;
  private final long lineage;
  private final int format;
  private final Disk.Reader onDisk;
  private Overlay unsaved;
  private boolean saving;
  private long savingBytes;
  private boolean closed;
  private boolean metDamage;
  private boolean lostWrites;
  private boolean restoringWrites;
  private long savedIndex;
  private long flushedIndex;
  private @Nullable String readFailure;
  private Runnable stopMachine = () -> {};

  public StateStore(Host host, int group, StateHead head) {
    this.host = host;
    this.group = group;
    generation = head.getGeneration();
    lineage = head.getLineage();
    format = head.getFormat();
    onDisk = new OnDisk(host.disk.state(), this::failedRead);
    unsaved = new Overlay(onDisk);
    savedIndex = head.getApplied().getIndex();
    flushedIndex = savedIndex;
  }

  /** A group's head as it is stored, or null if it is missing or damaged. */
  public static @Nullable StateHead headIn(Disk.Reader state, int group) {
    try {
      return Checksummed.open(state.get(Keys.head(group)), StateHead.parser());
    } catch (Disk.UnreadableException _) {
      return null;
    }
  }

  /** The same, as a build of this format continues it. */
  public static @Nullable StateHead headIn(Disk.Reader state, int group, int format) {
    StateHead head = headIn(state, group);
    return head == null ? null : Lineage.convert(head, format);
  }

  /** The head of a state to which nothing has been applied. */
  public static StateHead genesis(Host host, List<String> initialMembers) {
    return StateHead.newBuilder()
        .setLineage(Lineage.first(host.format))
        .setFormat(host.format)
        .setGeneration(host.uniqueNumber())
        .setApplied(
            Point.newBuilder()
                .setIndex(GENESIS)
                .setTerm(1)
                .setMembers(Members.newBuilder().addAllVoters(initialMembers)))
        .build();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return unsaved.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    unsaved.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    unsaved.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      unsaved.scan(from, to, visitor);
    }
  }

  /** Costs a copy of the unsaved writes' references, and a snapshot of the disk. */
  @Override
  public Frozen freeze() {
    Disk.View view = host.disk.freezeState(group);
    // After lost writes the disk is older than the overlays assume, so check for that first.
    var _ = checkForDamage();
    if (isUnreadable()) {
      view.close();
      throw failedRead(new Disk.UnreadableException(String.valueOf(readFailure)));
    }
    var frozen = unsaved.copyOnto(new OnDisk(view, e -> new DamagedStoreException(e, () -> {})));
    return new Frozen() {
      @Override
      public void scan(byte[] from, byte[] to, Visitor visitor) {
        frozen.scan(from, to, visitor);
      }

      @Override
      public void close() {
        view.close();
      }
    };
  }

  /** Sets the task that stops the state machine. Whoever catches a failed read runs it. */
  public void onFailedRead(Runnable stopMachine) {
    this.stopMachine = stopMachine;
  }

  /**
   * Whether a read has failed. The state machine must then stop, and its writes are never saved.
   */
  public boolean isUnreadable() {
    return readFailure != null;
  }

  /** Describes the damage that the disk or a read has found, or returns null if there is none. */
  public @Nullable String checkForDamage() {
    Disk.Damage damage = host.disk.stateDamage(group, generation);
    if (damage != null && damage.writesLost()) {
      giveUp(damage.description());
      metDamage = true;
      lostWrites = true;
    }
    return damage == null ? readFailure : damage.description();
  }

  public void giveUp(String why) {
    readFailure = why;
    close();
  }

  private DamagedStoreException failedRead(Disk.UnreadableException cause) {
    giveUp(String.valueOf(cause.getMessage()));
    metDamage = true;
    return new DamagedStoreException(cause, stopMachine);
  }

  /** Whether to call {@link #restoreWrites}: true once, after this store has given up for that. */
  public boolean beginsToRestoreWrites() {
    boolean begins = lostWrites && !restoringWrites;
    restoringWrites |= begins;
    return begins;
  }

  /** Has the disk take writes again, so that the state can be reopened. All saves must be over. */
  public void restoreWrites() {
    host.loop.offload(
        () -> {
          host.disk.restoreWrites(group, generation);
          return true;
        },
        _ -> {});
  }

  /** Whether it met damage, but the disk takes writes, so that a new machine could go on. */
  public boolean canBeReopened() {
    Disk.Damage damage = host.disk.stateDamage(group, generation);
    return metDamage && (damage == null || !damage.writesLost());
  }

  /** The head of the last save, or null if the disk has none of this generation. */
  public @Nullable StateHead savedHead() {
    StateHead head = headIn(host.disk.state(), group, host.format);
    return head != null && head.getGeneration() == generation ? head : null;
  }

  /** Takes the place of a store of the same generation, whose last saves may not be flushed. */
  public void succeed(StateStore earlier) {
    flushedIndex = Math.min(savedIndex, earlier.flushedIndex);
  }

  public long unsavedBytes() {
    return unsaved.bytes();
  }

  /** The heap of the writes that the disk does not have yet. */
  public long heapBytes() {
    return unsaved.bytes() + (saving ? savingBytes : 0);
  }

  public boolean isSaving() {
    return saving;
  }

  /** See {@link Lineage}. */
  public long lineage() {
    return lineage;
  }

  /** Whether a later release has written it. It can then be copied, but not interpreted. */
  public boolean isOfALaterRelease() {
    return format > host.format;
  }

  public long savedIndex() {
    return savedIndex;
  }

  public long flushedIndex() {
    return flushedIndex;
  }

  public void onFlushed(long index) {
    flushedIndex = Math.max(flushedIndex, index);
  }

  /** Saves the writes so far as the state at this point. No other save may be under way. */
  public void save(
      Point applied, DurableLog log, @Nullable SaveListener saveListener, Runnable saved) {
    Overlay writes = unsaved;
    long from = savedIndex;
    boolean shared = saveListener != null && writes.bytes() <= MAX_DIFF_BYTES;
    unsaved = new Overlay(writes);
    savingBytes = 2 * writes.bytes(); // They are copied into changes, and perhaps into a diff.
    saving = true;
    host.loop.offload(
        () ->
            new Packed(
                changesOf(writes), shared ? Diffs.pack(lineage, from, applied, writes) : null),
        packed -> {
          if (saveListener != null && packed.diff != null) {
            saveListener.share(from, packed.diff);
          }
          write(packed.changes, applied, log, saved);
        });
  }

  /**
   * Writes a leader's diff, which must start at this state's index. Nothing may be read meanwhile.
   */
  public void take(Diffs.Unpacked diff, Point applied, DurableLog log, Runnable saved) {
    unsaved = new Overlay(onDisk);
    saving = true;
    savingBytes = diff.heapBytes();
    write(diff.changes(), applied, log, saved);
  }

  private List<Change> changesOf(Overlay writes) {
    var changes = new ArrayList<Change>();
    writes.forEach(
        (key, value) ->
            changes.add(
                value == null
                    ? new Change.Delete(diskKeyOf(key))
                    : new Change.Put(diskKeyOf(key), value)));
    return changes;
  }

  /**
   * Writes a save once the log is durable, so that a state ahead of its log always means damage.
   */
  private void write(List<Change> changes, Point applied, DurableLog log, Runnable saved) {
    if (closed) {
      return;
    }
    var head =
        StateHead.newBuilder()
            .setLineage(lineage)
            .setFormat(format)
            .setGeneration(generation)
            .setApplied(applied)
            .build();
    changes.add(new Change.Put(Keys.head(group), Checksummed.seal(head)));
    Runnable readable =
        () -> {
          unsaved.rebaseOn(onDisk);
          saving = false;
          savedIndex = applied.getIndex();
          saved.run();
        };
    log.whenDurable(() -> host.disk.writeState(changes, readable));
  }

  /**
   * Cancels a save that is still being encoded. It must not be written after a copy or an erasure.
   */
  public void close() {
    closed = true;
  }

  /** Deletes the other generations: replaced states, and copies that a crash has cut short. */
  public void sweep() {
    var below = Keys.delete(group, 1, generation);
    var above = Keys.delete(group, generation + 1, Long.MAX_VALUE);
    host.disk.writeState(List.of(below, above), () -> {});
  }

  public byte[] diskKeyOf(byte[] key) {
    return Keys.of(group, generation, key);
  }

  private final class OnDisk implements Disk.Reader {
    private final Disk.Reader map;
    private final Function<Disk.UnreadableException, DamagedStoreException> failure;

    OnDisk(Disk.Reader map, Function<Disk.UnreadableException, DamagedStoreException> failure) {
      this.map = map;
      this.failure = failure;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      try {
        return map.get(diskKeyOf(key));
      } catch (Disk.UnreadableException e) {
        throw failure.apply(e);
      }
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      try {
        map.scan(
            diskKeyOf(from),
            diskKeyOf(to),
            (key, value) -> visitor.visit(Keys.withoutPrefix(key), value));
      } catch (Disk.UnreadableException e) {
        throw failure.apply(e);
      }
    }
  }
}
