package dev.fermata.core.worker;

import dev.fermata.core.sandbox.Supervision;
import dev.fermata.core.schema.History;
import dev.fermata.core.workflow.CheckpointPieces;

/** About how much memory a run holds. */
final class RunMemory {
  /** What a run is given is held as it came, in its journal, in its claims and in its waits. */
  private static final int COPIES = 4;

  /** What the worker has charged for it while it is idle. */
  long idleBytes;

  /** What it needed before it had to give way. It is charged that until it first appends. */
  long expectedBytes;

  /** The bytes of the history, the answers and the tuples that the execution was given. */
  long givenBytes;

  /** The size of a checkpoint in pieces, from its first page until a sandbox has taken it over. */
  long loadingBytes;

  private final Supervision supervision;

  RunMemory(Supervision supervision) {
    this.supervision = supervision;
  }

  void opened(History history) {
    var checkpoint = history.getCheckpoint();
    loadingBytes = CheckpointPieces.areNeededFor(checkpoint) ? checkpoint.getState().size() : 0;
    givenBytes = history.getSerializedSize() - loadingBytes;
  }

  long heldBytes() {
    return COPIES * givenBytes + loadingBytes + supervision.allocatedBytes();
  }
}
