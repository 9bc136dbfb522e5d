package dev.fermata.core.worker;

import dev.fermata.core.schema.Load;
import dev.fermata.core.schema.Loaded;
import dev.fermata.core.workflow.CheckpointPieces;
import org.jspecify.annotations.Nullable;

/** Puts the pages of a history together. They fit only if they are of one revision. */
final class HistoryAssembly {
  final Load load;
  private Loaded.Builder soFar = Loaded.newBuilder();
  private long checkpointBytes;

  HistoryAssembly(Load load) {
    this.load = load;
  }

  Load nextRequest() {
    return soFar.hasNext() ? load.toBuilder().setCursor(soFar.getNext()).build() : load;
  }

  /** Returns the whole, or null if another request must follow. */
  @Nullable Loaded add(Loaded page) {
    if (!page.hasHistory() || (!soFar.hasNext() && !page.hasNext())) {
      return page;
    } else if (soFar.hasNext() && page.getRevision() != soFar.getRevision()) {
      soFar = Loaded.newBuilder();
      return null;
    }
    var history = soFar.getHistoryBuilder();
    var piece = page.getHistory().getCheckpoint();
    var before = history.getCheckpoint();
    history.mergeFrom(page.getHistory());
    if (piece.getPieces() > 0) {
      history.setCheckpoint(CheckpointPieces.join(before, piece));
      checkpointBytes = CheckpointPieces.totalBytes(piece);
    }
    soFar.clearNext().mergeFrom(page.toBuilder().clearHistory().build());
    return page.hasNext() ? null : soFar.build();
  }

  /** The size that a checkpoint in pieces will have. It is known from its first piece on. */
  long checkpointBytes() {
    return checkpointBytes;
  }
}
