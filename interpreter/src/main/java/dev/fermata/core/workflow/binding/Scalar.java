package dev.fermata.core.workflow.binding;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.Range.Order;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.values.ScalarTypes;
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

  private interface Reader {
    Object read(JsonText json, int at);
  }

  private static final Pattern UUID_SPELLING =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Map<Class<?>, Scalar> BY_CLASS = new HashMap<>();

  static {
    add(Kind.BOOLEAN, null, Scalar::truth, null, Boolean.class, boolean.class);

    numbers((json, at) -> whole(json, at, Long.MAX_VALUE), Long.class, long.class);
    numbers((json, at) -> (int) whole(json, at, Integer.MAX_VALUE), Integer.class, int.class);
    numbers((json, at) -> (short) whole(json, at, Short.MAX_VALUE), Short.class, short.class);
    numbers((json, at) -> (byte) whole(json, at, Byte.MAX_VALUE), Byte.class, byte.class);
    numbers(
        (json, at) -> finite(json, at, number(json, at).doubleValue()), Double.class, double.class);
    numbers(
        (json, at) -> (float) finite(json, at, number(json, at).floatValue()),
        Float.class,
        float.class);
    numbers(Scalar::number, BigDecimal.class);
    numbers((json, at) -> number(json, at).toBigIntegerExact(), BigInteger.class);
    numbers((json, at) -> Year.of((int) whole(json, at, Integer.MAX_VALUE)), Year.class);

    strings(Order.NATURAL, text -> text, String.class);
    strings(Order.NATURAL, Scalar::character, Character.class, char.class);
    strings(Order.NATURAL, Scalar::uuid, UUID.class);
    times(Order.INSTANT, Instant.class);
    times(Order.INSTANT, OffsetDateTime.class);
    times(Order.INSTANT, ZonedDateTime.class);
    times(Order.DURATION, Duration.class);
    times(Order.DATE, LocalDate.class);
    times(Order.TIME, LocalTime.class);
    times(Order.DATE_TIME, LocalDateTime.class);
    times(Order.OFFSET_TIME, OffsetTime.class);
    times(Order.YEAR_MONTH, YearMonth.class);
    times(Order.NATURAL, MonthDay.class);
    times(null, Period.class);
    times(null, ZoneOffset.class);
    times(null, ZoneId.class, ZoneId.of("UTC").getClass());
  }

  final Class<?> type;
  final Kind kind;

  /** How a range compares its values. Null if they have no order. */
  final @Nullable Order order;

  private final @Nullable Reader reader;
  private final @Nullable Function<String, Object> parser;

  private Scalar(
      Class<?> type,
      Kind kind,
      @Nullable Order order,
      @Nullable Reader reader,
      @Nullable Function<String, Object> parser) {
    this.type = type;
    this.kind = kind;
    this.order = order;
    this.reader = reader;
    this.parser = parser;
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

  /** Reads a number or a boolean. */
  Object read(JsonText json, int at) {
    try {
      return requireNonNull(reader).read(json, at);
    } catch (ArithmeticException | DateTimeException e) {
      throw invalid();
    }
  }

  /** Reads a value that JSON has as a string. */
  Object parse(String text) {
    try {
      return requireNonNull(parser).apply(text);
    } catch (ArithmeticException | DateTimeException e) {
      throw invalid();
    }
  }

  private TypeMismatch invalid() {
    return new TypeMismatch("is not a valid " + type.getSimpleName());
  }

  private static BigDecimal number(JsonText json, int at) {
    requireNumber(json, at);
    return json.decimal(at);
  }

  private static void requireNumber(JsonText json, int at) {
    if (json.kind(at) != JsonText.Kind.NUMBER) {
      throw new TypeMismatch("must be a number");
    }
  }

  private static boolean truth(JsonText json, int at) {
    if (json.kind(at) == JsonText.Kind.TRUE || json.kind(at) == JsonText.Kind.FALSE) {
      return json.kind(at) == JsonText.Kind.TRUE;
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

  private static double finite(JsonText json, int at, double number) {
    if (Double.isInfinite(number)) {
      throw new TypeMismatch("is too large for a floating-point number");
    }
    return json.isNegativeZero(at) ? -0.0 : number;
  }

  private static long whole(JsonText json, int at, long most) {
    try {
      requireNumber(json, at);
      long number = json.wholeNumber(at);
      if (number >= -most - 1 && number <= most) {
        return number;
      }
    } catch (ArithmeticException _) {
      // It has a fraction, or is too large even for a long.
    }
    throw new TypeMismatch("must be a whole number from " + (-most - 1) + " to " + most);
  }

  private static void numbers(Reader reader, Class<?>... types) {
    add(Kind.NUMBER, Order.NATURAL, reader, null, types);
  }

  private static void times(@Nullable Order order, Class<?>... types) {
    strings(order, requireNonNull(ScalarTypes.TIMES.get(types[0])), types);
  }

  private static void strings(
      @Nullable Order order, Function<String, Object> parser, Class<?>... types) {
    add(Kind.STRING, order, null, parser, types);
  }

  private static void add(
      Kind kind,
      @Nullable Order order,
      @Nullable Reader reader,
      @Nullable Function<String, Object> parser,
      Class<?>... types) {
    for (var type : types) {
      BY_CLASS.put(type, new Scalar(type, kind, order, reader, parser));
    }
  }
}
