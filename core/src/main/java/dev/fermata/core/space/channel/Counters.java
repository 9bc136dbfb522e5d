package dev.fermata.core.space.channel;

import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredCounter;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Predicate;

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
   * Invariant: {@code count} is the number of matching copies among the tuples whose age is below
   * {@code coveredBelow}.
   */
  static final class Counter {
    private final Predicate<Json> matches;
    private final int bytes;
    long coveredBelow;
    long count;

    private Counter(StoredCounter record) {
      var pattern = Pattern.newBuilder().addAllConditions(record.getConditionsList()).build();
      this.matches = Patterns.conditions(pattern);
      this.bytes = pattern.getSerializedSize();
      this.coveredBelow = record.getCoveredBelow();
      this.count = record.getCount();
    }
  }

  private final SequencedMap<List<Condition>, Counter> byConditions = new LinkedHashMap<>(2);

  Counters(List<StoredCounter> records) {
    records.forEach(record -> byConditions.put(record.getConditionsList(), new Counter(record)));
  }

  List<StoredCounter> records() {
    return byConditions.entrySet().stream()
        .map(
            entry ->
                StoredCounter.newBuilder()
                    .addAllConditions(entry.getKey())
                    .setCoveredBelow(entry.getValue().coveredBelow)
                    .setCount(entry.getValue().count)
                    .build())
        .toList();
  }

  /** Empty unless the pattern has a counter that is complete. */
  OptionalLong count(Pattern pattern) {
    var counter = byConditions.isEmpty() ? null : byConditions.get(pattern.getConditionsList());
    return counter != null && counter.coveredBelow == FieldIndex.ALL
        ? OptionalLong.of(counter.count)
        : OptionalLong.empty();
  }

  void changed(StoredTuple stored, long change) {
    if (byConditions.isEmpty()) {
      return;
    }
    var tuple = Json.parse(stored.getTuple());
    for (var counter : byConditions.values()) {
      if (stored.getAge() < counter.coveredBelow && counter.matches.test(tuple)) {
        counter.count += change;
      }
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
    return counter;
  }

  /** Estimates the heap that the patterns take, which are kept both as they came and parsed. */
  long heapBytes() {
    return byConditions.isEmpty() ? 0 : HEAP_BYTES_PER_BYTE * bytes();
  }

  private long bytes() {
    return byConditions.values().stream().mapToLong(counter -> counter.bytes).sum();
  }
}
