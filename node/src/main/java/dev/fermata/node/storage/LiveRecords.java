package dev.fermata.node.storage;

import dev.fermata.node.storage.LogSegment.Location;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The current record of each key of the log, in the order of the keys: a tree of leaves, as in a B+
 * tree, so that a record needs no object of its own.
 *
 * <p>Invariant: a record is here exactly while its segment counts it as live. A leaf has the keys
 * from its own lower bound up to the next leaf's, and only the first leaf can be empty.
 */
final class LiveRecords {
  private static final int LEAF_RECORDS = 64;

  private static final class Leaf {
    final @Nullable LogSegment[] segments = new LogSegment[LEAF_RECORDS];
    final int[] records = new int[LEAF_RECORDS];
    final byte[] lowerBound;
    int size;

    Leaf(byte[] lowerBound) {
      this.lowerBound = lowerBound;
    }

    LogSegment segment(int place) {
      return Objects.requireNonNull(segments[place]);
    }

    int compareKey(int place, byte[] key) {
      return segment(place).records.compareKey(records[place], key);
    }

    /** The place of the first key that is not below this one. */
    int placeOf(byte[] key) {
      int low = 0;
      int high = size;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compareKey(middle, key) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    boolean hasAt(int place, byte[] key) {
      return place < size && compareKey(place, key) == 0;
    }

    Location location(int place) {
      return segment(place).location(records[place]);
    }

    /** Moves the records from a place on to another leaf, or to another place in this one. */
    void moveTail(int from, Leaf target, int to) {
      int count = size - from;
      System.arraycopy(segments, from, target.segments, to, count);
      System.arraycopy(records, from, target.records, to, count);
      int oldSize = size;
      size = from;
      target.size = to + count;
      if (size < oldSize) {
        Arrays.fill(segments, size, oldSize, null);
      }
    }
  }

  private final NavigableMap<byte[], Leaf> leaves = new TreeMap<>(Arrays::compareUnsigned);

  LiveRecords() {
    leaves.put(new byte[0], new Leaf(new byte[0]));
  }

  /** Makes a new record the current one of its key. */
  void put(byte[] key, LogSegment segment, int record) {
    var leaf = leafOf(key);
    if (leaf.size == LEAF_RECORDS) {
      split(leaf);
      leaf = leafOf(key);
    }
    int place = leaf.placeOf(key);
    if (leaf.hasAt(place, key)) {
      leaf.segment(place).records.release(leaf.records[place]);
    } else {
      leaf.moveTail(place, leaf, place + 1);
    }
    leaf.segments[place] = segment;
    leaf.records[place] = record;
  }

  private void split(Leaf full) {
    int middle = LEAF_RECORDS / 2;
    var upper = new Leaf(full.segment(middle).records.key(full.records[middle]));
    full.moveTail(middle, upper, 0);
    leaves.put(upper.lowerBound, upper);
  }

  void remove(byte[] key) {
    removeRange(key, EmptyRanges.after(key));
  }

  /** Removes the keys from {@code from} up to but without {@code to}. */
  void removeRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return;
    }
    for (var all = leaves.subMap(leafOf(from).lowerBound, to).values().iterator();
        all.hasNext(); ) {
      var leaf = all.next();
      int first = leaf.placeOf(from);
      int end = leaf.placeOf(to);
      for (int place = first; place < end; place++) {
        leaf.segment(place).records.release(leaf.records[place]);
      }
      leaf.moveTail(end, leaf, first);
      if (leaf.size == 0 && leaf.lowerBound.length > 0) {
        all.remove();
      }
    }
  }

  @Nullable Location get(byte[] key) {
    var leaf = leafOf(key);
    int place = leaf.placeOf(key);
    return leaf.hasAt(place, key) ? leaf.location(place) : null;
  }

  /** Returns the location of the first key at or after this one, or null. */
  @Nullable Location ceiling(byte[] key) {
    var leaf = leafOf(key);
    int place = leaf.placeOf(key);
    if (place < leaf.size) {
      return leaf.location(place);
    }
    var next = leaves.higherEntry(key);
    return next == null ? null : next.getValue().location(0);
  }

  private Leaf leafOf(byte[] key) {
    return Objects.requireNonNull(leaves.floorEntry(key)).getValue();
  }
}
