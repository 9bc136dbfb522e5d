package dev.fermata.core.tuple;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns text into a {@link Json} tree, and refuses whatever has no single clear meaning. */
final class JsonReader {
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          // Field names come from clients, and must not accumulate in a long-lived symbol table.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.MAX_DEPTH)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private JsonReader() {}

  static Json read(ByteString text) {
    if (!text.isValidUtf8()) {
      throw new Json.Malformed("The JSON is not valid UTF-8.");
    }
    try (var parser = PARSERS.createParser(text.toStringUtf8())) {
      var value = value(parser, parser.nextToken());
      if (parser.nextToken() != null) {
        throw new Json.Malformed("The JSON goes on after its value has ended. Send only one.");
      }
      return value;
    } catch (JsonProcessingException e) {
      var at = e.getLocation() == null ? "" : " at character " + e.getLocation().getCharOffset();
      throw new Json.Malformed("The JSON is malformed" + at + ": " + e.getOriginalMessage());
    } catch (NumberFormatException | ArithmeticException e) {
      throw new Json.Malformed("A number in the JSON is out of range. Send it as a string.");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Json value(JsonParser parser, @Nullable JsonToken token) throws IOException {
    return switch (token) {
      case START_OBJECT -> fields(parser);
      case START_ARRAY -> items(parser);
      case VALUE_STRING -> new Json.Text(Limits.wholeCharacters(parser.getText()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> decimal(parser);
      case VALUE_TRUE -> Json.Literal.TRUE;
      case VALUE_FALSE -> Json.Literal.FALSE;
      case VALUE_NULL -> Json.Literal.NULL;
      case null, default -> throw new Json.Malformed("The JSON ends where a value should be.");
    };
  }

  private static Json fields(JsonParser parser) throws IOException {
    var fields = new TreeMap<String, Json>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      var name = Limits.wholeCharacters(parser.currentName());
      if (fields.put(name, value(parser, parser.nextToken())) != null) {
        throw new Json.Malformed("The field \"" + name + "\" appears twice in one JSON object.");
      }
    }
    return new Json.Fields(fields);
  }

  private static Json items(JsonParser parser) throws IOException {
    var items = new ArrayList<Json>();
    for (var token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
      items.add(value(parser, token));
    }
    return new Json.Items(items);
  }

  /** Reads a number. One that exceeds the limits only by its trailing zeros loses those. */
  private static Json decimal(JsonParser parser) throws IOException {
    var number = parser.getDecimalValue();
    if (number.signum() == 0 && parser.getText().equals("-0.0")) {
      return Json.Decimal.NEGATIVE_ZERO;
    }
    var stripped = number.stripTrailingZeros();
    Limits.checkNumber(stripped);
    return new Json.Decimal(Limits.admits(number) ? number : stripped);
  }
}
