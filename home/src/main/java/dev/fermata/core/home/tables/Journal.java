package dev.fermata.core.home.tables;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Checkpoint;
import dev.fermata.core.schema.CheckpointRef;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * One workflow's events and checkpoints. Each is written to the store once, and memory holds only
 * their offsets. The newest events collect in a tail that is part of the workflow's record, so that
 * a small append needs no key of its own.
 */
public final class Journal {
  private static final int MAX_CHECKPOINTS = 32;

  /** Large checkpoints are thinned out sooner, once they have this many pieces in all. */
  private static final int MAX_PIECES = 128;

  /** A piece's number is added to its checkpoint's key, above the bits of any event's number. */
  private static final int PIECE_SHIFT = 40;

  private static final int MAX_TAIL_BYTES = 2 << 10;

  private final Store store;
  private final String workflow;

  /**
   * The first event of each segment. A segment ends where the next one starts, even if its bytes
   * hold more events.
   */
  private final List<Long> segments;

  private final List<CheckpointRef> checkpoints;
  private ByteString tail;
  private int tailEvents;
  private long length;

  public Journal(Store store, String workflow, WorkflowRecord record) {
    this.store = store;
    this.workflow = workflow;
    this.segments = new ArrayList<>(record.getSegmentsList());
    this.checkpoints = new ArrayList<>(record.getCheckpointRefsList());
    this.tail = record.getTail();
    this.tailEvents = record.getTailEvents();
    this.length = record.getStatus().getEvents();
  }

  public long length() {
    return length;
  }

  public boolean hasSegments() {
    return !segments.isEmpty();
  }

  public void append(Progress progress) {
    var segment = progress.getSegment();
    invariant(segment.getFrom() <= length, "%s: a gap in the journal at %d", workflow, length);
    if (isLastUnfinished() && !continuesLast(progress.getCheckpoint())) {
      drop(checkpoints.size() - 1); // Its worker was lost between two pieces.
    }
    cut(segment.getFrom());
    if (segment.getCount() > 0) {
      tail = tail.concat(segment.getEvents());
      tailEvents += segment.getCount();
      length += segment.getCount();
    }
    if (tail.size() > MAX_TAIL_BYTES) {
      storeTail();
    }
    if (progress.getObserved() && !checkpoints.isEmpty()) {
      checkpoints.add(checkpoints.removeLast().toBuilder().setObserved(true).build());
    }
    if (progress.hasCheckpoint()) {
      addCheckpoint(progress.getCheckpoint());
    }
  }

  /**
   * Adds the newest checkpoint at or before {@code limit} to the history, or its first piece.
   * Returns its event number, or 0 if there is none.
   *
   * @param inPieces whether one that is stored in pieces will do
   */
  public long readCheckpoint(long limit, boolean inPieces, History.Builder history) {
    for (var checkpoint : checkpoints.reversed()) {
      if (checkpoint.getAt() <= limit
          && checkpoint.getMissing() == 0
          && (inPieces || checkpoint.getPieces() == 0)) {
        history.setCheckpoint(read(checkpoint, 0));
        return checkpoint.getAt();
      }
    }
    return 0;
  }

  /** Adds a further piece of a checkpoint to the history, unless that has been dropped since. */
  public void readPiece(long at, int piece, History.Builder history) {
    for (var checkpoint : checkpoints) {
      if (checkpoint.getAt() == at && piece < storedPieces(checkpoint)) {
        history.setCheckpoint(read(checkpoint, piece));
      }
    }
  }

  private Checkpoint read(CheckpointRef checkpoint, int piece) {
    var state = store.get(keyOf(checkpoint.getAt(), piece));
    return Checkpoint.newBuilder()
        .setAt(checkpoint.getAt())
        .setPieces(checkpoint.getPieces())
        .setPiece(piece)
        .setState(UnsafeByteOperations.unsafeWrap(Objects.requireNonNull(state)))
        .build();
  }

  public Segment segmentWith(long event) {
    long tailFrom = length - tailEvents;
    if (event >= tailFrom) {
      return Segment.newBuilder().setFrom(tailFrom).setCount(tailEvents).setEvents(tail).build();
    }
    int found = Collections.binarySearch(segments, event);
    int index = found >= 0 ? found : -found - 2;
    long start = segments.get(index);
    long end = index + 1 < segments.size() ? segments.get(index + 1) : tailFrom;
    var events = store.get(Table.SEGMENTS.key(workflow, start));
    return Segment.newBuilder()
        .setFrom(start)
        .setCount((int) (end - start))
        .setEvents(UnsafeByteOperations.unsafeWrap(Objects.requireNonNull(events)))
        .build();
  }

