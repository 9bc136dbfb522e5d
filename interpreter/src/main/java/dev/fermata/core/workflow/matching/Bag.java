package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.Patterns.Subject;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of tuples, oldest first. A field is indexed when it is first matched on, which changes
 * the cost of a match but never its result, so indexes need not be saved.
 */
final class Bag {
  /** Up to this many tuples, a scan is cheaper than an index. */
  private static final int FEW = 4;

  private final Map<ByteString, Long> counts = new LinkedHashMap<>(2);
  private final SizeEstimate sizeEstimate;
  private final int channelBytes;
  private @Nullable Map<Subject, Map<ByteString, Set<ByteString>>> indexes;
  private long total;

  Bag(ChannelId channel, SizeEstimate sizeEstimate) {
    this.sizeEstimate = sizeEstimate;
    channelBytes = channel.getSerializedSize();
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  long count(ByteString tuple) {
    return counts.getOrDefault(tuple, 0L);
  }

  long count(Pattern pattern) {
    long count = countWithoutExceptions(pattern);
    for (var row : pattern.getExceptList()) {
      count -= count(row.getTuple());
    }
    return count;
  }

  private long countWithoutExceptions(Pattern pattern) {
    if (Patterns.isWildcard(pattern)) {
      return total;
    }
    return Patterns.isExact(pattern)
        ? count(pattern.getExact())
        : gather(pattern, Long.MAX_VALUE).total();
  }

  void add(ByteString tuple, long change) {
    long before = count(tuple);
    long after = before + change;
    if (after != 0) {
      Limits.copies(after);
    }
    total = Math.addExact(total, change);
    if (after == 0 && counts.remove(tuple) != null) {
      sizeEstimate.remove(channelBytes + tuple.size());
      reindex(tuple, false);
    } else if (after != 0 && counts.put(tuple, after) == null) {
      sizeEstimate.add(channelBytes + tuple.size());
      reindex(tuple, true);
    }
  }

  /**
   * The oldest tuples that match, as many as it takes for their counts to add up to {@code enough}.
   */
  Candidates gather(Pattern pattern, long enough) {
    var found = new Candidates();
    var narrowed = narrowed(pattern);
    boolean allMatch =
        narrowed != null && (narrowed.isEmpty() || pattern.getConditionsCount() <= 1);
    Predicate<ByteString> matches = allMatch ? _ -> true : Patterns.matcher(pattern);
    for (var tuple : narrowed == null ? counts.keySet() : narrowed) {
      if (found.total() >= enough) {
        break;
      }
      if (matches.test(tuple)) {
        found.add(tuple, count(tuple));
      }
    }
    return found;
  }

  /** The oldest tuples, with their counts. */
  SequencedMap<ByteString, Long> first(int most) {
    var first = new LinkedHashMap<ByteString, Long>();
    counts.entrySet().stream().limit(most).forEach(it -> first.put(it.getKey(), it.getValue()));
    return first;
  }

  void forEach(ObjLongConsumer<ByteString> action) {
    counts.forEach(action::accept);
  }

  /** Returns the fewest tuples that meet one of the conditions, or null if a scan is cheaper. */
  private @Nullable Collection<ByteString> narrowed(Pattern pattern) {
    if (Patterns.isExact(pattern)) {
      return List.of(pattern.getExact());
    }
    Collection<ByteString> narrowest = null;
    for (var condition : pattern.getConditionsList()) {
      boolean pays =
          narrowest == null ? counts.size() > FEW || indexes != null : narrowest.size() > FEW;
      if (condition.hasEqual() && pays) {
        var equal = index(Subject.of(condition)).getOrDefault(condition.getEqual(), Set.of());
        narrowest = narrowest == null || equal.size() < narrowest.size() ? equal : narrowest;
      }
    }
    return narrowest;
  }

  private Map<ByteString, Set<ByteString>> index(Subject subject) {
    if (indexes == null) {
      indexes = new HashMap<>();
    }
    return indexes.computeIfAbsent(
        subject,
        _ -> {
          var index = new HashMap<ByteString, Set<ByteString>>();
          counts.keySet().forEach(tuple -> enter(index, subject, tuple, true));
          return index;
        });
  }

  private void reindex(ByteString tuple, boolean present) {
    if (indexes != null) {
      indexes.forEach((subject, index) -> enter(index, subject, tuple, present));
    }
  }

  /** Adds a tuple to one field's index, or removes it if {@code present} is false. */
  private static void enter(
      Map<ByteString, Set<ByteString>> index, Subject subject, ByteString tuple, boolean present) {
    var value = subject.in(Json.parse(tuple));
    if (value == null) {
      return;
    }
    var equal = index.computeIfAbsent(value, _ -> new LinkedHashSet<>(2));
    if (present) {
      equal.add(tuple);
    } else if (equal.remove(tuple) && equal.isEmpty()) {
      index.remove(value);
    }
  }
}
