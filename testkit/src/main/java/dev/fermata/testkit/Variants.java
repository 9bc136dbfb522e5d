package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Makes values that differ from a given one in a single field, and are likely to be as valid. */
final class Variants {
  private static final int MOST = 32;

  private Variants() {}

  /** Has none for bytes that are not JSON. */
  static List<ByteString> of(ByteString json) {
    try {
      return of(Json.parse(json)).limit(MOST).map(Json::withScale).toList();
    } catch (Json.Malformed _) {
      return List.of();
    }
  }

  private static Stream<Json> of(Json json) {
    return switch (json) {
      case Json.Fields(var fields) ->
          fields.entrySet().stream()
              .flatMap(
                  field ->
                      of(field.getValue())
                          .map(
                              other -> {
                                var copy = new TreeMap<>(fields);
                                copy.put(field.getKey(), other);
                                return new Json.Fields(copy);
                              }));
      case Json.Items(var items) ->
          items.stream()
              .limit(1)
              .flatMap(Variants::of)
              .map(
                  other -> {
                    var copy = new ArrayList<>(items);
                    copy.set(0, other);
                    return new Json.Items(copy);
                  });
      case Json.Text(var text) -> Stream.of(new Json.Text(other(text)));
      case Json.Decimal(var number) -> Stream.of(new Json.Decimal(number.add(BigDecimal.ONE)));
      case Json.Literal.TRUE -> Stream.of(Json.Literal.FALSE);
      case Json.Literal.FALSE -> Stream.of(Json.Literal.TRUE);
      case Json.Literal.NULL -> Stream.empty();
    };
  }

  /** Changes the last digit if there is one, so that a time or a UUID stays one. */
  private static String other(String text) {
    for (int i = text.length() - 1; i >= 0; i--) {
      char digit = text.charAt(i);
      if (digit >= '0' && digit <= '9') {
        return text.substring(0, i) + (digit == '1' ? '2' : '1') + text.substring(i + 1);
      }
    }
    return text + "x";
  }
}
