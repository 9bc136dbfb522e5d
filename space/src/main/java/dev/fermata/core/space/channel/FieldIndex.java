package dev.fermata.core.space.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.StoredIndex;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Outlines;
import dev.fermata.core.tuple.Times;
import dev.fermata.core.tuple.TupleName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A secondary index of a large channel, on one field. A key holds only the start of a long string,
 * or the double nearest to a number. That keeps the order but may make distinct values equal. So
 * the index yields candidates, which the caller must still test against the pattern.
 */
final class FieldIndex {
  /** Above every age. */
  static final long ALL = Long.MAX_VALUE;

  private static final int MAX_TEXT_BYTES = 128;
  private static final int MAX_RUNS = 64;
  private static final int MAX_SORTED = 8_192;
  private static final byte[] NUMBERS = {1};
  private static final byte[] TEXTS = {2};
  private static final byte[] OTHERS = {3};

  /** About the heap that a string takes, without its text. */
  private static final int STRING_BYTES = 64;

  /** About the heap that a cached range takes, without its two copies of the prefix. */
  private static final int RUN_BYTES = 256 + 2 * MAX_TEXT_BYTES;

  private final Store store;
  private final Key prefix;
  private final long pathBytes;
  private final int prefixBytes;
  private StoredIndex record;

  /**
   * An LRU cache of the ranges of recently queried values. The tuples with one value may be used as
   * a queue, so each range remembers its head.
   */
  private final LinkedHashMap<ByteString, AgeRange> runs = new LinkedHashMap<>(4, 0.75f, true);

  FieldIndex(Store store, Key prefix, StoredIndex record) {
    this.store = store;
    this.prefix = prefix;
    this.record = record;
    this.pathBytes = 2L * record.getSerializedSize() + (long) STRING_BYTES * record.getPathCount();
    this.prefixBytes = prefix.bytes().length;
  }

  /** Estimates the heap that the path and the cached ranges take. */
  long heapBytes() {
    return pathBytes + prefixBytes + runs.size() * (RUN_BYTES + 2L * prefixBytes);
  }

  void deleteEntries() {
    var keys = new ArrayList<byte[]>();
    store.scan(prefix.bytes(), prefix.end(), (key, _) -> keys.add(key));
    keys.forEach(store::delete);
  }

  StoredIndex record() {
    return record;
  }

  boolean isComplete() {
    return record.getCoveredBelow() == ALL && !isBeingCleared();
  }

  boolean isBeingCleared() {
    return record.getClearedBelow() > 0;
  }

  boolean covers(long age) {
    return record.getClearedBelow() <= age && age < record.getCoveredBelow();
  }

  void clearedBelow(long age) {
    record = record.toBuilder().setClearedBelow(age).build();
  }

  void coverBelow(long age) {
    record = record.toBuilder().setCoveredBelow(age).build();
  }

  void add(Json tuple, long age, byte[] name) {
    var value = sortKeyIn(tuple);
    if (value != null) {
      store.put(keyOf(value).and(age).bytes(), name);
    }
  }

  void remove(Json tuple, long age) {
    var value = sortKeyIn(tuple);
    if (value != null) {
      store.delete(keyOf(value).and(age).bytes());
    }
  }

  Listing equalTo(ByteString value, long oldestAge) {
    var key = keyOf(Json.parse(value));
    var range =
        runs.computeIfAbsent(
            ByteString.copyFrom(key.bytes()), _ -> new AgeRange(store, key, oldestAge));
    if (runs.size() > MAX_RUNS) {
      runs.pollFirstEntry();
    }
    return range;
  }

  /**
   * Lists the tuples in a range of values. It reads the whole range, since the tuples must be
   * sorted by age. If the range is too wide to sort, it lists all tuples.
   */
  Listing within(Range range, Listing all) {
    var low = keyOfBound(range.getLow());
    var high = keyOfBound(range.getHigh());
    return (fromAge, visitor) -> {
      var byAge = new TreeMap<Long, byte[]>();
      if (Arrays.compareUnsigned(low.bytes(), high.end()) < 0) {
        store.scan(
            low.bytes(),
            high.end(),
            (key, name) -> {
              byAge.put(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES), name);
              return byAge.size() <= MAX_SORTED;
            });
      }
      if (byAge.size() > MAX_SORTED) {
        all.visit(fromAge, visitor);
        return;
      }
      for (var entry : byAge.tailMap(fromAge).entrySet()) {
        if (!visitor.visit(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    };
  }

  private @Nullable Json sortKeyIn(Json tuple) {
    var value = Outlines.valueAt(tuple, record.getPathList(), record.getOutline());
    return value == null ? null : Times.sortKey(value, record.getOrder());
  }

  private Key keyOfBound(ByteString bound) {
    var value = bound.isEmpty() ? null : Times.sortKey(Json.parse(bound), record.getOrder());
    return value == null ? prefix : keyOf(value);
  }

  private Key keyOf(Json value) {
    return switch (value) {
      case Json.Decimal(var number) -> {
        long bits = Double.doubleToLongBits(number.doubleValue());
        yield prefix.andRaw(NUMBERS).and(bits < 0 ? ~bits : bits | Long.MIN_VALUE);
      }
      case Json.Text(var text) -> {
        var bytes = text.getBytes(UTF_8);
        yield prefix
            .andRaw(TEXTS)
            .and(Arrays.copyOf(bytes, Math.min(bytes.length, MAX_TEXT_BYTES)));
      }
      default ->
          prefix.andRaw(OTHERS).andRaw(TupleName.ofTuple(value.canonical()).bytes().toByteArray());
    };
  }
}
