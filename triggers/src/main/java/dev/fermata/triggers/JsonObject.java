package dev.fermata.triggers;

import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and builds a JSON object. Each reader throws an exception that is meant for the sender. */
record JsonObject(SortedMap<String, Json> fields) {
  JsonObject() {
    this(new TreeMap<>());
  }

  /** A copy that may be changed. */
  static JsonObject of(Json json) {
    if (json instanceof Json.Fields(var fields)) {
      return new JsonObject(new TreeMap<>(fields));
    }
    throw new IllegalArgumentException("Expected a JSON object.");
  }

  Json json() {
    return new Json.Fields(fields);
  }

  JsonObject with(String name, Json value) {
    fields.put(name, value);
    return this;
  }

  JsonObject with(String name, @Nullable String value) {
    return with(name, value == null ? Json.Literal.NULL : new Json.Text(value));
  }

  JsonObject withUnlessEmpty(String name, String value) {
    return value.isEmpty() ? this : with(name, value);
  }

  JsonObject with(String name, long value) {
    return with(name, new Json.Decimal(BigDecimal.valueOf(value)));
  }

  JsonObject with(String name, boolean value) {
    return with(name, value ? Json.Literal.TRUE : Json.Literal.FALSE);
  }

  void allowOnly(String... names) {
    for (var name : fields.keySet()) {
      if (!List.of(names).contains(name)) {
        throw new IllegalArgumentException(
            "'%s' is not one of %s.".formatted(name, List.of(names)));
      }
    }
  }

  boolean has(String name) {
    return get(name) != Json.Literal.NULL;
  }

  Json get(String name) {
    return fields.getOrDefault(name, Json.Literal.NULL);
  }

  /** An empty object if the field is left out. */
  JsonObject object(String name) {
    if (has(name) && !(get(name) instanceof Json.Fields)) {
      throw wrong(name, "an object");
    }
    return has(name) ? of(get(name)) : new JsonObject();
  }

  List<Json> items(String name) {
    if (get(name) instanceof Json.Items(var items)) {
      return items;
    }
    throw wrong(name, "an array");
  }

  String text(String name) {
    if (get(name) instanceof Json.Text(var text)) {
      return text;
    }
    throw wrong(name, "a string");
  }

  @Nullable String optionalText(String name) {
    return has(name) ? text(name) : null;
  }

  String textOrEmpty(String name) {
    return has(name) ? text(name) : "";
  }

  long number(String name) {
    return number(name, 0, 0, Long.MAX_VALUE / 2);
  }

  long number(String name, long usual, long min, long max) {
    if (!has(name)) {
      return usual;
    }
    if (get(name) instanceof Json.Decimal(var number)
        && number.compareTo(BigDecimal.valueOf(min)) >= 0
        && number.compareTo(BigDecimal.valueOf(max)) <= 0
        && number.stripTrailingZeros().scale() <= 0) {
      return number.longValue();
    }
    throw wrong(name, "a whole number from %d to %d".formatted(min, max));
  }

  /** One of an enum's constants, spelt in lower case. */
  <E extends Enum<E>> E choice(String name, E usual) {
    var constants = usual.getDeclaringClass().getEnumConstants();
    var words = Stream.of(constants).map(it -> it.name().toLowerCase(Locale.ROOT)).toList();
    int index = has(name) ? words.indexOf(text(name)) : usual.ordinal();
    if (index < 0) {
      throw wrong(name, "one of " + words);
    }
    return constants[index];
  }

  private static IllegalArgumentException wrong(String name, String expected) {
    return new IllegalArgumentException("'%s' must be %s.".formatted(name, expected));
  }
}
