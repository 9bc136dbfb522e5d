package dev.fermata.core.journal;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Finished;
import dev.fermata.core.schema.Purge;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Keeps finished workflows from piling up. They are listed by the second in which they finished;
 * one cursor over those lists drops journals, and a second one, behind it, drops what is left.
 */
public final class Retention {
  private static final long NONE = Long.MAX_VALUE;

  private final Store store;
  private final Workflows workflows;

  /** The earliest second that still has journals, and the earliest that still has outcomes. */
  private long journals;

  private long outcomes;
  private long second = NONE;
  private Finished.Builder finished = Finished.newBuilder();
  private boolean unwritten;

  public Retention(Store store, Workflows workflows) {
    this.store = store;
    this.workflows = workflows;
    var cursors = store.get(Table.PURGED.first());
    journals = cursors == null ? NONE : ByteBuffer.wrap(cursors).getLong(0);
    outcomes = cursors == null ? NONE : ByteBuffer.wrap(cursors).getLong(Long.BYTES);
  }

  public void finished(Workflow workflow, long time) {
    workflow.noteFinished(time);
    if (time / 1000 != second) {
      save();
      second = time / 1000;
      var stored = store.get(Table.FINISHED.key(second));
      finished =
          stored == null
              ? Finished.newBuilder()
              : Stored.parse(Finished.parser(), stored).toBuilder();
    }
    if (journals == NONE) {
      moveCursors(second, Math.min(outcomes, second));
    }
    finished.addWorkflows(workflow.id());
    unwritten = true;
  }

  public boolean isDue(Purge purge) {
    return journalsAreDue(purge) || outcomesAreDue(purge);
  }

  /** Purges one second's workflows for each cursor, so that no command takes long. */
  public void purge(Purge purge) {
    save();
    if (journalsAreDue(purge)) {
      forEachOf(journals, this::purgeJournal);
      moveCursors(secondAfter(journals), outcomes);
    }
    if (outcomesAreDue(purge)) {
      forEachOf(outcomes, workflows::delete);
      store.delete(Table.FINISHED.key(outcomes));
      moveCursors(journals, secondAfter(outcomes));
    }
  }

  public void save() {
    if (unwritten) {
      store.put(Table.FINISHED.key(second), finished.build().toByteArray());
      unwritten = false;
    }
  }

  private boolean journalsAreDue(Purge purge) {
    return journals < purge.getJournalsBefore() / 1000;
  }

  private boolean outcomesAreDue(Purge purge) {
    return outcomes < Math.min(journals, purge.getOutcomesBefore() / 1000);
  }

  private void purgeJournal(String id) {
    var workflow = Objects.requireNonNull(workflows.find(id));
    workflow.purge();
    workflows.changed(workflow);
  }

  /**
   * A workflow stops being finished if a call that its service had accepted fails after all. It is
   * listed again when that is resolved, and only its last listing counts.
   */
  private boolean isListedAt(long listed, String id) {
    var workflow = workflows.find(id);
    return workflow != null && workflow.isFinished() && workflow.deliveredAt() / 1000 <= listed;
  }

  private void forEachOf(long listed, Consumer<String> action) {
    var list = Stored.parse(Finished.parser(), store.get(Table.FINISHED.key(listed)));
    for (var id : list.getWorkflowsList()) {
      if (isListedAt(listed, id)) {
        action.accept(id);
      }
    }
  }

  private long secondAfter(long listed) {
    long[] next = {NONE};
    store.scan(
        Table.FINISHED.key(listed + 1),
        Table.FINISHED.end(),
        (key, _) -> {
          next[0] = Table.numberOf(key);
          return false;
        });
    return next[0];
  }

  private void moveCursors(long newJournals, long newOutcomes) {
    journals = newJournals;
    outcomes = newOutcomes;
    var cursors = ByteBuffer.allocate(2 * Long.BYTES).putLong(journals).putLong(outcomes);
    store.put(Table.PURGED.first(), cursors.array());
  }
}
