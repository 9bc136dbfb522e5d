package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.StartIndex;
import dev.fermata.core.home.tables.Table;
import dev.fermata.core.home.tables.UsedIds;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Finished;
import dev.fermata.core.schema.Purge;
import dev.fermata.core.schema.Retained;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Purges finished workflows, by age and by size. Workflows are listed in numbered batches, in the
 * order in which they finished. One cursor over the batches drops journals, and a second cursor
 * behind it drops outcomes. A batch's histories are in the {@code HistorySegments} segment of the
 * same number, except those of workflows that are too large or may still change. A workflow that is
 * {@code Pins pinned} when its outcome is due is listed again, in the newest batch. Of the others,
 * only the {@link UsedIds} remain.
 */
public final class Retention {
  /** About the bytes of an outcome's key, digest and entry in a batch of finished workflows. */
  private static final int OUTCOME_OVERHEAD_BYTES = 64;

  /**
   * A batch is closed at this size, at {@link #BATCH_WORKFLOWS}, or when its second of shard time
   * ends.
   */
  private static final int BATCH_BYTES = 32 << 10;

  private static final int BATCH_WORKFLOWS = 64;

  /** The most batches that one command purges at each cursor. */
  private static final int MAX_BATCHES_AT_ONCE = 32;

  private final Store store;
  private final WorkflowTable workflows;
  private final Retained.Builder retained;

  /** The batch with the number {@code retained.open}. It may be empty. */
  private Finished.Builder open;

  private boolean unwritten;

  /**
   * Caches the shard time, in seconds, of the batches at the two cursors, which the leader needs at
   * every tick.
   */
  private final Map<Long, Long> seconds = new HashMap<>();

  public Retention(Store store, WorkflowTable workflows) {
    this.store = store;
    this.workflows = workflows;
    var stored = store.get(Table.BATCHES.first());
    retained =
        stored == null
            ? Retained.newBuilder()
            : Stored.parse(Retained.parser(), stored).toBuilder();
    open =
        retained.getOpenIsStored() ? read(retained.getOpen()).toBuilder() : Finished.newBuilder();
  }

  public void finished(WorkflowState workflow, long time) {
    if (workflow.calls().hasDetached()) {
      workflow.filing.deliveredAt = time;
    }
    makeRoom(time / 1000);
    list(
        workflow,
        workflows.archive(workflow, retained.getOpen()),
        UsedIds.isKept(workflow.start()),
        time);
  }

  private void list(WorkflowState workflow, long journalBytes, boolean idIsKept, long time) {
    makeRoom(time / 1000);
    if (!idIsKept) {
      open.addGeneratedIds(workflow.id());
    }
    long outcomeBytes =
        OUTCOME_OVERHEAD_BYTES + workflow.status().getSerializedSize() + workflow.receipts.bytes();
    if (workflow.filing.archived) {
      open.addArchived(workflow.id()).addLocators(StartIndex.locatorOf(workflow.status()));
    } else {
      open.addWorkflows(workflow.id());
    }
    open.setJournalBytes(open.getJournalBytes() + journalBytes);
    open.setOutcomeBytes(open.getOutcomeBytes() + outcomeBytes);
    count(journalBytes, outcomeBytes);
  }

  /** About what the kept journals take, before compression. */
  public long journalBytes() {
    return retained.getJournalBytes();
  }

  public long outcomeBytes() {
    return retained.getOutcomeBytes();
  }

  /** How many batches have ever been closed. */
  public long closedBatches() {
    return retained.getOpen();
  }

  public boolean isDue(Purge purge) {
    return journalsAreDue(purge) || outcomesAreDue(purge);
  }

  public void purge(Purge purge, long time) {
    if (purge.getIdsBeforeWallMillis() > 0) {
      workflows.usedIds().expire(purge.getIdsBeforeWallMillis());
    }
    long batches =
        purge.hasMaxBatches()
            ? Math.min(purge.getMaxBatches(), MAX_BATCHES_AT_ONCE)
            : MAX_BATCHES_AT_ONCE;
    for (int i = 0; i < batches && journalsAreDue(purge); i++) {
      purgeJournals(retained.getJournals());
    }
    for (int i = 0; i < batches && outcomesAreDue(purge); i++) {
      purgeOutcomes(retained.getOutcomes(), purge.getKeepsIds(), time);
    }
  }

  public static byte[] firstBatch() {
    return Table.BATCHES.key(0);
  }

  /** A key that follows those of all batches so far, the open one included. */
  public byte[] endOfBatches() {
    return Table.BATCHES.key(retained.getOpen() + 1);
  }

  public static long numberOfBatch(byte[] key) {
    return Table.numberOf(key);
  }

  /** Rewrites a batch and its histories without the workflows that a split has given away. */
  public void keepOnly(long number, Predicate<String> ids) {
    if (number == retained.getOpen() && size(open) > 0) {
      close();
    }
    if (number < retained.getOutcomes() || number >= retained.getOpen()) {
      return;
    }
    var batch = read(number);
    var kept =
        batch.toBuilder().clearWorkflows().clearArchived().clearLocators().clearGeneratedIds();
    batch.getGeneratedIdsList().stream().filter(ids).forEach(kept::addGeneratedIds);
    batch.getWorkflowsList().stream().filter(ids).forEach(kept::addWorkflows);
    for (int i = 0; i < batch.getArchivedCount(); i++) {
      if (ids.test(batch.getArchived(i))) {
        kept.addArchived(batch.getArchived(i)).addLocators(batch.getLocators(i));
      }
    }
    if (size(kept) == size(batch.toBuilder())) {
      return;
    }
    long freed = workflows.keepHistories(number, kept.getArchivedList());
    kept.setJournalBytes(batch.getJournalBytes() - freed);
    // The others' outcomes are deleted by now, so they are taken to have been of average size.
    kept.setOutcomeBytes(batch.getOutcomeBytes() * size(kept) / size(batch.toBuilder()));
    store.put(Table.BATCHES.key(number), kept.build().toByteArray());
    count(-freed, kept.getOutcomeBytes() - batch.getOutcomeBytes());
  }

