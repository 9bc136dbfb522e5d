package dev.fermata.core.home.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.ListEntry;
import dev.fermata.core.schema.StatusOrBuilder;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Namespace;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index of a home's workflows by state, and within a state newest first. Each workflow has one
 * entry, which holds the fields that lists filter by. So a few paused workflows are found without
 * scanning all the others. The entry is written with the workflow's record, and only if it has
 * changed. A copy of it is under each of the workflow's labels. Each namespace has lists of its
 * own.
 */
public final class StartIndex {
  /** The order is part of the keys, so add only at the end. */
  public enum Section {
    RUNNING,
    PAUSED,
    COMMITTED,
    ABORTED;

    static Section of(StatusOrBuilder status) {
      if (status.hasEnding()) {
        return status.getEnding().getCommitted() ? COMMITTED : ABORTED;
      }
      return status.hasPaused() ? PAUSED : RUNNING;
    }
  }

  /**
   * @param labels if the entry comes from a scan, only those that were asked for
   */
  public record Entry(
      Section section, long startedMillis, String workflow, ListEntry value, List<Label> labels) {
    public static Entry of(StatusOrBuilder status, ByteString program) {
      var value = ListEntry.newBuilder().setType(status.getType());
      if (status.hasEnding()) {
        value.setReason(status.getEnding().getReason());
      } else {
        value.setReason(status.getPaused().getReason()).setProgram(program);
      }
      return new Entry(
          Section.of(status),
          timeOf(status),
          status.getWorkflow(),
          value.build(),
          status.getReport().getLabelsList());
    }

    public byte[] key() {
      return StartIndex.key(
          prefix(listOf(Namespace.of(workflow)), section), startedMillis, workflow);
    }

    byte[] keyUnder(Label label) {
      return StartIndex.key(
          prefix(listOf(Namespace.of(workflow), label), section), startedMillis, workflow);
    }
  }

  /**
   * The key is the section, the inverted start time and the workflow. The value is a {@link
   * ListEntry}.
   */
  private static final Key ENTRIES = Key.of(0x79);

  /** The same, with a label's name and value before the section. */
  private static final Key LABELLED = Key.of(0x7d);

  /** The number of workflows that are paused. */
  private static final byte[] PAUSED = Key.of(0x7a).bytes();

  /** Hears of each workflow whose entry is written or deleted. */
  public interface Observer {
    /**
     * @param labels those that the entry has had
     */
    void changed(String workflow, List<Label> labels, @Nullable Entry now);
  }

  private final Store store;
  private long paused;
  private @Nullable Observer observer;

