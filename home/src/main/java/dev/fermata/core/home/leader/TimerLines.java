package dev.fermata.core.home.leader;

import dev.fermata.core.home.tables.SuspendedIndex.Due;
import dev.fermata.core.tuple.Namespace;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Timers by deadline, in a line for each namespace. The lines that have one due take turns.
 *
 * <p>Invariant: no line is empty.
 */
final class TimerLines {
  private static final Comparator<Due> BY_DEADLINE =
      Comparator.comparingLong(Due::time).thenComparing(Due::workflow);

  private final SequencedMap<Namespace, NavigableSet<Due>> lines = new LinkedHashMap<>();

  void add(Due due) {
    lines.computeIfAbsent(Namespace.of(due.workflow()), _ -> new TreeSet<>(BY_DEADLINE)).add(due);
  }

  void remove(Due due) {
    lines.computeIfPresent(
        Namespace.of(due.workflow()),
        (_, line) -> line.remove(due) && line.isEmpty() ? null : line);
  }

  /** The first timer of the next line that has one due by this time. That line then goes last. */
  @Nullable Due nextDueBy(long time, Predicate<Namespace> hasRoom) {
    for (var line : lines.entrySet()) {
      var first = line.getValue().first();
      if (first.time() <= time && hasRoom.test(line.getKey())) {
        lines.putLast(line.getKey(), line.getValue());
        return first;
      }
    }
    return null;
  }

  boolean hasOneDueBy(Namespace namespace, long time) {
    var line = lines.get(namespace);
    return line != null && line.first().time() <= time;
  }

  /** {@link Long#MAX_VALUE} if no line that has room has a timer. */
  long earliest(Predicate<Namespace> hasRoom) {
    long earliest = Long.MAX_VALUE;
    for (var line : lines.entrySet()) {
      if (hasRoom.test(line.getKey())) {
        earliest = Math.min(earliest, line.getValue().first().time());
      }
    }
    return earliest;
  }
}
