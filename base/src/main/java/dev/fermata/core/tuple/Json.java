package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value. Its canonical form has sorted fields, no spaces and one spelling for each number
 * and string, so that equal values are equal bytes and the rest of the system need only compare
 * bytes. What is stored is the {@linkplain #withScale same form with each number's scale}.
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

  /** An exact number with its scale. The scale is no part of equality: 1, 1.0 and 1e0 are equal. */
  record Decimal(BigDecimal value) implements Json {
    /** Compared by identity, since only floating-point numbers distinguish it from 0. */
    static final Decimal NEGATIVE_ZERO = new Decimal(BigDecimal.valueOf(0, 1));

    @SuppressWarnings("ReferenceEquality")
    public static boolean isNegativeZero(Json json) {
      return json == NEGATIVE_ZERO;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Decimal(var number) && number.compareTo(value) == 0;
    }

    @Override
    public int hashCode() {
      return value.stripTrailingZeros().hashCode();
    }
  }

  enum Literal implements Json {
    TRUE,
    FALSE,
    NULL
  }

  /** Reads exactly one value from UTF-8, or throws {@link Malformed}. */
  static Json parse(ByteString text) {
    return JsonText.of(text).tree(JsonText.ROOT);
  }

  /** The canonical form of any JSON text, or throws {@link Malformed}. */
  static ByteString canonical(ByteString text) {
    return parse(text).canonical();
  }

  /** This value's canonical form. Throws {@link Malformed} if it could not be read back. */
  default ByteString canonical() {
    return JsonWriter.write(this, false);
  }

  /** Its canonical form, except that numbers keep their trailing zeros: 10.50 stays 10.50. */
  default ByteString withScale() {
    return JsonWriter.write(this, true);
  }

  /**
   * Converts the result of {@link #withScale} to the canonical form. Most texts need no parsing for
   * that.
   */
  static ByteString withoutScale(ByteString text) {
    int digits = 0;
    boolean inString = false;
    for (var bytes = text.iterator(); bytes.hasNext(); ) {
      byte b = bytes.nextByte();
      if (inString && b == '\\' && bytes.hasNext()) {
        var _ = bytes.nextByte();
      }
      inString ^= b == '"';
      if ((digits > 0 && (b == '.' || b == 'e')) || digits > JsonWriter.MAX_ZEROS) {
        return canonical(text);
      }
      digits = !inString && b >= '0' && b <= '9' ? digits + 1 : 0;
    }
    return text;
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
