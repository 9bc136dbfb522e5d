package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.StartIndex;
import dev.fermata.core.schema.Agenda;
import dev.fermata.core.schema.WorkflowRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where and how its home keeps a workflow: what the store and the indexes hold of it, and how long
 * it stays on disk.
 *
 * <p>Invariant: a change here raises no revision, so it fences no worker.
 */
final class Filing {
  /** What the store holds as its agenda. */
  @Nullable Agenda storedAgenda;

  /**
   * Whether the history has been moved to {@code HistorySegments}. An archived workflow never
   * changes again.
   */
  boolean archived;

  /** What the store holds as its entry in the {@link StartIndex}. */
  StartIndex.@Nullable Entry storedIndexEntry;

  /** Whether it is one of the {@code UnindexedWorkflows}. */
  boolean unindexed;

  /** The latest of the {@link Restores} that has been applied to it. */
  long knownRestore;

  /** What that was at its start. */
  long firstKnownRestore;

  /**
   * The shard time at which the workflow last became finished. It is set only if there are detached
   * calls, which can make that happen more than once.
   */
  long deliveredAt;

  Filing(WorkflowRecord record) {
    storedAgenda = record.hasAgenda() ? record.getAgenda() : null;
    unindexed = record.getUnindexed();
    knownRestore = record.getKnownRestore();
    firstKnownRestore =
        record.hasFirstKnownRestore() ? record.getFirstKnownRestore() : knownRestore;
    deliveredAt = record.getDeliveredAt();
  }

  void writeTo(WorkflowRecord.Builder record) {
    record.setUnindexed(unindexed).setKnownRestore(knownRestore).setDeliveredAt(deliveredAt);
    if (firstKnownRestore != knownRestore) {
      record.setFirstKnownRestore(firstKnownRestore);
    }
    if (storedAgenda != null) {
      record.setAgenda(storedAgenda);
    }
  }
}
