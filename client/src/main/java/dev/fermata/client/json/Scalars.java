package dev.fermata.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.fermata.values.ScalarTypes;
import dev.fermata.values.ValueLimits;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Year;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** The JDK types whose values are one JSON string, number or boolean. */
final class Scalars {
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
    ScalarTypes.TIMES.forEach((type, parser) -> strings(parser, type));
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
            out.writeTree(JsonValues.toJson(value));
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
    require(ValueLimits.admits(number(json).stripTrailingZeros()));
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
