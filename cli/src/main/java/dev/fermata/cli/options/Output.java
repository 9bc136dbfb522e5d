package dev.fermata.cli.options;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Prints results to standard output, as text or JSON, and progress to standard error. */
public final class Output {
  private static final StreamReadConstraints ANY_NAME =
      StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build();

  private static final ObjectMapper JSON =
      new ObjectMapper(JsonFactory.builder().streamReadConstraints(ANY_NAME).build())
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @Option(names = "--json", description = "Prints JSON in place of text.")
  private boolean json;

  /** Prints anything that Jackson can write. */
  public void print(Object value, Function<JsonNode, String> text) {
    JsonNode tree = JSON.valueToTree(value);
    System.out.print(json ? tree.toPrettyString() + "\n" : text.apply(tree));
  }

  public static void tell(String format, @Nullable Object... values) {
    System.err.println(format.formatted(values));
  }

  /** Reads JSON that was given on the command line. */
  public static JsonNode parse(String text) {
    try {
      return JSON.readValue(text, JsonNode.class);
    } catch (JsonProcessingException e) {
      throw new TypeConversionException("it is not JSON: " + e.getOriginalMessage());
    }
  }

  /** Reads a file's bytes, which may begin with a byte order mark. */
  public static JsonNode parse(byte[] bytes) throws IOException {
    try {
      return JSON.readValue(bytes, JsonNode.class);
    } catch (JsonProcessingException e) {
      throw new TypeConversionException("it is not JSON: " + e.getOriginalMessage());
    }
  }
}
