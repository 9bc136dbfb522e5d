package dev.fermata.triggers;

import dev.fermata.core.tuple.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The times of a schedule that were started or skipped, as spans of its timetables. A schedule goes
 * back with a clock that is set back. It then passes over these times, whose outcomes may have been
 * purged.
 *
 * <p>Invariant: a time that was added stays in a span.
 */
final class HandledTimes {
  /** Beyond this two spans are joined, as if the times between them had run. */
  private static final int MAX_SPANS = 32;

  /** In the order of their beginnings. Those of different timetables may overlap. */
  private final List<Era> spans = new ArrayList<>();

  void read(List<Json> items) {
    items.forEach(item -> spans.add(Era.parse(item)));
  }

  boolean isEmpty() {
    return spans.isEmpty();
  }

  boolean contains(long millis) {
    return spans.stream().anyMatch(it -> has(it, millis));
  }

  /** The end of the first span that contains this time. */
  long endOfSpanWith(long millis) {
    var span = spans.stream().filter(it -> has(it, millis)).findFirst().orElseThrow();
    return span.untilMillis();
  }

  /** Adds a time that the schedule with this spec and these times has handled. */
  void add(long millis, Json spec, Timetable times) {
    boolean isOwedByAnother = times.after(millis - 1) != millis;
    var added =
        isOwedByAnother ? everySecond(millis - 1, millis) : Era.of(spec, millis - 1, millis);
    for (int i = 0; i < spans.size() && !isOwedByAnother; i++) {
      var span = spans.get(i);
      if (haveOneTimetable(span, added) && times.after(span.untilMillis()) == millis) {
        spans.set(i, joined(span, added));
        return;
      }
    }
    spans.add(added);
    spans.sort(Comparator.comparingLong(Era::sinceMillis));
    if (spans.size() > MAX_SPANS) {
      joinTheNearest(millis);
    }
  }

  Json json() {
    return new Json.Items(spans.stream().map(Era::json).toList());
  }

  /** Joins the neighbours that give up the least time, and if it can, not around the present. */
  private void joinTheNearest(long nowMillis) {
    var harm =
        Comparator.comparing((Integer i) -> covers(joinedWithNext(i), nowMillis))
            .thenComparingLong(this::millisGivenUp);
    int first = IntStream.range(0, spans.size() - 1).boxed().min(harm).orElseThrow();
    spans.set(first, joinedWithNext(first));
    spans.remove(first + 1);
  }

  private long millisGivenUp(int first) {
    var joined = joinedWithNext(first);
    return haveOneTimetable(spans.get(first), spans.get(first + 1))
        ? spans.get(first + 1).sinceMillis() - spans.get(first).untilMillis()
        : joined.untilMillis() - joined.sinceMillis();
  }

  private Era joinedWithNext(int first) {
    return joined(spans.get(first), spans.get(first + 1));
  }

  private static Era joined(Era first, Era second) {
    long until = Math.max(first.untilMillis(), second.untilMillis());
    return haveOneTimetable(first, second)
        ? new Era(first.cron(), first.zone(), first.sinceMillis(), until)
        : everySecond(first.sinceMillis(), until);
  }

  private static Era everySecond(long sinceMillis, long untilMillis) {
    return new Era("* * * * * *", "UTC", sinceMillis, untilMillis);
  }

  private static boolean haveOneTimetable(Era one, Era other) {
    return one.cron().equals(other.cron()) && one.zone().equals(other.zone());
  }

  private static boolean has(Era span, long millis) {
    return covers(span, millis) && span.after(millis - 1) == millis;
  }

  private static boolean covers(Era span, long millis) {
    return span.sinceMillis() < millis && millis <= span.untilMillis();
  }
}
