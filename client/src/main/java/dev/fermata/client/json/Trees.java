package dev.fermata.client.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import java.io.IOException;

/** Parses JSON into Jackson's trees without losing anything about a number. */
final class Trees {
  /** Reads whatever a node accepts. Otherwise one tuple would make its whole page unreadable. */
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          // Any writer chooses field names. A table of them would grow, or refuse equal hashes.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  static final ObjectMapper JACKSON =
      new ObjectMapper(PARSERS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .registerModule(Scalars.forJackson());

  /** The one number that a {@code BigDecimal} cannot hold. */
  static final JsonNode NEGATIVE_ZERO = DoubleNode.valueOf(-0.0);

  private Trees() {}

  static JsonNode parse(byte[] text) throws IOException {
    try (var parser = JACKSON.createParser(text)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "It is empty.");
      }
      var json = value(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "It goes on after its value has ended.");
      }
      return json;
    }
  }

  private static JsonNode value(JsonParser parser) throws IOException {
    var nodes = JACKSON.getNodeFactory();
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        var object = nodes.objectNode();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
          var name = parser.currentName();
          parser.nextToken();
          object.set(name, value(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        var array = nodes.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(value(parser));
        }
        yield array;
      }
      case VALUE_NUMBER_INT ->
          switch (parser.getNumberType()) {
            case INT -> nodes.numberNode(parser.getIntValue());
            case LONG -> nodes.numberNode(parser.getLongValue());
            default -> nodes.numberNode(parser.getBigIntegerValue());
          };
      case VALUE_NUMBER_FLOAT ->
          parser.getText().equals("-0.0")
              ? NEGATIVE_ZERO
              : DecimalNode.valueOf(parser.getDecimalValue());
      case VALUE_STRING -> nodes.textNode(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> nodes.booleanNode(parser.getBooleanValue());
      default -> nodes.nullNode();
    };
  }
}
