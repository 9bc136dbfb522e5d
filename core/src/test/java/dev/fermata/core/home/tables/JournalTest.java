package dev.fermata.core.home.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Checkpoint;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.space.leader.CountingStore;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A checkpoint in pieces counts only once it is complete, and leaves nothing behind. */
class JournalTest {
  private final CountingStore store = new CountingStore(0x50, 0x5f);
  private Journal journal = new Journal(store, "w", WorkflowRecord.getDefaultInstance());

  @Test
  void thePreviousCheckpointServesUntilTheLastPieceHasArrived() {
    addEvent(false);
    addPieces(0, 3, 3);
    addEvent(false);
    addPieces(0, 2, 3);
    assertThat(newestCheckpoint()).isEqualTo(1);

    addPieces(2, 3, 3);
    assertThat(newestCheckpoint()).isEqualTo(2);
    assertThat(storedPieces()).isEqualTo(3);
  }

  @Test
  void thePiecesOfALostWorkerAreDeletedAndNeverJoinedWithOthers() {
    addEvent(false);
    addPieces(0, 3, 4);
    addPieces(0, 1, 4);
    assertThat(storedPieces()).isEqualTo(1);

    addPieces(3, 4, 4);
    assertThat(newestCheckpoint()).isZero();
    assertThat(storedPieces()).isZero();

    addPieces(0, 3, 4);
    addEvent(false);
    assertThat(storedPieces()).isZero();
  }

  @Test
  void onlyAFewLargeCheckpointsAreKeptForRewinds() {
    for (int i = 0; i < 10; i++) {
      addEvent(true);
      addPieces(0, 32, 32);
    }
    assertThat(newestCheckpoint()).isEqualTo(10);
    assertThat(storedPieces()).isEqualTo(128);

    journal.purge();
    assertThat(storedPieces()).isZero();
  }

  private void addEvent(boolean observed) {
    append(Progress.newBuilder().setSegment(atEnd().setCount(1)).setObserved(observed));
  }

  private void addPieces(int from, int until, int pieces) {
    for (int piece = from; piece < until; piece++) {
      var checkpoint =
          Checkpoint.newBuilder()
              .setAt(journal.length())
              .setPiece(piece)
              .setPieces(pieces)
              .setState(ByteString.copyFromUtf8("piece " + piece));
      append(Progress.newBuilder().setSegment(atEnd()).setCheckpoint(checkpoint));
    }
  }

  private Segment.Builder atEnd() {
    return Segment.newBuilder().setFrom(journal.length());
  }

  /** The journal is rebuilt from its record after each append, as after a restart. */
  private void append(Progress.Builder progress) {
    journal.append(progress.build());
    var record = WorkflowRecord.newBuilder();
    record.getStatusBuilder().setEvents(journal.length());
    journal.outline(record);
    journal = new Journal(store, "w", record.build());
  }

  private long newestCheckpoint() {
    return journal.readCheckpoint(Long.MAX_VALUE, true, History.newBuilder());
  }

  private int storedPieces() {
    var keys = new ArrayList<byte[]>();
    store.scan(Table.CHECKPOINTS.first(), Table.CHECKPOINTS.end(), (key, _) -> keys.add(key));
    return keys.size();
  }
}
