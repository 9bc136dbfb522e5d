package dev.fermata.core.tuple;

import static java.util.Objects.requireNonNullElse;

import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.Range.Order;
import dev.fermata.values.ScalarTypes;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Orders times, which tuples hold as ISO 8601 strings that do not sort as the times do. */
public final class Times {
  private static final int NANOS_SCALE = 9;
  private static final Pattern FIXED_ZONE = Pattern.compile("(UTC|GMT|UT)?[+-]");

  private static final Pattern WITH_OFFSET =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]{5,18}(Z|[+-][\\d:]{5,8})(\\[[^\\]]{1,64}])?");
  private static final Pattern IN_UTC =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT([01]\\d|2[0-3])(:[0-5]\\d){2}(\\.\\d{1,9})?Z");
  private static final Pattern DATE_OR_TIME =
      Pattern.compile(
          "(?<date>([+-]\\d{0,6})?\\d{4}-\\d\\d-\\d\\d)"
              + "(T(?<hour>\\d\\d)(?<rest>:[\\d:.]{2,15})?"
              + "((?<offset>Z|[+-][\\d:]{5,8})(\\[[^\\]]{1,64}])?)?)?");
  private static final String MIDNIGHT = "T00:00:00.000000000Z";
  private static final Instant FIRST_PLAIN = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant LAST_PLAIN = Instant.parse("9999-12-31T23:59:59.999999999Z");
  private static final DateTimeFormatter SORTABLE =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSS'Z'", Locale.ROOT);
  private static final int TO_SECONDS = "2027-01-05T12:00:00".length();
  private static final int TO_NANOS = "2027-01-05T12:00:00.000000000".length();
  private static final int LAST_PLAIN_YEAR = 9_999;

  private Times() {}

  /**
   * What a value is compared as in this order: itself, or for a time a number. Null if it is not
   * such a time. No time-zone rules are used, so all nodes agree.
   */
  public static @Nullable Json sortKey(Json value, Order order) {
    if (order == Order.NATURAL) {
      return value;
    } else if (order == Order.UNTYPED_IN_UTC) {
      return value instanceof Json.Text(var text) ? new Json.Text(sortable(text)) : value;
    } else if (order == Order.UNTYPED) {
      return value instanceof Json.Text(var text) ? new Json.Text(inUtc(text)) : value;
    }
    try {
      return value instanceof Json.Text(var text) ? new Json.Decimal(number(text, order)) : null;
    } catch (DateTimeException | ArithmeticException _) {
      return null;
    }
  }

  /**
   * One spelling for all those that are read as the same value of this kind. Any other text stays
   * as it is. No time-zone rules are used here either.
   */
  static String normal(String text, Outline.Kind kind) {
    try {
      return switch (kind) {
        case INSTANT -> Instant.parse(text).toString();
        case DURATION -> Duration.parse(text).toString();
        case PERIOD -> Period.parse(text).toString();
        case TIME -> LocalTime.parse(text).toString();
        case DATE_TIME -> LocalDateTime.parse(text).toString();
        case OFFSET_TIME -> OffsetTime.parse(text).toString();
        case OFFSET_DATE_TIME -> OffsetDateTime.parse(text).toString();
        case ZONED_DATE_TIME -> zoned(text);
        case ZONE -> zone(text);
        case DATE -> LocalDate.parse(text).toString();
        case YEAR_MONTH -> ScalarTypes.text(YearMonth.parse(text));
        default -> text;
      };
    } catch (DateTimeException | ArithmeticException _) {
      return text;
    }
  }

  /** The kind of time that a text is written as, or null unless it is a date with a time of day. */
  static Outline.@Nullable Kind kindOf(String text) {
    var parts = DATE_OR_TIME.matcher(text);
    if (!parts.matches() || parts.group("rest") == null || instantOf(parts) == null) {
      return null;
    } else if (parts.group("offset") == null) {
      return Outline.Kind.DATE_TIME;
    }
    boolean hasSeconds = parts.group("rest").lastIndexOf(':') > 0;
    return hasSeconds && !text.endsWith("]") ? Outline.Kind.INSTANT : Outline.Kind.ZONED_DATE_TIME;
  }

  /**
   * Gives a date or a time the one spelling that sorts as its instant does, and leaves any other
   * text as it is. Midnight is spelled as its date, so a date keeps its place among other texts.
   * Years with a sign go under a day before the year 0, or after the year 9999.
   */
  private static String sortable(String text) {
    if (IN_UTC.matcher(text).matches()) {
      return withoutMidnight(inUtc(text)); // The usual form needs no parsing.
    }
    var parts = DATE_OR_TIME.matcher(text);
    var time = parts.matches() ? instantOf(parts) : null;
    if (time == null) {
      return text;
    } else if (time.isBefore(FIRST_PLAIN) || time.isAfter(LAST_PLAIN)) {
      return String.format(
          Locale.ROOT,
          "%sT%017d.%09d",
          time.isBefore(FIRST_PLAIN) ? "0000-00-00" : "9999-12-32",
          time.getEpochSecond() - Instant.MIN.getEpochSecond(),
          time.getNano());
    }
    return withoutMidnight(SORTABLE.format(time.atOffset(ZoneOffset.UTC)));
  }

  private static String withoutMidnight(String time) {
    return time.endsWith(MIDNIGHT) ? time.substring(0, time.length() - MIDNIGHT.length()) : time;
  }

  /** What the text leaves out is zero, or UTC. Returns null if there is no such day or time. */
  private static @Nullable Instant instantOf(Matcher parts) {
    try {
      return instant(
          parts.group("date")
              + "T"
              + requireNonNullElse(parts.group("hour"), "00")
              + requireNonNullElse(parts.group("rest"), ":00:00")
              + requireNonNullElse(parts.group("offset"), "Z"));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /**
   * Writes a time with an offset in UTC with nine decimals, if its year has four digits, and leaves
   * any other text as it is. Indexes of format 11 hold this, so it must never change.
   */
  private static String inUtc(String text) {
    if (!WITH_OFFSET.matcher(text).matches()) {
      return text;
    } else if (text.endsWith("Z") && text.length() > TO_SECONDS && text.length() <= TO_NANOS + 1) {
      var digits = text.substring(0, text.length() - 1);
      return digits + ".000000000Z".substring(digits.length() - TO_SECONDS);
    }
    try {
      var time = instant(text).atOffset(ZoneOffset.UTC);
      return time.getYear() < 0 || time.getYear() > LAST_PLAIN_YEAR ? text : SORTABLE.format(time);
    } catch (DateTimeException _) {
      return text;
    }
  }

  /** A zoned time is its instant and its zone, whatever offset it was written with. */
  private static String zoned(String text) {
    int bracket = text.endsWith("]") ? text.indexOf('[') : -1;
    var time = OffsetDateTime.parse(bracket < 0 ? text : text.substring(0, bracket));
    var zone =
        bracket < 0
            ? time.getOffset().getId()
            : zone(text.substring(bracket + 1, text.length() - 1));
    return time.toInstant() + "[" + zone + "]";
  }

  private static String zone(String id) {
    return FIXED_ZONE.matcher(id).lookingAt() ? ZoneId.of(id).getId() : id;
  }

  private static BigDecimal number(String text, Order order) {
    return switch (order) {
      case INSTANT -> seconds(instant(text));
      case DATE_TIME -> seconds(LocalDateTime.parse(text).toInstant(ZoneOffset.UTC));
      case DURATION -> {
        var duration = Duration.parse(text);
        yield seconds(duration.toSeconds(), duration.toNanosPart());
      }
      case DATE -> BigDecimal.valueOf(LocalDate.parse(text).toEpochDay());
      case TIME -> seconds(0, LocalTime.parse(text).toNanoOfDay());
      case OFFSET_TIME -> {
        var time = OffsetTime.parse(text);
        yield seconds(-time.getOffset().getTotalSeconds(), time.toLocalTime().toNanoOfDay());
      }
      case YEAR_MONTH ->
          BigDecimal.valueOf(YearMonth.parse(text).getLong(ChronoField.PROLEPTIC_MONTH));
      case NATURAL, UNTYPED, UNTYPED_IN_UTC, UNRECOGNIZED ->
          throw new IllegalArgumentException("an unknown order");
    };
  }

  private static Instant instant(String text) {
    int zone = text.indexOf('[');
    var withOffset = zone < 0 ? text : text.substring(0, zone);
    try {
      return Instant.parse(withOffset);
    } catch (DateTimeException _) {
      return OffsetDateTime.parse(withOffset).toInstant(); // This form may omit the seconds.
    }
  }

  private static BigDecimal seconds(Instant instant) {
    return seconds(instant.getEpochSecond(), instant.getNano());
  }

  private static BigDecimal seconds(long seconds, long nanos) {
    return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, NANOS_SCALE));
  }
}
