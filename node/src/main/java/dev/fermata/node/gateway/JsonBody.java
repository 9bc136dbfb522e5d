package dev.fermata.node.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object with known fields. An unknown field is refused rather than ignored, and null counts
 * as absent. Bad input throws an {@link IllegalArgumentException}.
 */
final class JsonBody {
  private final JsonText json;
  private final int object;

  private JsonBody(String what, JsonText json, int object, List<String> known) {
    if (json.kind(object) != JsonText.Kind.OBJECT) {
      throw new IllegalArgumentException(what + " must be a JSON object with the fields " + known);
    }
    var unknown = json.fieldBesides(object, known);
    if (unknown != null) {
      throw new IllegalArgumentException(
          "%s has the field '%.100s', but may only have %s".formatted(what, unknown, known));
    }
    this.json = json;
    this.object = object;
  }

  static JsonBody ofBody(ByteString body, List<String> known) {
    return new JsonBody("The body", JsonText.of(body), JsonText.ROOT, known);
  }

  /** The same for a body with answers in it. A flaw matters only in a field that is read. */
  static JsonBody withAnswers(ByteString body, List<String> known) {
    return new JsonBody("The body", JsonText.ofAnswer(body), JsonText.ROOT, known);
  }

  Json value(String name) {
    return json.tree(flawless(name));
  }

  /** A value exactly as it was written, or nothing if the field is not there. */
  ByteString source(String name) {
    if (json.field(object, name) == JsonText.ABSENT) {
      return ByteString.EMPTY;
    }
    var source = json.sourceOfField(flawless(name));
    if (!UTF_8.newEncoder().canEncode(source)) {
      throw new IllegalArgumentException("'" + name + "' is not valid UTF-8.");
    }
    return ByteString.copyFromUtf8(source);
  }

  private int flawless(String name) {
    int value = json.field(object, name);
    var flaw = json.flaw(value);
    if (flaw != null) {
      throw new IllegalArgumentException(flaw);
    }
    return value;
  }

  /** A value in the form in which it is stored. */
  ByteString stored(String name) {
    return json.withScale(json.field(object, name));
  }

  boolean has(String name) {
    return json.kind(json.field(object, name)) != JsonText.Kind.NULL;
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
    return itemsOf(name).mapToObj(json::tree).toList();
  }

  List<JsonBody> objects(String name, String what, List<String> known) {
    return itemsOf(name).mapToObj(item -> new JsonBody(what, json, item, known)).toList();
  }

  private IntStream itemsOf(String name) {
    int array = flawless(name);
    if (json.kind(array) != JsonText.Kind.ARRAY) {
      throw new IllegalArgumentException("'" + name + "' must be a list.");
    }
    return IntStream.iterate(array + 1, item -> item < json.after(array), json::after);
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
