package dev.fermata.core.workflow.binding;

import dev.fermata.core.schema.Range.Order;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonWriter;
import dev.fermata.core.tuple.Times;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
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
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A JDK type whose values are one JSON string, number or boolean. */
final class Scalar implements JsonType {
  enum Kind {
    BOOLEAN,
    NUMBER,
    STRING
  }

  private static final Pattern UUID_SPELLING =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Map<Class<?>, Scalar> BY_CLASS = new HashMap<>();

  static {
    add(Kind.BOOLEAN, null, Scalar::truth, Boolean.class, boolean.class);

    numbers(json -> whole(json, Long.MAX_VALUE), Long.class, long.class);
    numbers(json -> (int) whole(json, Integer.MAX_VALUE), Integer.class, int.class);
    numbers(json -> (short) whole(json, Short.MAX_VALUE), Short.class, short.class);
    numbers(json -> (byte) whole(json, Byte.MAX_VALUE), Byte.class, byte.class);
    numbers(json -> finite(json, number(json).doubleValue()), Double.class, double.class);
    numbers(json -> (float) finite(json, number(json).floatValue()), Float.class, float.class);
    numbers(Scalar::number, BigDecimal.class);
    numbers(json -> number(json).toBigIntegerExact(), BigInteger.class);
    numbers(json -> Year.of((int) whole(json, Integer.MAX_VALUE)), Year.class);

    strings(Order.NATURAL, text -> text, String.class);
    strings(Order.NATURAL, Scalar::character, Character.class, char.class);
    strings(Order.NATURAL, Scalar::uuid, UUID.class);
    strings(Order.INSTANT, Instant::parse, Instant.class);
    strings(Order.INSTANT, OffsetDateTime::parse, OffsetDateTime.class);
    strings(Order.INSTANT, ZonedDateTime::parse, ZonedDateTime.class);
    strings(Order.DURATION, Duration::parse, Duration.class);
    strings(Order.DATE, LocalDate::parse, LocalDate.class);
    strings(Order.TIME, LocalTime::parse, LocalTime.class);
    strings(Order.DATE_TIME, LocalDateTime::parse, LocalDateTime.class);
    strings(Order.OFFSET_TIME, OffsetTime::parse, OffsetTime.class);
    strings(Order.YEAR_MONTH, YearMonth::parse, YearMonth.class);
    strings(Order.NATURAL, MonthDay::parse, MonthDay.class);
    strings(null, Period::parse, Period.class);
    strings(null, ZoneOffset::of, ZoneOffset.class);
    strings(null, ZoneId::of, ZoneId.class, ZoneId.of("UTC").getClass());
  }

  final Class<?> type;
  final Kind kind;

  /** How a range compares its values. Null if they have no order. */
  final @Nullable Order order;

  private final Function<Json, Object> reader;

  private Scalar(Class<?> type, Kind kind, @Nullable Order order, Function<Json, Object> reader) {
    this.type = type;
    this.kind = kind;
    this.order = order;
    this.reader = reader;
  }

  static @Nullable Scalar of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  /** Whether two different strings can be one value, as "PT60M" and "PT1H" are. */
  boolean hasSeveralSpellings() {
    return type == Instant.class
        || type == Duration.class
        || type == LocalTime.class
        || type == LocalDateTime.class;
  }

  Object read(Json json) {
    try {
      return reader.apply(json);
    } catch (ArithmeticException | DateTimeException e) {
      throw new TypeMismatch("is not a valid " + type.getSimpleName());
    }
  }

  void write(Object value, JsonWriter out) {
    switch (value) {
      case Boolean truth -> out.literal(truth ? Json.Literal.TRUE : Json.Literal.FALSE);
      case BigDecimal number -> out.numberWithScale(number);

      case BigInteger number -> out.number(new BigDecimal(number));
      case Double _, Float _ -> writeFloatingPoint((Number) value, out);
      case Number number -> out.number(number.longValue());
      case Year year -> out.number(year.getValue());
      case YearMonth month -> out.text(Times.text(month));
      default -> out.text(value.toString());
    }
  }

  private static void writeFloatingPoint(Number number, JsonWriter out) {
    if (!Double.isFinite(number.doubleValue())) {
      throw new IllegalArgumentException("JSON has no " + number + ".");
    }
    if (Double.compare(number.doubleValue(), -0.0) == 0) {
      out.negativeZero();
    } else {
      out.number(new BigDecimal(number.toString()));
    }
  }

  static String text(Json json) {
    if (json instanceof Json.Text(var text)) {
      return text;
    }
    throw new TypeMismatch("must be a string");
  }

  static BigDecimal number(Json json) {
    if (json instanceof Json.Decimal(var number)) {
      return number;
    }
    throw new TypeMismatch("must be a number");
  }

  private static boolean truth(Json json) {
    if (json == Json.Literal.TRUE || json == Json.Literal.FALSE) {
      return json == Json.Literal.TRUE;
    }
    throw new TypeMismatch("must be true or false");
  }

  private static char character(String text) {
    if (text.length() != 1) {
      throw new TypeMismatch("must be one character");
    }
    return text.charAt(0);
  }

  /** Accepts only the canonical spelling, since tuples with other spellings would not be equal. */
  private static UUID uuid(String text) {
    if (!UUID_SPELLING.matcher(text).matches()) {
      throw new TypeMismatch("must be a UUID in lower case");
    }
    return UUID.fromString(text);
  }

  private static double finite(Json json, double number) {
    if (Double.isInfinite(number)) {
      throw new TypeMismatch("is too large for a floating-point number");
    }
    return Json.Decimal.isNegativeZero(json) ? -0.0 : number;
  }

  private static long whole(Json json, long most) {
    try {
      long number = number(json).longValueExact();
      if (number >= -most - 1 && number <= most) {
        return number;
      }
    } catch (ArithmeticException _) {
      // It has a fraction, or is too large even for a long.
    }
    throw new TypeMismatch("must be a whole number from " + (-most - 1) + " to " + most);
  }

  private static void numbers(Function<Json, Object> reader, Class<?>... types) {
    add(Kind.NUMBER, Order.NATURAL, reader, types);
  }

  private static void strings(
      @Nullable Order order, Function<String, Object> parser, Class<?>... types) {
    add(Kind.STRING, order, json -> parser.apply(text(json)), types);
  }

  private static void add(
      Kind kind, @Nullable Order order, Function<Json, Object> reader, Class<?>... types) {
    for (var type : types) {
      BY_CLASS.put(type, new Scalar(type, kind, order, reader));
    }
  }
}
