package dev.fermata.core.home.tables;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Stores the large fields of a workflow's record under keys of their own, and writes each only when
 * it changes. The record is rewritten at every change, so it must stay small whatever the size of
 * the workflow's input, claims or result.
 */
public final class LargeFields {
  private static final int MAX_INLINE_BYTES = 1 << 10;

  /** A field's place in this list is part of its key, so add only at the end. */
  private enum Field {
    START(
        record -> record.getStart().getSerializedSize(),
        record -> blank().setStart(record.getStart()),
        WorkflowRecord.Builder::clearStart),
    BLOCKED(
        record -> record.getBlocked().getSerializedSize(),
        record -> blank().setBlocked(record.getBlocked()),
        WorkflowRecord.Builder::clearBlocked),
    PROPOSED(
        record -> record.getProposed().getSerializedSize(),
        record -> blank().setProposed(record.getProposed()),
        WorkflowRecord.Builder::clearProposed),
    CHILDREN(
        LargeFields::childrenBytes,
        record -> blank().addAllChildren(record.getChildrenList()),
        WorkflowRecord.Builder::clearChildren),
    /** The result and the detail of the ending, which lists of workflows do not need. */
    RESULT(
        record -> resultBytes(record.getStatus().getEnding()),
        record -> result(record.getStatus().getEnding()),
        record -> record.getStatusBuilder().getEndingBuilder().clearResult().clearDetail()),
    /** Only read, and so deleted at the next write. */
    OLD_JOURNALS(_ -> 0, _ -> blank(), WorkflowRecord.Builder::clearOldJournals);

    private static final Field[] ALL = values();

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    final ToIntFunction<WorkflowRecord.Builder> bytes;

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<WorkflowRecord.Builder, WorkflowRecord.Builder> copy;

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<WorkflowRecord.Builder> clear;

    Field(
        ToIntFunction<WorkflowRecord.Builder> bytes,
        Function<WorkflowRecord.Builder, WorkflowRecord.Builder> copy,
        Consumer<WorkflowRecord.Builder> clear) {
      this.bytes = bytes;
      this.copy = copy;
      this.clear = clear;
    }
  }

  private final Store store;
  private final String workflow;

  /** What the store holds for each field: a record with that field alone. */
  private final Map<Field, WorkflowRecord> stored = new EnumMap<>(Field.class);

  public LargeFields(Store store, String workflow) {
    this.store = store;
    this.workflow = workflow;
  }

  /** The record with all its fields. */
  public WorkflowRecord read(WorkflowRecord record) {
    if (record.getSeparateFieldsCount() == 0) {
      return record;
    }
    var whole = record.toBuilder().clearSeparateFields();
    for (int number : record.getSeparateFieldsList()) {
      var part = Stored.parse(WorkflowRecord.parser(), store.get(key(number)));
      stored.put(Field.ALL[number], part);
      whole.mergeFrom(part);
    }
    return whole.build();
  }

  /** Moves the large fields out of a record that is about to be written. */
  public void write(WorkflowRecord.Builder record) {
    for (int number = 0; number < Field.ALL.length; number++) {
      var field = Field.ALL[number];
      if (field.bytes.applyAsInt(record) > MAX_INLINE_BYTES) {
        var part = field.copy.apply(record).build();
        if (!part.equals(stored.put(field, part))) {
          store.put(key(number), part.toByteArray());
        }
        field.clear.accept(record);
        record.addSeparateFields(number);
      } else if (stored.remove(field) != null) {
        store.delete(key(number));
      }
    }
  }

  public long storedBytes() {
    return stored.isEmpty()
        ? 0
        : stored.values().stream().mapToLong(WorkflowRecord::getSerializedSize).sum();
  }

  public void delete() {
    write(blank());
  }

  private byte[] key(int number) {
    return Table.FIELDS.key(workflow, number);
  }

  private static WorkflowRecord.Builder blank() {
    return WorkflowRecord.newBuilder();
  }

  private static int childrenBytes(WorkflowRecord.Builder record) {
    int bytes = 0;
    for (int i = 0; i < record.getChildrenCount(); i++) {
      bytes += record.getChildren(i).getSerializedSize();
    }
    return bytes;
  }

  private static int resultBytes(Ending ending) {
    return ending.getResult().size() + ending.getDetail().length();
  }

  private static WorkflowRecord.Builder result(Ending ending) {
    var result = Ending.newBuilder().setResult(ending.getResult()).setDetail(ending.getDetail());
    return blank().setStatus(Status.newBuilder().setEnding(result));
  }
}
