package dev.fermata.core.space.channel;

import dev.fermata.core.schema.Pattern;
import java.util.LinkedHashMap;
import java.util.TreeMap;

/**
 * What searches for free tuples have learnt about one channel, so that the next need not pass over
 * the same reserved ones. It is a cache of bounded size, and no command reads it.
 *
 * <p>Invariant: if a tuple matches a pattern and has an age in one of its runs, all its copies are
 * reserved.
 */
final class ReservedRuns {
  private static final int MAX_PATTERNS = 64;
  private static final int MAX_RUNS = 256;
  private static final int BYTES_OF_A_RUN = 96;

  /** The runs of ages for one pattern. */
  static final class Ages {
    /** Each run's first age, and the first after it. No two overlap. */
    private final TreeMap<Long, Long> runs = new TreeMap<>();

    /** Returns the first age from this one on that is in no run. */
    long skip(long age) {
      var run = runs.floorEntry(age);
      return run == null ? age : Math.max(age, run.getValue());
    }

    void add(long from, long until) {
      var before = runs.floorEntry(from);
      long start = before != null && before.getValue() >= from ? before.getKey() : from;
      long end = skip(until);
      runs.subMap(start, end).clear();
      put(start, end);
    }

    private void remove(long age) {
      var run = runs.floorEntry(age);
      if (run != null && age < run.getValue()) {
        runs.remove(run.getKey());
        put(run.getKey(), age);
        put(age + 1, run.getValue());
      }
    }

    private void put(long from, long until) {
      if (from < until) {
        runs.put(from, until);
      }
      if (runs.size() > MAX_RUNS) {
        runs.pollLastEntry();
      }
    }
  }

  private final LinkedHashMap<Pattern, Ages> byPattern = new LinkedHashMap<>(2, 0.75f, true);

  Ages of(Pattern pattern) {
    var ages = byPattern.computeIfAbsent(pattern, _ -> new Ages());
    if (byPattern.size() > MAX_PATTERNS) {
      byPattern.pollFirstEntry();
    }
    return ages;
  }

  void freed(long age) {
    byPattern.values().forEach(ages -> ages.remove(age));
  }

  long heapBytes() {
    long bytes = 0;
    for (var entry : byPattern.entrySet()) {
      bytes += 2L * entry.getKey().getSerializedSize();
      bytes += BYTES_OF_A_RUN * (4L + entry.getValue().runs.size());
    }
    return bytes;
  }
}
