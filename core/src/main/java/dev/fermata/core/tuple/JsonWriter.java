package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;

/**
 * Spells the canonical form. Stored tuples are found by these very bytes, so the spelling is fixed
 * here and not left to a library that might change its mind.
 */
final class JsonWriter {
  /** Beyond this many padding zeros, a number is written with an exponent. */
  private static final int MOST_ZEROS = 20;

  private final StringBuilder out = new StringBuilder(128);

  private JsonWriter() {}

  static ByteString write(Json value) {
    var writer = new JsonWriter();
    writer.value(value, 0);
    return ByteString.copyFromUtf8(writer.out.toString());
  }

  private void value(Json value, int depth) {
    switch (value) {
      case Json.Fields object -> fields(object, deeper(depth));
      case Json.Items array -> items(array, deeper(depth));
      case Json.Text(var text) -> text(text);
      case Json.Decimal(var number) -> number(number);
      case Json.Literal.TRUE -> out.append("true");
      case Json.Literal.FALSE -> out.append("false");
      case Json.Literal.NULL -> out.append("null");
    }
  }

  private static int deeper(int depth) {
    if (depth == Limits.MOST_DEPTH) {
      throw new Json.Malformed("JSON may be nested " + Limits.MOST_DEPTH + " deep at most.");
    }
    return depth + 1;
  }

  private void fields(Json.Fields object, int depth) {
    out.append('{');
    var separator = "";
    for (var field : object.fields().entrySet()) {
      out.append(separator);
      text(field.getKey());
      out.append(':');
      value(field.getValue(), depth);
      separator = ",";
    }
    out.append('}');
  }

  private void items(Json.Items array, int depth) {
    out.append('[');
    var separator = "";
    for (var item : array.items()) {
      out.append(separator);
      value(item, depth);
      separator = ",";
    }
    out.append(']');
  }

  private void number(BigDecimal number) {
    Limits.checkNumber(number);
    int scale = number.scale();
    boolean plain = scale >= -MOST_ZEROS && scale - number.precision() <= MOST_ZEROS;
    out.append(plain ? number.toPlainString() : number.unscaledValue() + "e" + -scale);
  }

  private void text(String text) {
    int plain = 0;
    while (plain < text.length() && isPlain(text.charAt(plain))) {
      plain++;
    }
    if (plain == text.length()) {
      out.append('"').append(text).append('"');
    } else {
      escape(Limits.wholeCharacters(text));
    }
  }

  private static boolean isPlain(char c) {
    return c >= ' ' && c < Character.MIN_SURROGATE && c != '"' && c != '\\';
  }

  private void escape(String text) {
    out.append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      switch (c) {
        case '"', '\\' -> out.append('\\').append(c);
        case '\n' -> out.append("\\n");
        case '\r' -> out.append("\\r");
        case '\t' -> out.append("\\t");
        default -> {
          if (c < ' ') {
            out.append("\\u00").append(c >> 4).append(Character.forDigit(c & 0xf, 16));
          } else {
            out.append(c);
          }
        }
      }
    }
    out.append('"');
  }
}
