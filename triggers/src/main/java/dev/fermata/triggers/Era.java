package dev.fermata.triggers;

import dev.fermata.core.tuple.Json;
import java.time.ZoneId;

/**
 * A timetable that a change or a pause has ended. Its times after {@code sinceMillis} and up to
 * {@code untilMillis} fell due, and are owed until they are started or skipped. {@link
 * HandledTimes} keeps its spans in the same form.
 */
record Era(String cron, String zone, long sinceMillis, long untilMillis) {
  static Era of(Json spec, long sinceMillis, long untilMillis) {
    var json = JsonObject.of(spec);
    var zone = json.has("zone") ? json.text("zone") : "UTC";
    return new Era(json.text("cron"), zone, sinceMillis, untilMillis);
  }

  static Era parse(Json stored) {
    var json = JsonObject.of(stored);
    return of(stored, json.number("since"), json.number("until"));
  }

  Json json() {
    return new JsonObject()
        .with("cron", cron)
        .with("zone", zone)
        .with("since", sinceMillis)
        .with("until", untilMillis)
        .json();
  }

  /** Its first time after the given one, or {@link Timetable#NEVER}. */
  long after(long millis) {
    long next = times().after(Math.max(millis, sinceMillis));
    return next <= untilMillis ? next : Timetable.NEVER;
  }

  /** Its last time, given one that is known. */
  long last(long knownMillis) {
    return times().lastBefore(untilMillis + 1, knownMillis);
  }

  private Timetable times() {
    return Timetable.parse(cron, ZoneId.of(zone));
  }
}
