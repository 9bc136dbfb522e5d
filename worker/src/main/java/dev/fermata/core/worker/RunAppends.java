package dev.fermata.core.worker;

import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Progress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes a run's appends past its {@link Wall} and, in pieces if they are large, to its home. */
final class RunAppends {
  /** After so many refused appends in a row, each further try waits a moment. */
  private static final int MAX_HASTY_REFUSALS = 4;

  /** The journal and memos of an append that waits for its grants. Its execution is drained. */
  @Nullable Progress heldAtTheWall;

  private final Run run;
  private final Wall wall;
  private int refusalsInARow;

  RunAppends(Run run, Wall wall) {
    this.run = run;
    this.wall = wall;
  }

  /** Whether the home has refused an append, and also the next. */
  boolean keepBeingRefused() {
    return refusalsInARow > 1;
  }

  void send(Append append) {
    if (wall.isCrossedBy(append)) {
      heldAtTheWall = append.hasProgress() ? Reviewer.withoutEffects(append.getProgress()) : null;
      wall.pass(() -> sendInPieces(append));
    } else {
      sendInPieces(append);
    }
  }

  private void sendInPieces(Append append) {
    heldAtTheWall = null;
    var pieces = AppendPieces.of(append);
    for (var piece : pieces) {
      if (piece.getSerializedSize() > AppendPieces.MAX_BYTES) {
        run.stops.giveUpUnlessStale(Endings.TOO_LARGE);
        return;
      }
    }
    run.parkNow = false;
    sendInOrder(pieces);
  }

  private void sendInOrder(List<Append> pieces) {
    run.beginsToAppend();
    run.home.append(pieces.getFirst(), run.then(accepted -> onAppended(accepted, pieces)));
  }

  private void onAppended(boolean accepted, List<Append> pieces) {
    if (!accepted) {
      run.drop();
      if (++refusalsInARow > MAX_HASTY_REFUSALS) {
        // After a split, the home's order to drop this run may go to another lane.
        run.continueAfterAPause();
      }
      return;
    }
    run.memory.expectedBytes = 0;
    refusalsInARow = 0;
    run.retrial.appended();
    if (pieces.size() > 1) {
      sendInOrder(pieces.subList(1, pieces.size()));
    } else if (run.home.phase() instanceof Phase.Held || run.home.phase() instanceof Phase.Ended) {
      run.worker.forget(run);
    } else {
      // Not before the last piece, or it could be made to give way after each first one.
      run.hasProgressed = true;
    }
  }
}
