package dev.fermata.values;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** The JDK's types whose values are one JSON string, number or boolean. */
public final class ScalarTypes {
  /** The types of {@code java.time} that are strings, and how each is read. */
  public static final Map<Class<?>, Function<String, Object>> TIMES = times();

  private static final Set<Class<?>> OTHER_TEXTS =
      Set.of(String.class, Character.class, UUID.class);

  private static final Set<Class<?>> LITERALS =
      Set.of(
          Boolean.class,
          Long.class,
          Integer.class,
          Short.class,
          Byte.class,
          Double.class,
          Float.class,
          BigDecimal.class,
          BigInteger.class,
          Year.class);

  private ScalarTypes() {}

  static boolean isText(Class<?> type) {
    return TIMES.containsKey(type) || OTHER_TEXTS.contains(type);
  }

  /** Whether its values are numbers or booleans. */
  static boolean isLiteral(Class<?> type) {
    return LITERALS.contains(type);
  }

  /** A value's {@code toString}, except where that could not be parsed again. */
  public static String text(Object value) {
    return value instanceof YearMonth month && month.getYear() > 9_999
        ? "+" + month
        : value.toString();
  }

  private static Map<Class<?>, Function<String, Object>> times() {
    var parsers = new HashMap<Class<?>, Function<String, Object>>();
    parsers.put(Instant.class, Instant::parse);
    parsers.put(OffsetDateTime.class, OffsetDateTime::parse);
    parsers.put(ZonedDateTime.class, ZonedDateTime::parse);
    parsers.put(Duration.class, Duration::parse);
    parsers.put(LocalDate.class, LocalDate::parse);
    parsers.put(LocalTime.class, LocalTime::parse);
    parsers.put(LocalDateTime.class, LocalDateTime::parse);
    parsers.put(OffsetTime.class, OffsetTime::parse);
    parsers.put(YearMonth.class, YearMonth::parse);
    parsers.put(MonthDay.class, MonthDay::parse);
    parsers.put(Period.class, Period::parse);
    parsers.put(ZoneOffset.class, ZoneOffset::of);
    parsers.put(ZoneId.class, ZoneId::of);
    parsers.put(ZoneId.of("UTC").getClass(), ZoneId::of);
    return Map.copyOf(parsers);
  }
}
