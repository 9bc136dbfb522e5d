package dev.fermata.replication.store;

import dev.fermata.replication.schema.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The end of a log, on the heap. */
public final class RecentEntries {
  /** Roughly what the objects around an entry's or a command's bytes take. */
  private static final int OVERHEAD_BYTES = 64;

  private final List<Entry> entries = new ArrayList<>();

  /**
   * How many places at the list's start are unused. Closing them with each entry would copy all.
   */
  private int dropped;

  private long first;
  private long bytes;

  /** Forgets everything. The next entry added has this index. */
  void restartAt(long index) {
    entries.clear();
    dropped = 0;
    first = index;
    bytes = 0;
  }

  void add(Entry entry) {
    entries.add(entry);
    bytes += weight(entry);
  }

  public boolean has(long index) {
    return index >= first && index < first + entries.size() - dropped;
  }

  public Entry get(long index) {
    return entries.get(dropped + (int) Objects.checkIndex(index - first, entries.size() - dropped));
  }

  /** The entries from an index on, until they pass a size or a count. */
  public List<Entry> from(long index, int maxBytes, int maxCount) {
    var found = new ArrayList<Entry>();
    long size = 0;
    for (long i = index; has(i) && size < maxBytes && found.size() < maxCount; i++) {
      found.add(get(i));
      size += get(i).getSerializedSize();
    }
    return found;
  }

  void dropFrom(long index) {
    while (has(index)) {
      bytes -= weight(entries.removeLast());
    }
  }

  /** Drops the oldest entries, but none above {@code upTo}, until the rest fit {@code maxBytes}. */
  void shrink(long upTo, long maxBytes) {
    while (bytes > maxBytes && dropped < entries.size() && first <= upTo) {
      bytes -= weight(entries.set(dropped++, Entry.getDefaultInstance()));
      first++;
    }
    if (dropped > entries.size() / 2) {
      entries.subList(0, dropped).clear();
      dropped = 0;
    }
  }

  private static long weight(Entry entry) {
    return entry.getSerializedSize() + OVERHEAD_BYTES * (2L + entry.getCommandsCount());
  }
}
