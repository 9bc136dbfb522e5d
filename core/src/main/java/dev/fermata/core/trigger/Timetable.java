package dev.fermata.core.trigger;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The times of a cron expression in a time zone. The library is asked only at fixed offsets, since
 * it drops a time that the clocks skip.
 *
 * @param namesHours whether the hour field does not begin with a star. As in Vixie cron, such a
 *     time occurs once on the days when clocks change: at the change if they skip it, and the first
 *     time round if they repeat it. Other expressions follow the clocks
 */
record Timetable(ExecutionTime cron, ZoneId zone, boolean namesHours) {
  static final long NEVER = Long.MAX_VALUE;

  static Timetable parse(String text, ZoneId zone) {
    var fields = text.strip().split("\\s+", -1);
    // Both forms are standard: five fields as in crontab, or seconds first as in Spring.
    var dialect = fields.length == 5 ? CronType.UNIX : CronType.SPRING53;
    boolean namesHours =
        fields.length < 5
            ? !fields[0].equals("@hourly")
            : !fields[fields.length - 4].startsWith("*");
    try {
      var parser = new CronParser(CronDefinitionBuilder.instanceDefinitionFor(dialect));
      return new Timetable(ExecutionTime.forCron(parser.parse(text).validate()), zone, namesHours);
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
    return cron.nextExecution(Instant.ofEpochSecond(second).atZone(offset))
        .map(time -> time.toEpochSecond())
        .orElse(NEVER);
  }
}
