package dev.fermata.node.storage;

import dev.fermata.replication.disk.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of a database in which a scan has stepped over many deleted rows, and found nothing.
 * RocksDB would step over them again in every scan until it compacts them, which on a large state
 * may be days away. Thread-safe.
 *
 * <p>Invariant: no range holds a key whose write has returned. A search is announced before its
 * iterator is made, and a write is noted after it has been made. So either the search sees the key,
 * or the write cuts the search short.
 */
final class EmptyRanges {
  /** When there are so many, all are forgotten, and those that matter are found again. */
  private static final int MAX_RANGES = 1_024;

  /** A look for the first key from {@code from} on. */
  static final class Search {
    private final byte[] from;
    private byte[] to;

    private Search(byte[] from, byte[] to) {
      this.from = from;
      this.to = to;
    }
  }

  /** The end of each range, by its first key. They do not overlap. */
  private final NavigableMap<byte[], byte[]> ranges = new TreeMap<>(Arrays::compareUnsigned);

  private final List<Search> searches = new ArrayList<>();

  /** The end of the empty range that has this key, if one is known. */
  synchronized byte @Nullable [] endOfRangeAt(byte[] key) {
    var range = ranges.floorEntry(key);
    return range != null && isBelow(key, range.getValue()) ? range.getValue() : null;
  }

  synchronized Search begin(byte[] from, byte[] to) {
    var search = new Search(from, to);
    searches.add(search);
    return search;
  }

  /** Ends a search that has found no key below {@code next}. */
  synchronized void end(Search search, byte[] next) {
    searches.remove(search);
    byte[] from = search.from;
    byte[] to = isBelow(next, search.to) ? next : search.to;
    if (!isBelow(from, to)) {
      return;
    }
    var before = ranges.floorEntry(from);
    if (before != null && !isBelow(before.getValue(), from)) {
      from = before.getKey();
    }
    var joined = ranges.subMap(from, true, to, true);
    if (!joined.isEmpty() && isBelow(to, joined.lastEntry().getValue())) {
      to = joined.lastEntry().getValue();
    }
    joined.clear();
    if (ranges.size() >= MAX_RANGES) {
      ranges.clear();
    }
    ranges.put(from, to);
  }

  synchronized void onWritten(List<Change> changes) {
    if (!ranges.isEmpty() || !searches.isEmpty()) {
      changes.stream().filter(Change.Put.class::isInstance).forEach(it -> onPut(it.key()));
    }
  }

  private void onPut(byte[] key) {
    for (var search : searches) {
      if (!isBelow(key, search.from) && isBelow(key, search.to)) {
        search.to = key;
      }
    }
    var range = ranges.floorEntry(key);
    if (range == null || !isBelow(key, range.getValue())) {
      return;
    }
    ranges.remove(range.getKey());
    if (isBelow(range.getKey(), key)) {
      ranges.put(range.getKey(), key);
    }
    if (isBelow(after(key), range.getValue()) && ranges.size() < MAX_RANGES) {
      ranges.put(after(key), range.getValue());
    }
  }

  /** For a database that has gone back to its last flush, and so may have deleted keys again. */
  synchronized void forget() {
    ranges.clear();
  }

  /** The lowest key above this one. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }
}
