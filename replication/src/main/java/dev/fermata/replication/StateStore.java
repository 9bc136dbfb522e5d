package dev.fermata.replication;

import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.disk.Seal;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.StateHead;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a replica's state. A write is first unsaved, then saved (readable from the
 * disk, together with the point that it belongs to), and at last flushed.
 */
final class StateStore implements Store {
  /** Every replica is born with this index committed, so it always has a place to tell a leader. */
  static final long GENESIS = 1;

  private final Host host;
  private final int group;
  private final long generation;
  private final Disk.Reader onDisk = new OnDisk();
  private Overlay unsaved = new Overlay(onDisk);
  private boolean saving;
  private long savedIndex;
  private long flushedIndex;

  StateStore(Host host, int group, StateHead head) {
    this.host = host;
    this.group = group;
    generation = head.getGeneration();
    savedIndex = head.getApplied().getIndex();
    flushedIndex = savedIndex;
  }

  /** The head of a state to which nothing has been applied. */
  static StateHead genesis(Host host, List<String> founders) {
    return StateHead.newBuilder()
        .setGeneration(host.uniqueNumber())
        .setApplied(
            Point.newBuilder()
                .setIndex(GENESIS)
                .setTerm(1)
                .setMembers(Members.newBuilder().addAllVoters(founders)))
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

  long unsavedBytes() {
    return unsaved.bytes();
  }

  boolean isSaving() {
    return saving;
  }

  long savedIndex() {
    return savedIndex;
  }

  long flushedIndex() {
    return flushedIndex;
  }

  void onFlushed(long index) {
    flushedIndex = Math.max(flushedIndex, index);
  }

  /** Waits for the log first, so that a state found ahead of its log is a sign of damage. */
  void save(Point applied, DurableLog log) {
    List<Change> changes = unsaved.changes(this::placeOf);
    var head = StateHead.newBuilder().setGeneration(generation).setApplied(applied).build();
    changes.add(new Change.Put(Keys.head(group), Seal.seal(head)));
    unsaved = new Overlay(unsaved);
    saving = true;
    log.whenDurable(() -> host.disk.writeState(changes, () -> onSaved(applied.getIndex())));
  }

  private void onSaved(long index) {
    unsaved.restOn(onDisk);
    saving = false;
    savedIndex = index;
  }

  /** Deletes what a crash in the middle of a copy has left under other generations. */
  void sweep() {
    for (var range :
        List.of(
            Keys.delete(group, 1, generation),
            Keys.delete(group, generation + 1, Long.MAX_VALUE))) {
      host.disk
          .state()
          .scan(
              range.from(),
              range.to(),
              (_, _) -> {
                host.disk.writeState(List.of(range), () -> {});
                return false;
              });
    }
  }

  Change erasure() {
    return Keys.delete(group, generation, generation + 1);
  }

  private byte[] placeOf(byte[] key) {
    return Keys.of(group, generation, key);
  }

  private final class OnDisk implements Disk.Reader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return host.disk.state().get(placeOf(key));
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      host.disk
          .state()
          .scan(
              placeOf(from),
              placeOf(to),
              (key, value) -> visitor.visit(Keys.withoutPrefix(key), value));
    }
  }
}
