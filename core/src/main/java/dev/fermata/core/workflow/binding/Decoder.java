package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.core.tuple.Json;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns JSON into a program's record or scalar, or throws a {@link Misfit}. Nothing is coerced. */
public enum Decoder {
  /** An unknown field is most likely a misspelt optional one, so it is refused. */
  INPUT,
  /** A service may say more than the program cares about. */
  ANSWER,
  /** So may a tuple. And since a program can put a record with nulls in it, it can take one. */
  TUPLE;

  private static final Pattern UUID_SPELLING =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Map<Class<?>, Function<Json, Object>> SCALARS = new HashMap<>();

  static {
    scalar(json -> truth(json), boolean.class, Boolean.class);
    scalar(json -> whole(json, Long.MAX_VALUE), long.class, Long.class);
    scalar(json -> (int) whole(json, Integer.MAX_VALUE), int.class, Integer.class);
    scalar(json -> (short) whole(json, Short.MAX_VALUE), short.class, Short.class);
    scalar(json -> (byte) whole(json, Byte.MAX_VALUE), byte.class, Byte.class);
    scalar(json -> finite(json), double.class, Double.class);
    scalar(json -> number(json), BigDecimal.class);
    scalar(json -> number(json).toBigIntegerExact(), BigInteger.class);
    scalar(json -> text(json), String.class);
    scalar(json -> Instant.parse(text(json)), Instant.class);
    scalar(json -> Duration.parse(text(json)), Duration.class);
    scalar(json -> LocalDate.parse(text(json)), LocalDate.class);
    scalar(json -> uuid(text(json)), UUID.class);
  }

  /** Constructors are the program's code, so they run on a budget and may throw a halt. */
  public <T> T decode(ByteString text, Class<T> type) {
    Json json;
    try {
      json = Json.parse(text);
    } catch (Json.Malformed e) {
      throw new Misfit("is not JSON. " + e.getMessage());
    }
    return type.cast(Frames.metered(() -> instance(json, type)));
  }

  /** Why no JSON could ever become this record. */
  public static Optional<String> problemWith(Class<?> record) {
    return problemWith(record, record.getSimpleName(), new HashSet<>());
  }

  private static Optional<String> problemWith(Type type, String path, Set<Type> checked) {
    if (type instanceof Class<?> plain && plain.isRecord()) {
      return !checked.add(type)
          ? Optional.empty()
          : Shape.of(plain).components.stream()
              .flatMap(it -> problemWith(it.type(), path + "." + it.name(), checked).stream())
              .findFirst();
    }
    if (type instanceof Class<?> plain && (plain.isEnum() || SCALARS.containsKey(plain))) {
      return Optional.empty();
    }
    try {
      return problemWith(elementOf(type), path, checked);
    } catch (IllegalArgumentException e) {
      return Optional.of("at " + path + ", " + e.getMessage());
    }
  }

  static String unsupported(Type type) {
    return type.getTypeName()
        + " cannot travel as JSON. Use strings, whole numbers, doubles, booleans, enums and"
        + " records, or a List, Set, Optional or string-keyed Map of those.";
  }

