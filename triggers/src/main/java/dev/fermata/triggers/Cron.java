package dev.fermata.triggers;

import static com.cronutils.model.field.CronFieldName.DAY_OF_MONTH;
import static com.cronutils.model.field.CronFieldName.DAY_OF_WEEK;
import static com.cronutils.model.field.CronFieldName.HOUR;
import static com.cronutils.model.field.CronFieldName.MINUTE;
import static com.cronutils.model.field.CronFieldName.MONTH;
import static com.cronutils.model.field.CronFieldName.SECOND;
import static java.util.Objects.requireNonNull;

import com.cronutils.model.CompositeCron;
import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.field.CronField;
import com.cronutils.model.field.CronFieldName;
import com.cronutils.model.field.expression.And;
import com.cronutils.model.field.expression.Between;
import com.cronutils.model.field.expression.Every;
import com.cronutils.model.field.expression.FieldExpression;
import com.cronutils.model.field.expression.On;
import com.cronutils.model.field.value.IntegerFieldValue;
import com.cronutils.parser.CronParser;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The dates and times of day that a cron expression names. The library only parses it: its own
 * search leaves out some days, and throws in a month that lacks the day of a {@code W}.
 */
record Cron(BitSet seconds, BitSet minutes, BitSet hours, Predicate<LocalDate> dates) {
  /** The longest wait for a date that exists at all, such as a Monday on 29 February. */
  private static final int MAX_YEARS_APART = 40;

  private static final int DAYS_IN_WEEK = 7;

  /**
   * Reads five fields as in crontab, or six with the seconds first as in Spring. The library also
   * accepts alternatives that are joined by bars, and each of those gives one result.
   */
  static List<Cron> parse(String text) {
    boolean isCrontab = text.strip().split("\\s+", -1).length == 5;
    var dialect = isCrontab ? CronType.UNIX : CronType.SPRING53;
    // The library reads SUN as 7, from which no range of crontab's can begin.
    var numbered = isCrontab ? text.replaceAll("(?i)(?<!-)\\bSUN\\b", "0") : text;
    var parsed =
        new CronParser(CronDefinitionBuilder.instanceDefinitionFor(dialect))
            .parse(numbered)
            .validate();
    var alternatives = parsed instanceof CompositeCron joined ? joined.getCrons() : List.of(parsed);
    return alternatives.stream().map(it -> of(it.retrieveFieldsAsMap(), isCrontab)).toList();
  }

  private static Cron of(Map<CronFieldName, CronField> fields, boolean isCrontab) {
    Function<CronFieldName, FieldExpression> field =
        name -> requireNonNull(fields.get(name)).getExpression();
    var months = numbers(field.apply(MONTH), 1, 12);
    var days = daysOfMonth(field.apply(DAY_OF_MONTH));
    var weekdays = weekdays(field.apply(DAY_OF_WEEK), isCrontab);
    boolean either =
        isCrontab && isNamed(field.apply(DAY_OF_MONTH)) && isNamed(field.apply(DAY_OF_WEEK));
    Predicate<LocalDate> inMonth = date -> months.get(date.getMonthValue());
    return new Cron(
        isCrontab ? range(0, 0, 1) : numbers(field.apply(SECOND), 0, 59),
        numbers(field.apply(MINUTE), 0, 59),
        numbers(field.apply(HOUR), 0, 23),
        inMonth.and(either ? days.or(weekdays) : days.and(weekdays)));
  }

  /** The first time after the given one, or null if there is none. */
  @Nullable LocalDateTime after(LocalDateTime time) {
    var first = time.plusSeconds(1);
    var end = first.toLocalDate().plusYears(MAX_YEARS_APART + 1);
    var earliest = first.toLocalTime();
    for (var date = first.toLocalDate(); date.isBefore(end); date = date.plusDays(1)) {
      var found = dates.test(date) ? timeFrom(earliest) : null;
      if (found != null) {
        return date.atTime(found);
      }
      earliest = LocalTime.MIDNIGHT;
    }
    return null;
  }

  private @Nullable LocalTime timeFrom(LocalTime from) {
    for (int hour = hours.nextSetBit(from.getHour());
        hour >= 0;
        hour = hours.nextSetBit(hour + 1)) {
      boolean sameHour = hour == from.getHour();
      int minute = minutes.nextSetBit(sameHour ? from.getMinute() : 0);
      for (; minute >= 0; minute = minutes.nextSetBit(minute + 1)) {
        int second =
            seconds.nextSetBit(sameHour && minute == from.getMinute() ? from.getSecond() : 0);
        if (second >= 0) {
          return LocalTime.of(hour, minute, second);
        }
      }
    }
    return null;
  }

