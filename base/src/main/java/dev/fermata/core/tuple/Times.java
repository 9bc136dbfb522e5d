package dev.fermata.core.tuple;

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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Orders times, which tuples hold as ISO 8601 strings that do not sort as the times do. */
public final class Times {
  private static final int NANOS_SCALE = 9;
  private static final Pattern FIXED_ZONE = Pattern.compile("(UTC|GMT|UT)?[+-]");

  private static final Pattern WITH_OFFSET =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]{5,18}(Z|[+-][\\d:]{5,8})(\\[[^\\]]{1,64}])?");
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

  /**
   * Gives a time with an offset the one spelling that sorts as times do, and leaves any other text
   * as it is. A date therefore comes before all times of its day in UTC.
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
      case NATURAL, UNTYPED, UNRECOGNIZED -> throw new IllegalArgumentException("an unknown order");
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