  private @Nullable Object value(Json json, Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == Optional.class) {
      return json == Json.Literal.NULL
          ? Optional.empty()
          : Optional.ofNullable(value(json, elementOf(type)));
    }
    if (json == Json.Literal.NULL) {
      if (this == TUPLE && !(type instanceof Class<?> plain && plain.isPrimitive())) {
        return null;
      }
      throw new Misfit("is missing or null");
    }
    return type instanceof Class<?> plain
        ? instance(json, plain)
        : container(json, elementOf(type), ((ParameterizedType) type).getRawType());
  }

  private Object instance(Json json, Class<?> plain) {
    var scalar = SCALARS.get(plain);
    if (scalar == null) {
      return plain.isEnum() ? constant(json, plain) : record(json, plain);
    }
    try {
      return scalar.apply(json);
    } catch (ArithmeticException | DateTimeException e) {
      throw new Misfit("is not a valid " + plain.getSimpleName());
    }
  }

  private Object record(Json json, Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException(unsupported(type));
    }
    var shape = Shape.of(type);
    var fields = fields(json);
    @Nullable Object[] values = new Object[shape.components.size()];
    int known = 0;
    for (int i = 0; i < values.length; i++) {
      var component = shape.components.get(i);
      var field = fields.get(component.name());
      known += field == null ? 0 : 1;
      values[i] = component(field == null ? Json.Literal.NULL : field, component);
    }
    if (this == INPUT && known < fields.size()) {
      var unknown = fields.keySet().stream().filter(name -> shape.component(name) == null);
      throw new Misfit("is not one of " + shape.names()).within("." + unknown.findFirst().get());
    }
    return shape.construct(values);
  }

  private @Nullable Object component(Json json, Shape.Component component) {
    var raw = component.field().getType();
    if (json == Json.Literal.NULL && component.omittable() && raw != Optional.class) {
      return Array.get(Array.newInstance(raw, 1), 0);
    }
    try {
      return value(json, component.type());
    } catch (Misfit misfit) {
      throw misfit.within("." + component.name());
    }
  }

  private Object container(Json json, Type element, Type kind) {
    if (kind == Map.class) {
      var map = new LinkedHashMap<String, @Nullable Object>();
      for (var field : fields(json).entrySet()) {
        try {
          map.put(field.getKey(), value(field.getValue(), element));
        } catch (Misfit misfit) {
          throw misfit.within("." + field.getKey());
        }
      }
      return map;
    }
    if (!(json instanceof Json.Items(var items))) {
      throw new Misfit("must be an array");
    }
    var list = new ArrayList<@Nullable Object>(items.size());
    try {
      items.forEach(item -> list.add(value(item, element)));
    } catch (Misfit misfit) {
      throw misfit.within("[" + list.size() + "]");
    }
    if (kind == Set.class) {
      return new LinkedHashSet<>(list);
    }
    return list.contains(null) ? list : List.copyOf(list); // Forks can share an immutable list.
  }

  private static Type elementOf(Type type) {
    if (type instanceof ParameterizedType generic) {
      var kind = generic.getRawType();
      var arguments = generic.getActualTypeArguments();
      if (kind == List.class || kind == Set.class || kind == Optional.class) {
        return arguments[0];
      }
      if (kind == Map.class && arguments[0] == String.class) {
        return arguments[1];
      }
    }
    throw new IllegalArgumentException(unsupported(type));
  }

  private static Object constant(Json json, Class<?> type) {
    var names = new ArrayList<String>();
    for (var constant : type.getEnumConstants()) {
      names.add(((Enum<?>) constant).name());
      if (names.getLast().equals(text(json))) {
        return constant;
      }
    }
    throw new Misfit("must be one of " + names);
  }

  private static Map<String, Json> fields(Json json) {
    if (json instanceof Json.Fields(var fields)) {
      return fields;
    }
    throw new Misfit("must be an object");
  }

  private static String text(Json json) {
    if (json instanceof Json.Text(var text)) {
      return text;
    }
    throw new Misfit("must be a string");
  }

  /** The JDK also reads other spellings, which would not be equal as tuples. */
  private static UUID uuid(String text) {
    if (!UUID_SPELLING.matcher(text).matches()) {
      throw new Misfit("must be a UUID in lower case");
    }
    return UUID.fromString(text);
  }

  private static boolean truth(Json json) {
    if (json == Json.Literal.TRUE || json == Json.Literal.FALSE) {
      return json == Json.Literal.TRUE;
    }
    throw new Misfit("must be true or false");
  }

  private static BigDecimal number(Json json) {
    if (json instanceof Json.Decimal(var number)) {
      return number.scale() < 0 ? number.setScale(0) : number;
    }
    throw new Misfit("must be a number");
  }

  private static double finite(Json json) {
    double number = number(json).doubleValue();
    if (Double.isInfinite(number)) {
      throw new Misfit("is too large for a double");
    }
    return number;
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
    throw new Misfit("must be a whole number from " + (-most - 1) + " to " + most);
  }

  private static void scalar(Function<Json, Object> decoder, Class<?>... types) {
    for (var type : types) {
      SCALARS.put(type, decoder);
    }
  }
}