  /** Deletes all events and checkpoints, but keeps the journal's length. */
  public void purge() {
    long was = length;
    dropCheckpoints();
    cut(0);
    length = was;
  }

  /** Keeps what the verdict does, with its checkpoint, or a piece of it, in place of all others. */
  public void migrate(MigrationVerdict verdict) {
    if (verdict.getCheckpoint().getPiece() == 0) {
      dropCheckpoints();
      cut(verdict.getUntil());
    }
    if (verdict.hasCheckpoint()) {
      addCheckpoint(verdict.getCheckpoint());
    }
  }

  public void dropCheckpoints() {
    while (!checkpoints.isEmpty()) {
      drop(checkpoints.size() - 1);
    }
  }

  public void outline(WorkflowRecord.Builder record) {
    record.addAllSegments(segments).addAllCheckpointRefs(checkpoints);
    record.setTail(tail).setTailEvents(tailEvents);
  }

  private void storeTail() {
    segments.add(length - tailEvents);
    store.put(Table.SEGMENTS.key(workflow, segments.getLast()), tail.toByteArray());
    dropTail();
  }

  private void dropTail() {
    tail = ByteString.EMPTY;
    tailEvents = 0;
  }

  private void cut(long at) {
    if (at <= length - tailEvents) {
      dropTail();
    } else if (at < length) {
      // The tail's bytes still contain the events that are cut, so new events must go to a new
      // tail.
      storeTail();
    }
    while (!segments.isEmpty() && segments.getLast() >= at) {
      store.delete(Table.SEGMENTS.key(workflow, segments.removeLast()));
    }
    while (!checkpoints.isEmpty() && checkpoints.getLast().getAt() > at) {
      drop(checkpoints.size() - 1);
    }
    length = at;
  }

  /**
   * Stores a checkpoint, or a piece of one. Once it is complete, the previous one is kept only if
   * the space was observed after it, since a rewind only goes back to an observation.
   */
  private void addCheckpoint(Checkpoint checkpoint) {
    if (continuesLast(checkpoint)) {
      checkpoints.removeLast();
    } else if (checkpoint.getPiece() > 0) {
      return; // The pieces before it are gone, as after a migration.
    } else if (!checkpoints.isEmpty() && checkpoints.getLast().getAt() == checkpoint.getAt()) {
      drop(checkpoints.size() - 1);
    }
    int missing = Math.max(0, checkpoint.getPieces() - checkpoint.getPiece() - 1);
    if (missing == 0 && !checkpoints.isEmpty() && !checkpoints.getLast().getObserved()) {
      drop(checkpoints.size() - 1);
    }
    store.put(
        keyOf(checkpoint.getAt(), checkpoint.getPiece()), Unwrapped.of(checkpoint.getState()));
    checkpoints.add(
        CheckpointRef.newBuilder()
            .setAt(checkpoint.getAt())
            .setPieces(checkpoint.getPieces())
            .setMissing(missing)
            .build());
    while (missing == 0 && hasTooManyCheckpoints()) {
      drop(leastUsefulCheckpoint());
    }
  }

  private boolean isLastUnfinished() {
    return !checkpoints.isEmpty() && checkpoints.getLast().getMissing() > 0;
  }

  private boolean continuesLast(Checkpoint piece) {
    return isLastUnfinished()
        && piece.getAt() == checkpoints.getLast().getAt()
        && piece.getPieces() == checkpoints.getLast().getPieces()
        && piece.getPiece() == storedPieces(checkpoints.getLast());
  }

  private boolean hasTooManyCheckpoints() {
    int pieces = checkpoints.stream().mapToInt(CheckpointRef::getPieces).sum();
    return checkpoints.size() > (pieces > MAX_PIECES ? 2 : MAX_CHECKPOINTS);
  }

  private int leastUsefulCheckpoint() {
    int best = 1;
    for (int i = 2; i < checkpoints.size() - 1; i++) {
      if (gapWithout(i) < gapWithout(best)) {
        best = i;
      }
    }
    return best;
  }

  private long gapWithout(int index) {
    return checkpoints.get(index + 1).getAt() - checkpoints.get(index - 1).getAt();
  }

  private void drop(int index) {
    var checkpoint = checkpoints.remove(index);
    for (int piece = 0; piece < storedPieces(checkpoint); piece++) {
      store.delete(keyOf(checkpoint.getAt(), piece));
    }
  }

  private static int storedPieces(CheckpointRef checkpoint) {
    return Math.max(1, checkpoint.getPieces() - checkpoint.getMissing());
  }

  private byte[] keyOf(long at, int piece) {
    return Table.CHECKPOINTS.key(workflow, at + ((long) piece << PIECE_SHIFT));
  }
}
