package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredCounter;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the counts of those patterns of a large channel that match too many tuples to be counted in
 * one task. Each counter is a materialized view: it is built a step at a time, oldest tuple first,
 * and then updated by every change. The oldest counters are evicted for new ones, and are rebuilt
 * when needed.
 */
public final class Counters {
  public static final int MAX_COUNTERS = 64;

  /**
   * The most bytes of patterns, which is small because counters are stored in their channel's
   * record.
   */
  public static final int MAX_BYTES = 64 << 10;

  /** A pattern of many short conditions takes this many times its size on the heap. */
  private static final int HEAP_BYTES_PER_BYTE = 24;

  /**
   * Invariant: {@code sum} has the matching copies among the tuples whose age is below {@code
   * coveredBelow}.
   */
  static final class Counter {
    private final BiPredicate<ByteString, Json> matches;
    private final int bytes;
    long coveredBelow;
    final MultisetHash sum;

    private Counter(StoredCounter record) {
      var pattern = Pattern.newBuilder().addAllConditions(record.getConditionsList()).build();
      this.matches = Patterns.conditions(pattern);
      this.bytes = pattern.getSerializedSize();
      this.coveredBelow = record.getCoveredBelow();
      this.sum = new MultisetHash(record.getCount(), record.getHash());
    }
  }

  private final SequencedMap<List<Condition>, Counter> byConditions = new LinkedHashMap<>(2);

  private long heapBytes;

  Counters(List<StoredCounter> records) {
    records.stream()
        .filter(StoredCounter::hasHash)
        .forEach(record -> byConditions.put(record.getConditionsList(), new Counter(record)));
    heapBytes = HEAP_BYTES_PER_BYTE * bytes();
  }

  List<StoredCounter> records() {
    return byConditions.entrySet().stream()
        .map(
            entry ->
                StoredCounter.newBuilder()
                    .addAllConditions(entry.getKey())
                    .setCoveredBelow(entry.getValue().coveredBelow)
                    .setCount(entry.getValue().sum.copies())
                    .setHash(entry.getValue().sum.hash())
                    .build())
        .toList();
  }

  /** Null unless the pattern has a counter that is complete. */
  @Nullable MultisetHash of(Pattern pattern) {
    var counter = byConditions.get(pattern.getConditionsList());
    return counter != null && counter.coveredBelow == FieldIndex.ALL ? counter.sum : null;
  }

  void changed(StoredTuple stored, long change) {
    Json tuple = null;
    for (var counter : byConditions.values()) {
      if (stored.getAge() >= counter.coveredBelow) {
        continue;
      }
      if (counter.bytes > 0) { // The counter of all tuples need not parse them.
        tuple = tuple == null ? Json.parse(stored.getTuple()) : tuple;
        if (!counter.matches.test(stored.getTuple(), tuple)) {
          continue;
        }
      }
      counter.sum.add(stored.getTuple(), change);
    }
  }

  /** Returns the counter of these conditions, after creating an empty one if there is none. */
  Counter open(List<Condition> conditions) {
    var counter =
        byConditions.computeIfAbsent(
            conditions,
            _ -> new Counter(StoredCounter.newBuilder().addAllConditions(conditions).build()));
    while (byConditions.size() > MAX_COUNTERS || (byConditions.size() > 1 && bytes() > MAX_BYTES)) {
      byConditions.pollFirstEntry();
    }
    heapBytes = HEAP_BYTES_PER_BYTE * bytes();
    return counter;
  }

  /** Estimates the heap that the patterns take, which are kept both as they came and parsed. */
  long heapBytes() {
    return heapBytes;
  }

  private long bytes() {
    return byConditions.values().stream().mapToLong(counter -> counter.bytes).sum();
  }
}
