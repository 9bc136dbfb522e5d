package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value. Its canonical form has sorted fields, no spaces and one spelling for each number
 * and string, so that equal values are equal bytes and the rest of the system need only compare
 * bytes.
 */
public sealed interface Json {
  /** The text is not JSON, or is beyond what the system stores. The message says where and why. */
  final class Malformed extends IllegalArgumentException {
    public Malformed(String message) {
      super(message);
    }
  }

  record Fields(SortedMap<String, Json> fields) implements Json {}

  record Items(List<Json> items) implements Json {}

  record Text(String value) implements Json {}

  /** An exact number: 1, 1.0 and 1e0 are equal. */
  record Decimal(BigDecimal value) implements Json {
    public Decimal {
      value = value.stripTrailingZeros();
    }
  }

  enum Literal implements Json {
    TRUE,
    FALSE,
    NULL
  }

  /** Reads exactly one value from UTF-8, or throws {@link Malformed}. */
  static Json parse(ByteString text) {
    return JsonReader.read(text);
  }

  /** The canonical form of any JSON text, or throws {@link Malformed}. */
  static ByteString canonical(ByteString text) {
    return parse(text).canonical();
  }

  /** This value's canonical form. Throws {@link Malformed} if it could not be read back. */
  default ByteString canonical() {
    return JsonWriter.write(this);
  }

  /** The value that these field names lead to, from the outside inwards, if there is one. */
  default @Nullable Json at(List<String> path) {
    Json value = this;
    for (var name : path) {
      value = value instanceof Fields(var fields) ? fields.get(name) : null;
    }
    return value;
  }
}
