package dev.fermata.triggers;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;

/**
 * The times of a cron expression in a time zone.
 *
 * @param namesHours whether the hour field does not begin with a star. As in Vixie cron, such a
 *     time occurs once on the days when clocks change: at the change if they skip it, and the first
 *     time round if they repeat it. Other expressions follow the clocks
 */
record Timetable(List<Cron> alternatives, ZoneId zone, boolean namesHours) {
  static final long NEVER = Long.MAX_VALUE;

  static Timetable parse(String text, ZoneId zone) {
    var fields = text.strip().split("\\s+", -1);
    boolean namesHours =
        fields.length < 5
            ? !fields[0].equals("@hourly")
            : !fields[fields.length - 4].startsWith("*");
    try {
      return new Timetable(Cron.parse(text), zone, namesHours);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "'cron' must have five fields, or six with the seconds first. " + e.getMessage(), e);
    }
  }

  /** The first time after the given one, or {@link #NEVER}. */
  long after(long millis) {
    var rules = zone.getRules();
    long from = millis / 1_000;
    var offset = rules.getOffset(Instant.ofEpochSecond(from));
    var previous = rules.previousTransition(Instant.ofEpochSecond(from + 1));
    if (namesHours && previous != null && previous.isOverlap()) {
      from = Math.max(from, previous.getDateTimeBefore().toEpochSecond(offset) - 1);
    }
    var change = rules.nextTransition(Instant.ofEpochSecond(from));
    long next = secondAfter(from, offset);
    while (next != NEVER && change != null && next >= change.toEpochSecond()) {
      offset = change.getOffsetAfter();
      from = change.toEpochSecond() - 1;
      long shift = change.getDuration().toSeconds();
      if (namesHours && change.isGap() && next <= from + shift) {
        return change.toEpochSecond() * 1_000;
      }
      next = secondAfter(namesHours && change.isOverlap() ? from - shift : from, offset);
      change = rules.nextTransition(change.getInstant());
    }
    return next == NEVER ? NEVER : next * 1_000;
  }

  /** The last time before {@code nowMillis}, found by bisection from one that is known. */
  long lastBefore(long nowMillis, long knownMillis) {
    long last = knownMillis;
    long noneAfter = nowMillis;
    while (noneAfter - last > 1) {
      long middle = last + (noneAfter - last) / 2;
      long next = after(middle - 1);
      if (next < nowMillis) {
        last = next;
      } else {
        noneAfter = middle;
      }
    }
    return last;
  }

  private long secondAfter(long second, ZoneOffset offset) {
    var from = LocalDateTime.ofEpochSecond(second, 0, offset);
    return alternatives.stream()
        .map(cron -> cron.after(from))
        .filter(Objects::nonNull)
        .mapToLong(time -> time.toEpochSecond(offset))
        .min()
        .orElse(NEVER);
  }
}
