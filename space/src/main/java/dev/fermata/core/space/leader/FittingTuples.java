package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Find;
import dev.fermata.core.tuple.Digests;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Remembers the ranges of ages in which counts have found no malformed tuple, so that the next
 * count by the same code opens only the others. Only a program's record can tell what fits it.
 *
 * <p>A range never goes out of date, since a new tuple is younger than all that there have been.
 */
final class FittingTuples {
  private static final int MAX_SEARCHES = 256;
  private static final int MAX_RANGES = 32;

  /** For each reader and pattern, the first age of each range and the age that follows it. */
  private final SequencedMap<ByteString, NavigableMap<Long, Long>> bySearch =
      new LinkedHashMap<>(16, 0.75f, true);

  /** Notes what a count reports of its last page, and returns the age at which its next begins. */
  long skip(Find find) {
    var search = Digests.sha256(find.getReader().concat(find.getPattern().toByteString()));
    var ranges = bySearch.computeIfAbsent(search, _ -> new TreeMap<>());
    if (bySearch.size() > MAX_SEARCHES) {
      bySearch.pollFirstEntry();
    }
    long age = FoundPage.ageOf(find.getAfter());
    if (find.hasFitsFrom() && FoundPage.ageOf(find.getFitsFrom()) < age) {
      add(ranges, FoundPage.ageOf(find.getFitsFrom()), age);
    }
    var range = ranges.floorEntry(age);
    return range == null ? age : Math.max(age, range.getValue());
  }

  private static void add(NavigableMap<Long, Long> ranges, long from, long to) {
    var before = ranges.floorEntry(from);
    long first = before != null && before.getValue() >= from ? before.getKey() : from;
    var joined = ranges.subMap(first, true, to, true);
    long end = joined.isEmpty() ? to : Math.max(to, joined.lastEntry().getValue());
    joined.clear();
    ranges.put(first, end);
    if (ranges.size() > MAX_RANGES) {
      ranges.pollLastEntry();
    }
  }
}
