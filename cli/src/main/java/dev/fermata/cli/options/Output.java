package dev.fermata.cli.options;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.fermata.node.security.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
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
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION.mappedFeature())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final ObjectReader COMMENTED =
      JSON.reader()
          .withFeatures(
              JsonReadFeature.ALLOW_JAVA_COMMENTS.mappedFeature(),
              JsonReadFeature.ALLOW_YAML_COMMENTS.mappedFeature());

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

  /** Reads a file's one document, which may have comments. */
  public static JsonNode read(Path file) throws IOException {
    var json = parseCommented(TextFiles.read(file), file, 1);
    if (json.isMissingNode()) {
      throw new IOException(file + " is empty. It should hold JSON.");
    }
    return json;
  }

  /** Reads a part of a file. Returns a missing node if that has only spaces and comments. */
  public static JsonNode parseCommented(String text, Path file, long firstLine) throws IOException {
    try {
      return COMMENTED.readTree(text);
    } catch (JsonProcessingException e) {
      long line = firstLine + (e.getLocation() == null ? 0 : e.getLocation().getLineNr() - 1);
      throw new IOException(
          "Line %d of %s is not JSON: %s".formatted(line, file, e.getOriginalMessage()), e);
    }
  }
}
