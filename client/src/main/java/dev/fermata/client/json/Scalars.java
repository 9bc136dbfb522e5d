package dev.fermata.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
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
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** The JDK types whose values are one JSON string, number or boolean. */
final class Scalars {
  /** As on a node. It keeps a short text such as 1e999999999 from becoming a huge integer. */
  private static final int MAX_SCALE = 1_000;

  private static final Map<Class<?>, Function<JsonNode, Object>> READERS = new HashMap<>();
  private static final Set<Class<?>> STRINGS = new HashSet<>();

  static {
    add(Scalars::bool, Boolean.class, boolean.class);
    add(json -> number(json).longValueExact(), Long.class, long.class);
    add(json -> number(json).intValueExact(), Integer.class, int.class);
    add(json -> number(json).shortValueExact(), Short.class, short.class);
    add(json -> number(json).byteValueExact(), Byte.class, byte.class);
    add(json -> finite(json, number(json).doubleValue()), Double.class, double.class);
    add(json -> (float) finite(json, number(json).floatValue()), Float.class, float.class);
    add(Scalars::number, BigDecimal.class);
    add(Scalars::bigInteger, BigInteger.class);
    add(json -> Year.of(number(json).intValueExact()), Year.class);
    strings(text -> text, String.class);
    strings(Scalars::character, Character.class, char.class);
    strings(UUID::fromString, UUID.class);
    strings(Instant::parse, Instant.class);
    strings(OffsetDateTime::parse, OffsetDateTime.class);
    strings(ZonedDateTime::parse, ZonedDateTime.class);
    strings(Duration::parse, Duration.class);
    strings(LocalDate::parse, LocalDate.class);
    strings(LocalTime::parse, LocalTime.class);
    strings(LocalDateTime::parse, LocalDateTime.class);
    strings(OffsetTime::parse, OffsetTime.class);
    strings(YearMonth::parse, YearMonth.class);
    strings(MonthDay::parse, MonthDay.class);
    strings(Period::parse, Period.class);
    strings(ZoneOffset::of, ZoneOffset.class);
    strings(ZoneId::of, ZoneId.class, ZoneId.of("UTC").getClass());
  }

  private Scalars() {}

  static boolean includes(Class<?> type) {
    return READERS.containsKey(type);
  }

  /** Throws some runtime exception if the JSON is no value of this type. */
  static Object read(JsonNode json, Class<?> type) {
    return Objects.requireNonNull(READERS.get(type)).apply(json);
  }

  /** The JSON of a map's key, which was written as a field's name. */
  static JsonNode ofKey(String name, Class<?> type) {
    try {
      return includes(type) && !STRINGS.contains(type)
          ? Trees.parse(name.getBytes(UTF_8))
          : TextNode.valueOf(name);
    } catch (IOException notANumber) {
      return TextNode.valueOf(name);
    }
  }

  static JsonNode write(Object value) {
    if (value instanceof Boolean truth) {
      return BooleanNode.valueOf(truth);
    } else if (value instanceof BigDecimal number) {
      return DecimalNode.valueOf(number);
    } else if (value instanceof BigInteger number) {
      return withoutScale(new BigDecimal(number));
    } else if (value instanceof Double || value instanceof Float) {
      return floatingPoint((Number) value);
    } else if (value instanceof Number number) {
      return LongNode.valueOf(number.longValue());
    } else if (value instanceof Year year) {
      return LongNode.valueOf(year.getValue());
    } else if (value instanceof YearMonth month && month.getYear() > 9_999) {
      return TextNode.valueOf("+" + month); // Its own text could not be parsed again.
    }
    return TextNode.valueOf(value.toString());
  }

  /** Before Java 19, toString could give more digits than a node's does. Jackson's never does. */
  private static JsonNode floatingPoint(Number number) {
    if (!Double.isFinite(number.doubleValue())) {
      throw new IllegalArgumentException("JSON has no " + number + ".");
    }
    if (Double.compare(number.doubleValue(), -0.0) == 0) {
      return Trees.NEGATIVE_ZERO;
    }
    return withoutScale(
        new BigDecimal(
            number instanceof Float
                ? NumberOutput.toString(number.floatValue(), true)
                : NumberOutput.toString(number.doubleValue(), true)));
  }

  private static JsonNode withoutScale(BigDecimal number) {
    return DecimalNode.valueOf(new BigDecimal(CanonicalText.of(number)));
  }

  /** Lets Jackson handle the times inside the classes that are left to it. */
  static SimpleModule forJackson() {
    var module = new SimpleModule("fermata-times");
    READERS.keySet().stream()
        .filter(type -> type.getPackageName().equals("java.time"))
        .forEach(type -> register(module, type));
    return module;
  }

  private static <T> void register(SimpleModule module, Class<T> type) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator out, SerializerProvider provider)
              throws IOException {
            out.writeTree(write(value));
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return type.cast(read(context.readTree(in), type));
          }
        });
  }

  private static boolean bool(JsonNode json) {
    require(json.isBoolean());
    return json.booleanValue();
  }

  private static BigDecimal number(JsonNode json) {
    require(json.isNumber());
    return json.decimalValue();
  }

  private static BigInteger bigInteger(JsonNode json) {
    require(Math.abs((long) number(json).scale()) <= MAX_SCALE);
    return number(json).toBigIntegerExact();
  }

  private static double finite(JsonNode json, double number) {
    require(Double.isFinite(number));
    return json.equals(Trees.NEGATIVE_ZERO) ? -0.0 : number;
  }

  private static char character(String text) {
    require(text.length() == 1);
    return text.charAt(0);
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new IllegalArgumentException("The JSON is not of this type.");
    }
  }

  private static void strings(Function<String, Object> parser, Class<?>... types) {
    STRINGS.addAll(Set.of(types));
    add(
        json -> {
          require(json.isTextual());
          return parser.apply(json.textValue());
        },
        types);
  }

  private static void add(Function<JsonNode, Object> reader, Class<?>... types) {
    for (var type : types) {
      READERS.put(type, reader);
    }
  }
}
