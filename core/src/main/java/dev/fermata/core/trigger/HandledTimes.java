package dev.fermata.core.trigger;

import dev.fermata.core.tuple.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * The times of a schedule that were started or skipped, as a few spans. A schedule goes back with a
 * clock that is set back. It then passes over these times, whose outcomes may have been purged.
 *
 * <p>Invariant: a time that was added stays in a span.
 */
final class HandledTimes {
  /** Beyond this the two earliest spans are joined, as if the times between them had run. */
  private static final int MAX_SPANS = 8;

  private record Span(long firstMillis, long lastMillis) {}

  /** In order of time. No two overlap. */
  private final List<Span> spans = new ArrayList<>();

  void read(List<Json> items) {
    for (var item : items) {
      var span = JsonObject.of(item);
      spans.add(new Span(span.number("first"), span.number("last")));
    }
  }

  boolean isEmpty() {
    return spans.isEmpty();
  }

  boolean contains(long millis) {
    return spans.stream().anyMatch(it -> it.firstMillis <= millis && millis <= it.lastMillis);
  }

  /** Extends the span before this time, if the timetable has no time between the two. */
  void add(long millis, Timetable times) {
    if (contains(millis)) {
      return;
    }
    int before = (int) spans.stream().filter(it -> it.lastMillis < millis).count() - 1;
    if (before >= 0 && times.after(spans.get(before).lastMillis) >= millis) {
      spans.set(before, new Span(spans.get(before).firstMillis, millis));
    } else {
      spans.add(before + 1, new Span(millis, millis));
    }
    if (spans.size() > MAX_SPANS) {
      var earliest = spans.removeFirst();
      spans.set(0, new Span(earliest.firstMillis, spans.getFirst().lastMillis));
    }
  }

  Json json() {
    return new Json.Items(
        spans.stream()
            .map(it -> new JsonObject().with("first", it.firstMillis).with("last", it.lastMillis))
            .map(JsonObject::json)
            .toList());
  }
}
