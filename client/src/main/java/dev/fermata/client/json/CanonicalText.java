package dev.fermata.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;

/** JSON as a node spells it. The order of a set's items and the keys of a map depend on it. */
final class CanonicalText {
  /** Beyond this many padding zeros, a number is written with an exponent. */
  private static final int MAX_ZEROS = 20;

  /** Numbers are ordered by value and all else by its text. Ties are broken by the scale. */
  private record Item(JsonNode json, byte[] withoutScale, byte[] withScale) {
    int compareTo(Item other) {
      int order =
          json.isNumber() && other.json.isNumber()
              ? json.decimalValue().compareTo(other.json.decimalValue())
              : Arrays.compareUnsigned(withoutScale, other.withoutScale);
      return order != 0 ? order : Arrays.compareUnsigned(withScale, other.withScale);
    }
  }

  private CanonicalText() {}

  static List<JsonNode> inSetOrder(List<JsonNode> items) {
    var sorted = new ArrayList<Item>();
    for (var json : items) {
      sorted.add(new Item(json, of(json, false).getBytes(UTF_8), of(json, true).getBytes(UTF_8)));
    }
    sorted.sort(Item::compareTo);
    return sorted.stream().map(Item::json).toList();
  }

  static String of(JsonNode json, boolean withScale) {
    if (json.isObject()) {
      var names = new TreeSet<String>();
      json.fieldNames().forEachRemaining(names::add);
      var fields = new StringJoiner(",", "{", "}");
      names.forEach(name -> fields.add(quoted(name) + ":" + of(json.get(name), withScale)));
      return fields.toString();
    } else if (json.isArray()) {
      var items = new StringJoiner(",", "[", "]");
      json.forEach(item -> items.add(of(item, withScale)));
      return items.toString();
    } else if (json.isTextual()) {
      return quoted(json.textValue());
    } else if (!json.isNumber() || (withScale && json.equals(Trees.NEGATIVE_ZERO))) {
      return json.asText();
    }
    return withScale ? spell(json.decimalValue(), 0) : of(json.decimalValue());
  }

  /** A number without its trailing zeros. */
  static String of(BigDecimal number) {
    return spell(number.stripTrailingZeros(), -MAX_ZEROS);
  }

  private static String spell(BigDecimal number, int minPlainScale) {
    int scale = number.scale();
    boolean plain = scale >= minPlainScale && scale - number.precision() <= MAX_ZEROS;
    return plain ? number.toPlainString() : number.unscaledValue() + "e" + -scale;
  }

  private static String quoted(String text) {
    var out = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      switch (c) {
        case '"', '\\' -> out.append('\\').append(c);
        case '\n' -> out.append("\\n");
        case '\r' -> out.append("\\r");
        case '\t' -> out.append("\\t");
        default -> out.append(c < ' ' ? "\\u%04x".formatted((int) c) : c);
      }
    }
    return out.append('"').toString();
  }
}
