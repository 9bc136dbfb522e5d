package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns text into a {@link Json} tree, and refuses whatever has no single clear meaning. */
enum JsonReader {
  STRICT,
  /** Returns a {@link Json.Flawed} for such a value, if the text around it can be read. */
  LENIENT;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Takes the place of bytes that are not UTF-8, and so spoils the string that they are in. */
  private static final String HALF_A_PAIR = "\uD800";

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

  Json read(ByteString bytes) {
    var text = bytes.isValidUtf8() ? bytes.toStringUtf8() : withInvalidBytes(bytes);
    try (var parser =
        PARSERS.createParser(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text)) {
      var value = value(parser, parser.nextToken());
      if (parser.nextToken() != null) {
        throw new Json.Malformed("The JSON goes on after its value has ended. Send only one.");
      }
      return value;
    } catch (JsonProcessingException e) {
      var at = e.getLocation() == null ? "" : " at character " + e.getLocation().getCharOffset();
      throw new Json.Malformed("The JSON is malformed" + at + ": " + e.getOriginalMessage());

    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link Json#parseOnly}. */
  Json readOnly(ByteString tuple, Set<String> names) {
    var fields = new TreeMap<String, Json>();
    try (var parser = PARSERS.createParser(tuple.toStringUtf8())) {
      var _ = parser.nextToken();
      while (fields.size() < names.size() && parser.nextToken() == JsonToken.FIELD_NAME) {
        var name = parser.currentName();
        var token = parser.nextToken();
        if (names.contains(name)) {
          fields.put(name, value(parser, token));
        } else {
          parser.skipChildren();
        }
      }
      return new Json.Fields(fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String withInvalidBytes(ByteString bytes) {
    if (this == STRICT) {
      throw new Json.Malformed("The JSON is not valid UTF-8.");
    }
    var decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith(HALF_A_PAIR);
    try {
      return decoder.decode(bytes.asReadOnlyByteBuffer()).toString();
    } catch (CharacterCodingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Json flawed(String why) {
    if (this == STRICT) {
      throw new Json.Malformed(why);
    }
    return new Json.Flawed(why);
  }

  private Json value(JsonParser parser, @Nullable JsonToken token) throws IOException {
    return switch (token) {
      case START_OBJECT -> fields(parser);
      case START_ARRAY -> items(parser);
      case VALUE_STRING -> text(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> decimal(parser);
      case VALUE_TRUE -> Json.Literal.TRUE;
      case VALUE_FALSE -> Json.Literal.FALSE;
      case VALUE_NULL -> Json.Literal.NULL;
      case null, default -> throw new Json.Malformed("The JSON ends where a value should be.");
    };
  }

  private Json text(String text) {
    return Limits.hasWholeCharacters(text) ? new Json.Text(text) : flawed(Limits.HALF_A_CHARACTER);
  }

  private Json fields(JsonParser parser) throws IOException {
    var fields = new TreeMap<String, Json>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      var name = parser.currentName();
      boolean isUnicode = Limits.hasWholeCharacters(name);
      var value = value(parser, parser.nextToken());
      if (fields.put(name, isUnicode ? value : flawed(Limits.HALF_A_CHARACTER)) != null
          && isUnicode) {
        fields.put(name, flawed("The field \"" + name + "\" appears twice in one JSON object."));
      }
    }
    return new Json.Fields(fields);
  }

  private Json items(JsonParser parser) throws IOException {
    var items = new ArrayList<Json>();
    for (var token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
      items.add(value(parser, token));
    }
    return new Json.Items(items);
  }

  private Json decimal(JsonParser parser) throws IOException {
    try {
      return admitted(parser);
    } catch (NumberFormatException | ArithmeticException _) {
      return flawed("A number in the JSON is out of range. Send it as a string.");
    } catch (Json.Malformed e) {
      return flawed(String.valueOf(e.getMessage()));
    }
  }

  /** Reads a number. One that exceeds the limits only by its trailing zeros loses those. */
  private static Json admitted(JsonParser parser) throws IOException {
    var number = parser.getDecimalValue();
    if (number.signum() == 0 && parser.getText().equals("-0.0")) {
      return Json.Decimal.NEGATIVE_ZERO;
    }
    var stripped = number.stripTrailingZeros();
    Limits.checkNumber(stripped);
    return new Json.Decimal(Limits.admits(number) ? number : stripped);
  }
}
