package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object with known fields. An unknown field is refused rather than ignored, and null counts
 * as absent. Bad input throws an {@link IllegalArgumentException}.
 */
final class JsonBody {
  private final Map<String, Json> fields;

  private JsonBody(Map<String, Json> fields) {
    this.fields = fields;
  }

  static JsonBody ofBody(ByteString body, List<String> known) {
    return of("The body", Json.parse(body), known);
  }

  static JsonBody of(String what, Json value, List<String> known) {
    if (!(value instanceof Json.Fields(var fields))) {
      throw new IllegalArgumentException(what + " must be a JSON object with the fields " + known);
    }
    for (var name : fields.keySet()) {
      if (!known.contains(name)) {
        throw new IllegalArgumentException(
            "%s has the field '%.100s', but may only have %s".formatted(what, name, known));
      }
    }
    return new JsonBody(fields);
  }

  Json value(String name) {
    return fields.getOrDefault(name, Json.Literal.NULL);
  }

  boolean has(String name) {
    return value(name) != Json.Literal.NULL;
  }

  String text(String name) {
    return text(name, value(name));
  }

  static String text(String name, Json value) {
    if (value instanceof Json.Text(var text)) {
      return text;
    }
    throw new IllegalArgumentException("'" + name + "' must be a string.");
  }

  @Nullable String optionalText(String name) {
    return has(name) ? text(name) : null;
  }

  boolean flag(String name) {
    if (value(name) instanceof Json.Literal literal) {
      return literal == Json.Literal.TRUE;
    }
    throw new IllegalArgumentException("'" + name + "' must be true or false.");
  }

  List<Json> items(String name) {
    if (value(name) instanceof Json.Items(var items)) {
      return items;
    }
    throw new IllegalArgumentException("'" + name + "' must be a list.");
  }

  /** A whole number from 1 to {@code most}. */
  int count(String name, int otherwise, int most) {
    if (!has(name)) {
      return otherwise;
    }
    if (value(name) instanceof Json.Decimal(var number)
        && number.stripTrailingZeros().scale() <= 0
        && number.signum() > 0
        && number.compareTo(BigDecimal.valueOf(most)) <= 0) {
      return number.intValue();
    }
    throw new IllegalArgumentException(
        "'%s' must be a whole number from 1 to %d.".formatted(name, most));
  }
}
