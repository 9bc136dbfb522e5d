package dev.fermata.core.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ListEntry;
import dev.fermata.core.schema.StatusOrBuilder;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index of a home's workflows by state, and within a state newest first. Each workflow has one
 * entry, which holds the fields that lists filter by. So a few paused workflows are found without
 * scanning all the others. The entry is written with the workflow's record, and only if it has
 * changed.
 */
public final class StartIndex {
  /** The order is part of the keys, so add only at the end. */
  enum Section {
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

  record Entry(Section section, long startedMillis, String workflow, ListEntry value) {
    static Entry of(StatusOrBuilder status, ByteString program) {
      var value = ListEntry.newBuilder().setType(status.getType());
      if (status.hasEnding()) {
        value.setReason(status.getEnding().getReason());
      } else {
        value.setReason(status.getPaused().getReason()).setProgram(program);
      }
      return new Entry(Section.of(status), timeOf(status), status.getWorkflow(), value.build());
    }

    byte[] key() {
      return StartIndex.key(section, startedMillis, workflow);
    }
  }

  /**
   * The key is the section, the inverted start time and the workflow. The value is a {@link
   * ListEntry}.
   */
  private static final Key ENTRIES = Key.of(0x79);

  /** The number of workflows that are paused. */
  private static final byte[] PAUSED = Key.of(0x7a).bytes();

  private final Store store;
  private long paused;

  StartIndex(Store store) {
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

  static long timeOf(StatusOrBuilder status) {
    return Math.max(0, status.getStartedWallMillis());
  }

  void update(@Nullable Entry before, @Nullable Entry after) {
    boolean moves = before == null || after == null || before.section != after.section;
    if (before != null && moves) {
      store.delete(before.key());
      count(before, -1);
    }
    if (after != null && !after.equals(before)) {
      store.put(after.key(), after.value.toByteArray());
      count(after, moves ? 1 : 0);
    }
  }

  /**
   * Packs an ended workflow's start time and outcome into one number. From that number and the
   * workflow's id, {@link #deleteEnded} can compute the entry's key.
   */
  static long locatorOf(StatusOrBuilder ended) {
    return timeOf(ended) << 1 | (ended.getEnding().getCommitted() ? 1 : 0);
  }

  void deleteEnded(String workflow, long locator) {
    var section = (locator & 1) == 1 ? Section.COMMITTED : Section.ABORTED;
    store.delete(key(section, locator >>> 1, workflow));
  }

  /** The stored entry of the workflow that has this stored status. */
  Entry find(StatusOrBuilder status) {
    var entry = Entry.of(status, ByteString.EMPTY);
    var value = status.hasEnding() ? null : store.get(entry.key());
    return value == null
        ? entry
        : Entry.of(status, Stored.parse(ListEntry.parser(), value).getProgram());
  }

  /**
   * Visits a section's entries from a start time and id on, newest first, down to {@code
   * sinceMillis}.
   */
  void scan(
      Section section, long fromMillis, String fromId, long sinceMillis, Predicate<Entry> visitor) {
    var prefix = prefix(section);
    store.scan(
        key(section, fromMillis, fromId),
        prefix.and(Long.MAX_VALUE - sinceMillis).end(),
        (key, value) -> {
          var parts = prefix.partsAfter(key);
          long started = Long.MAX_VALUE - parts.number();
          var workflow = new String(parts.raw(), UTF_8);
          return visitor.test(
              new Entry(section, started, workflow, Stored.parse(ListEntry.parser(), value)));
        });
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

  private static byte[] key(Section section, long startedMillis, String workflow) {
    return prefix(section)
        .and(Long.MAX_VALUE - startedMillis)
        .andRaw(workflow.getBytes(UTF_8))
        .bytes();
  }

  @SuppressWarnings("EnumOrdinal") // See Section.
  private static Key prefix(Section section) {
    return ENTRIES.andRaw(new byte[] {(byte) section.ordinal()});
  }
}
