package dev.fermata.core.workflow.binding;

import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns a program's value into JSON, or throws an {@link IllegalArgumentException}. */
public final class Encoder {
  /** A small graph can share its way to an enormous tree, so the tree is bounded as it grows. */
  private static final int MOST_VALUES = 1 << 19;

  private int values;

  private Encoder() {}

  public static Json encode(@Nullable Object value) {
    return new Encoder().value(value, 0);
  }

  private Json value(@Nullable Object value, int depth) {
    if (depth > Limits.MOST_DEPTH || ++values > MOST_VALUES) {
      throw new IllegalArgumentException(
          "This value is too large or too deeply nested for JSON. Does it contain itself?");
    }
    return switch (value) {
      case null -> Json.Literal.NULL;
      case String text -> new Json.Text(text);
      case Record record -> record(record, depth + 1);
      case Long _, Integer _, Short _, Byte _ ->
          new Json.Decimal(BigDecimal.valueOf(((Number) value).longValue()));
      case Boolean truth -> truth ? Json.Literal.TRUE : Json.Literal.FALSE;
      case Collection<?> items -> items(items, depth + 1);
      case Map<?, ?> map -> map(map, depth + 1);
      case Optional<?> optional -> value(optional.orElse(null), depth + 1);
      case Enum<?> constant -> new Json.Text(constant.name());
      case BigDecimal number -> new Json.Decimal(number);
      case BigInteger number -> new Json.Decimal(new BigDecimal(number));
      case Double number when Double.isFinite(number) ->
          new Json.Decimal(BigDecimal.valueOf(number));
      case Double number -> throw new IllegalArgumentException("JSON has no " + number + ".");
      case Instant _, Duration _ -> new Json.Text(value.toString());
      default -> throw new IllegalArgumentException(Decoder.unsupported(value.getClass()));
    };
  }

  private Json record(Record record, int depth) {
    var fields = new TreeMap<String, Json>();
    for (var component : Shape.of(record.getClass()).components) {
      fields.put(component.name(), value(component.of(record), depth));
    }
    return new Json.Fields(fields);
  }

  private Json items(Collection<?> items, int depth) {
    var encoded = new ArrayList<Json>();
    for (var item : items) {
      encoded.add(value(item, depth));
    }
    return new Json.Items(encoded);
  }

  private Json map(Map<?, ?> map, int depth) {
    var fields = new TreeMap<String, Json>();
    for (var entry : map.entrySet()) {
      if (!(entry.getKey() instanceof String key)) {
        throw new IllegalArgumentException("To become JSON, a map needs strings as keys.");
      }
      fields.put(key, value(entry.getValue(), depth));
    }
    return new Json.Fields(fields);
  }
}