  public StartIndex(Store store) {
    this.store = store;
    var stored = store.get(PAUSED);
    paused = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  /**
   * The number of workflows whose stored record says that they are paused. Records are written at
   * the latest when the state machine is next saved, so the number may lag until then.
   */
  public long paused() {
    return paused;
  }

  public void observe(@Nullable Observer observer) {
    this.observer = observer;
  }

  public static long timeOf(StatusOrBuilder status) {
    return Math.max(0, status.getStartedWallMillis());
  }

  public void update(@Nullable Entry before, @Nullable Entry after) {
    boolean moves = before == null || after == null || before.section != after.section;
    if (before != null && moves) {
      store.delete(before.key());
      count(before, -1);
    }
    if (after != null && !after.equals(before)) {
      store.put(after.key(), after.value.toByteArray());
      count(after, moves ? 1 : 0);
    }
    updateCopies(before, after);
    var either = before == null ? after : before;
    if (observer != null && either != null) {
      observer.changed(either.workflow, before == null ? List.of() : before.labels, after);
    }
  }

  private void updateCopies(@Nullable Entry before, @Nullable Entry after) {
    var old = before == null ? List.<Label>of() : before.labels;
    var now = after == null ? List.<Label>of() : after.labels;
    if (old.isEmpty() && now.isEmpty()) {
      return;
    }
    boolean sameCopies =
        before != null
            && after != null
            && before.section == after.section
            && before.value.equals(after.value);
    if (before != null) {
      for (var label : old) {
        if (!sameCopies || !now.contains(label)) {
          store.delete(before.keyUnder(label));
        }
      }
    }
    if (after != null) {
      for (var label : now) {
        if (!sameCopies || !old.contains(label)) {
          store.put(after.keyUnder(label), after.value.toByteArray());
        }
      }
    }
  }

  /**
   * Packs an ended workflow's start time and outcome into one number. From that number and the
   * workflow's id, {@link #deleteEnded} can compute the entry's key. The number is negative if the
   * workflow has labels.
   */
  public static long locatorOf(StatusOrBuilder ended) {
    long labelled = ended.hasReport() ? Long.MIN_VALUE : 0;
    return labelled | timeOf(ended) << 1 | (ended.getEnding().getCommitted() ? 1 : 0);
  }

  /** Must come before the record is deleted, since only that has the labels. */
  public void deleteEnded(String workflow, long locator) {
    if (locator < 0) {
      var record = store.get(Table.RECORDS.key(workflow));
      if (record != null) { // A split's sweep may have deleted it, and its entries.
        update(find(Stored.parse(WorkflowRecord.parser(), record).getStatus()), null);
      }
      return;
    }
    var section = (locator & 1) == 1 ? Section.COMMITTED : Section.ABORTED;
    store.delete(key(prefix(listOf(Namespace.of(workflow)), section), locator >>> 1, workflow));
    if (observer != null) {
      observer.changed(workflow, List.of(), null);
    }
  }

  /** The stored entry of the workflow that has this stored status. */
  public Entry find(StatusOrBuilder status) {
    var entry = Entry.of(status, ByteString.EMPTY);
    var value = status.hasEnding() ? null : store.get(entry.key());
    return value == null
        ? entry
        : Entry.of(status, Stored.parse(ListEntry.parser(), value).getProgram());
  }

  /**
   * Visits a section's entries that have all these labels, from a start time and id on, newest
   * first, down to {@code sinceMillis}.
   *
   * @return if the scan gave up because too few had them all, the last entry that it ruled out
   */
  public @Nullable Entry scan(
      Namespace namespace,
      Section section,
      List<Label> labels,
      long fromMillis,
      String fromId,
      long sinceMillis,
      Predicate<Entry> visitor) {
    var lists =
        labels.isEmpty()
            ? Stream.of(listOf(namespace))
            : labels.stream().map(it -> listOf(namespace, it));
    var prefixes = lists.map(list -> prefix(list, section)).toList();
    var first = prefixes.getFirst();
    BiFunction<byte[], byte[], Entry> read =
        (key, value) -> {
          var parts = first.partsAfter(key);
          long started = Long.MAX_VALUE - parts.number();
          var workflow = new String(parts.raw(), UTF_8);
          return new Entry(
              section, started, workflow, Stored.parse(ListEntry.parser(), value), labels);
        };
    var ruledOut =
        LeapfrogJoin.scan(
            store,
            prefixes,
            key(first, fromMillis, fromId),
            first.and(Long.MAX_VALUE - sinceMillis).end(),
            (key, value) -> visitor.test(read.apply(key, value)));
    return ruledOut == null ? null : read.apply(ruledOut, new byte[0]);
  }

  /** No label has an empty name, so the lists of another namespace are under such a one. */
  private static Key listOf(Namespace namespace) {
    return namespace.isDefault() ? ENTRIES : LABELLED.and("").and(namespace.name());
  }

  private static Key listOf(Namespace namespace, Label label) {
    return namespace.isDefault()
        ? LABELLED.and(label.getName()).and(label.getValue())
        : LABELLED.and("").and(namespace.name() + " " + label.getName() + "=" + label.getValue());
  }

  private void count(Entry entry, int change) {
    if (entry.section == Section.PAUSED && change != 0) {
      paused += change;
      if (paused == 0) {
        store.delete(PAUSED);
      } else {
        store.put(PAUSED, ByteBuffer.allocate(Long.BYTES).putLong(paused).array());
      }
    }
  }

  private static byte[] key(Key prefix, long startedMillis, String workflow) {
    return prefix.and(Long.MAX_VALUE - startedMillis).andRaw(workflow.getBytes(UTF_8)).bytes();
  }

  @SuppressWarnings("EnumOrdinal") // See Section.
  private static Key prefix(Key list, Section section) {
    return list.andRaw(new byte[] {(byte) section.ordinal()});
  }
}
