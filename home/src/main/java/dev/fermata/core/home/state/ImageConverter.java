package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.StartIndex;
import dev.fermata.core.home.tables.Table;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Finished;
import dev.fermata.core.schema.WorkflowRecord;
import org.jspecify.annotations.Nullable;

/**
 * Converts the entries of one piece of a backup, since the first release had no indexes, pages or
 * batches. A later backup has its own indexes, which follow the records and overwrite these. It
 * keeps nothing from one piece to the next, so a replica can start between any two.
 *
 * <p>The keys that it converts precede all that a home reads when it is created. So it can create
 * one on an image that is loaded only that far.
 */
public final class ImageConverter {
  private record Tables(WorkflowTable workflows, Retention retention) {}

  private final Store store;
  private @Nullable Tables tables;

  public ImageConverter(Store store) {
    this.store = store;
  }

  /** Converts an entry, straight after it was put in the store. */
  public void written(byte[] key, byte[] value) {
    if (WorkflowTable.isRecord(key)) {
      convertRecord(key, value);
    } else if (Table.FINISHED.has(key)) {
      for (var id : Stored.parse(Finished.parser(), value).getWorkflowsList()) {
        tables().retention.listUncounted(id, Table.numberOf(key));
      }
      store.delete(key);
    } else if (Table.PURGED.has(key)) {
      store.delete(key);
    }
  }

  public void save() {
    if (tables != null) {
      tables.workflows.save();
      tables.retention.save();
    }
  }

  private void convertRecord(byte[] key, byte[] value) {
    var workflows = tables().workflows;
    var record = Stored.parse(WorkflowRecord.parser(), value);
    if (value.length > WorkflowTable.MAX_RECORD_BYTES) {
      // It has no pages yet, so it can be read before the keys that follow it are restored.
      store.put(key, new WorkflowState(store, workflows.callQueue(), record).write().toByteArray());
    }
    if (!record.getUnindexed()) {
      var entry = StartIndex.Entry.of(record.getStatus(), record.getStart().getProgram());
      store.put(entry.key(), entry.value().toByteArray());
    }
    var id = record.getStatus().getWorkflow();
    var suspended = workflows.suspendedIndex();
    if (record.hasAgenda()) {
      suspended.moveDue(id, null, record.getAgenda());
    }
    if (record.hasBlocked() && record.getAgenda().getActive()) {
      suspended.setWait(id, record.getRevision(), null, record.getBlocked());
    }
    if (!record.getStatus().hasEnding()) {
      suspended.countRestored();
    }
  }

  private Tables tables() {
    if (tables == null) {
      var workflows = new WorkflowTable(store, _ -> true);
      tables = new Tables(workflows, new Retention(store, workflows));
    }
    return tables;
  }
}
