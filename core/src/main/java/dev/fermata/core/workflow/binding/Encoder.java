package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonWriter;
import dev.fermata.core.tuple.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Turns a program's value into canonical JSON, or throws an {@link IllegalArgumentException}. */
public final class Encoder {
  /** A small graph can share its way to an enormous tree, so the tree is bounded as it grows. */
  private static final int MOST_VALUES = 1 << 19;

  private final JsonWriter out = new JsonWriter();
  private int values;

  private Encoder() {}

  public static ByteString encode(@Nullable Object value) {
    var encoder = new Encoder();
    encoder.value(value, 0);
    return encoder.out.bytes();
  }

  private void value(@Nullable Object value, int depth) {
    values++;
    checkBounds(depth);
    switch (value) {
      case null -> out.literal(Json.Literal.NULL);
      case String text -> out.text(text);
      case Record record -> record(record, depth + 1);
      case Long _, Integer _, Short _, Byte _ -> out.number(((Number) value).longValue());
      case Boolean truth -> out.literal(truth ? Json.Literal.TRUE : Json.Literal.FALSE);
      case Collection<?> items -> items(items, depth + 1);
      case Map<?, ?> map -> map(map, depth + 1);
      case Optional<?> optional -> value(optional.orElse(null), depth + 1);
      case Enum<?> constant -> out.text(constant.name());
      case BigDecimal number -> out.number(number);
      case BigInteger number -> out.number(new BigDecimal(number));
      case Double number when Double.isFinite(number) -> out.number(BigDecimal.valueOf(number));
      case Double number -> throw new IllegalArgumentException("JSON has no " + number + ".");
      case Instant _, Duration _, LocalDate _, UUID _ -> out.text(value.toString());
      default -> throw new IllegalArgumentException(Decoder.unsupported(value.getClass()));
    }
  }

  private void checkBounds(int depth) {
    if (depth > Limits.MOST_DEPTH || values > MOST_VALUES) {
      throw new IllegalArgumentException(
          "This value is too large or too deeply nested for JSON. Does it contain itself?");
    }
  }

  private void record(Record record, int depth) {
    checkBounds(depth);
    out.beginObject();
    for (var component : Shape.of(record.getClass()).byName) {
      out.name(component.name());
      value(component.of(record), depth);
    }
    out.endObject();
  }

  private void items(Collection<?> items, int depth) {
    checkBounds(depth);
    out.beginArray();
    for (var item : items) {
      value(item, depth);
    }
    out.endArray();
  }

  private void map(Map<?, ?> map, int depth) {
    checkBounds(depth);
    var fields = new TreeMap<String, @Nullable Object>();
    for (var entry : map.entrySet()) {
      if (!(entry.getKey() instanceof String key)) {
        throw new IllegalArgumentException("To become JSON, a map needs strings as keys.");
      }
      fields.put(key, entry.getValue());
    }
    out.beginObject();
    for (var field : fields.entrySet()) {
      out.name(field.getKey());
      value(field.getValue(), depth);
    }
    out.endObject();
  }
}