  /** To crontab a field that begins with a star names no day, even if it has a step. */
  private static boolean isNamed(FieldExpression field) {
    return !field.asString().startsWith("*");
  }

  private static Predicate<LocalDate> daysOfMonth(FieldExpression field) {
    return parts(field).stream().map(Cron::dayOfMonth).reduce(Predicate::or).orElseThrow();
  }

  private static Predicate<LocalDate> dayOfMonth(FieldExpression part) {
    if (part instanceof On on) {
      int day = on.getTime().getValue();
      int beforeLast = Math.max(0, on.getNth().getValue());
      return switch (on.getSpecialChar().getValue()) {
        case L -> date -> date.getDayOfMonth() == date.lengthOfMonth() - beforeLast;
        case LW -> date -> isNearestWeekday(date, date.lengthOfMonth());
        case W -> date -> isNearestWeekday(date, day);
        default -> date -> date.getDayOfMonth() == day;
      };
    }
    var days = numbers(part, 1, 31);
    return date -> days.get(date.getDayOfMonth());
  }

  /** Whether the date is the Monday to Friday of its month that is nearest to that day. */
  private static boolean isNearestWeekday(LocalDate date, int day) {
    if (day < 1 || day > date.lengthOfMonth()) {
      return false;
    }
    int shift =
        switch (date.withDayOfMonth(day).getDayOfWeek()) {
          case SATURDAY -> day == 1 ? 2 : -1;
          case SUNDAY -> day == date.lengthOfMonth() ? -2 : 1;
          default -> 0;
        };
    return date.getDayOfMonth() == day + shift;
  }

  private static Predicate<LocalDate> weekdays(FieldExpression field, boolean isCrontab) {
    return parts(field).stream()
        .map(part -> weekday(part, isCrontab))
        .reduce(Predicate::or)
        .orElseThrow();
  }

  /** Sunday is both 0 and 7. A step over a star begins on Sunday in crontab, and else on Monday. */
  private static Predicate<LocalDate> weekday(FieldExpression part, boolean isCrontab) {
    var days = numbers(part, isCrontab ? 0 : 1, DAYS_IN_WEEK);
    Predicate<LocalDate> named =
        date ->
            days.get(date.getDayOfWeek().getValue())
                || (days.get(0) && date.getDayOfWeek() == DayOfWeek.SUNDAY);
    if (!(part instanceof On on)) {
      return named;
    }
    if (on.getTime().getValue() < 0) {
      return date -> date.getDayOfWeek() == DayOfWeek.SUNDAY; // A bare L is the week's last day.
    }
    return switch (on.getSpecialChar().getValue()) {
      case L -> named.and(date -> date.getDayOfMonth() + 7 > date.lengthOfMonth());
      case HASH -> named.and(date -> (date.getDayOfMonth() + 6) / 7 == on.getNth().getValue());
      default -> named;
    };
  }

  private static List<FieldExpression> parts(FieldExpression field) {
    return field instanceof And list ? list.getExpressions() : List.of(field);
  }

  private static BitSet numbers(FieldExpression field, int min, int max) {
    var numbers = new BitSet();
    for (var part : parts(field)) {
      int step = part instanceof Every every ? every.getPeriod().getValue() : 1;
      numbers.or(
          switch (part instanceof Every every ? every.getExpression() : part) {
            case On on -> {
              int first = on.getTime().getValue();
              yield range(first, part instanceof Every ? max : first, step);
            }
            case Between span -> span(span, min, max, step);
            default -> range(min, max, step);
          });
    }
    return numbers;
  }

  /** A span whose end lies below its start goes round, as from Friday to Monday. */
  private static BitSet span(Between span, int min, int max, int step) {
    int first = span.getFrom() instanceof IntegerFieldValue it ? it.getValue() : max;
    int last = span.getTo() instanceof IntegerFieldValue it ? it.getValue() : max;
    int length = max == DAYS_IN_WEEK ? DAYS_IN_WEEK : max - min + 1; // Sunday has two numbers.
    var numbers = new BitSet();
    for (int i = first; i <= (last < first ? last + length : last); i += step) {
      numbers.set(i > max ? i - length : i);
    }
    return numbers;
  }

  private static BitSet range(int first, int last, int step) {
    var numbers = new BitSet();
    for (int i = Math.max(0, first); i <= last; i += step) {
      numbers.set(i);
    }
    return numbers;
  }
}