  public void save() {
    if (unwritten) {
      retained.setOpenIsStored(size(open) > 0);
      if (retained.getOpenIsStored()) {
        store.put(Table.BATCHES.key(retained.getOpen()), open.build().toByteArray());
      }
      store.put(Table.BATCHES.first(), retained.build().toByteArray());
      unwritten = false;
    }
  }

  /** Lists a workflow that finished in this second of shard time, without counting its bytes. */
  void listUncounted(String workflow, long second) {
    makeRoom(second);
    open.addWorkflows(workflow);
    unwritten = true;
  }

  private void makeRoom(long second) {
    boolean full = size(open) >= BATCH_WORKFLOWS || open.getJournalBytes() >= BATCH_BYTES;
    if (full || (size(open) > 0 && open.getSecond() != second)) {
      close();
    }
    open.setSecond(second);
  }

  private void close() {
    store.put(Table.BATCHES.key(retained.getOpen()), open.build().toByteArray());
    retained.setOpen(retained.getOpen() + 1);
    open = Finished.newBuilder();
    unwritten = true;
  }

  private boolean journalsAreDue(Purge purge) {
    long next = retained.getJournals();
    if (next == retained.getOpen()) {
      return size(open) > 0 && open.getSecond() < purge.getJournalsBefore() / 1000;
    }
    return isOver(journalBytes(), purge.getMaxJournalBytes())
        || (next == retained.getOutcomes() && isOver(outcomeBytes(), purge.getMaxOutcomeBytes()))
        || secondOf(next) < purge.getJournalsBefore() / 1000;
  }

  private boolean outcomesAreDue(Purge purge) {
    boolean over = isOver(outcomeBytes(), purge.getMaxOutcomeBytes());
    long before =
        Math.max(
            purge.getOutcomesBefore(), over ? purge.getExcessOutcomesBefore() : Long.MIN_VALUE);
    return retained.getOutcomes() < retained.getJournals()
        && secondOf(retained.getOutcomes()) < before / 1000;
  }

  private void purgeJournals(long number) {
    if (number == retained.getOpen()) {
      close();
    }
    var batch = read(number);
    workflows.purgeArchived(number, batch.getArchivedList());
    forEachUnarchived(batch, workflows::purge);
    retained.setJournals(number + 1);
    count(-batch.getJournalBytes(), 0);
  }

  private void purgeOutcomes(long number, boolean keepsIds, long time) {
    var batch = read(number);
    Predicate<String> isKept = id -> !batch.getGeneratedIdsList().contains(id);
    Consumer<String> purged =
        id -> {
          if (keepsIds && isKept.test(id) && workflows.isOwn(id)) {
            workflows.usedIds().add(id);
          }
        };
    for (int i = 0; i < batch.getArchivedCount(); i++) {
      var id = batch.getArchived(i);
      var pinned = workflows.pins().has(id) ? workflows.find(id) : null;
      if (pinned == null) {
        workflows.deleteArchived(id, batch.getLocators(i));
        purged.accept(id);
      } else {
        list(pinned, 0, isKept.test(id), time);
      }
    }
    forEachUnarchived(
        batch,
        workflow -> {
          if (workflows.pins().has(workflow.id())) {
            list(workflow, 0, isKept.test(workflow.id()), time);
          } else {
            workflows.delete(workflow);
            purged.accept(workflow.id());
          }
        });
    store.delete(Table.BATCHES.key(number));
    retained.setOutcomes(number + 1);
    count(0, -batch.getOutcomeBytes());
  }

  /**
   * Visits the batch's workflows that are not archived and are still finished. A workflow stops
   * being finished if a call that its service had accepted fails later. It is listed again when
   * that is resolved, and only its last listing counts.
   */
  private void forEachUnarchived(Finished batch, Consumer<WorkflowState> action) {
    for (var id : batch.getWorkflowsList()) {
      var workflow = workflows.find(id);
      if (workflow != null
          && workflow.isFinished()
          && !workflow.filing.archived
          && workflow.filing.deliveredAt / 1000 <= batch.getSecond()) {
        action.accept(workflow);
      }
    }
  }

  private void count(long journalBytes, long outcomeBytes) {
    retained.setJournalBytes(journalBytes() + journalBytes);
    retained.setOutcomeBytes(outcomeBytes() + outcomeBytes);
    unwritten = true;
  }

  private long secondOf(long closedBatch) {
    seconds.keySet().removeIf(it -> it != retained.getJournals() && it != retained.getOutcomes());
    return seconds.computeIfAbsent(closedBatch, it -> read(it).getSecond());
  }

  private Finished read(long number) {
    return Stored.parse(Finished.parser(), store.get(Table.BATCHES.key(number)));
  }

  private static int size(Finished.Builder batch) {
    return batch.getWorkflowsCount() + batch.getArchivedCount();
  }

  private static boolean isOver(long bytes, long limit) {
    return limit > 0 && bytes > limit;
  }
}
