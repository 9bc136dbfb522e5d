package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Transaction;
import dev.fermata.node.security.TextFiles;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file with one tuple on each line, cut into transactions. The cuts depend only on the tuples
 * before them, and must stay so in later releases, or an interrupted run could not be finished.
 *
 * @param key the channel's key, unless each tuple has its own in {@code keyField}
 */
record TupleFile(
    Path path,
    @Nullable String namespace,
    String channel,
    String key,
    @Nullable String keyField,
    long count) {
  private static final int BATCH_TUPLES = 1_000;
  private static final int BATCH_BYTES = 256 << 10;

  private static final ObjectMapper SORTED =
      new ObjectMapper().configure(JsonNodeFeature.WRITE_PROPERTIES_SORTED, true);

  static final class Batch {
    final int number;
    final Transaction transaction = new Transaction();

    /** What is put, whatever the file's spaces, line ends, comments and order of fields. */
    final ByteArrayOutputStream content = new ByteArrayOutputStream();

    int tuples;
    long firstLine;
    long lastLine;

    private Batch(int number) {
      this.number = number;
    }
  }

  /** Reads the file with one batch in memory at a time, and returns the number of its tuples. */
  long forEachBatch(Consumer<Batch> take) throws IOException {
    return TextFiles.read(path, text -> cut(text, take));
  }

  private long cut(BufferedReader text, Consumer<Batch> take) throws IOException {
    var batch = new Batch(1);
    long number = 0;
    long tuples = 0;
    for (var line = text.readLine(); line != null; line = text.readLine()) {
      var tuple = Output.parseCommented(line, path, ++number);
      if (tuple.isMissingNode()) {
        continue;
      }
      var itsKey = keyOf(tuple, number);
      var put = JsonNodeFactory.instance.arrayNode().add(channel).add(itsKey).add(tuple).add(count);
      var bytes = SORTED.writeValueAsBytes(namespace == null ? put : put.add(namespace));
      boolean isFull =
          batch.tuples == BATCH_TUPLES || batch.content.size() + bytes.length > BATCH_BYTES;
      if (isFull && batch.tuples > 0) {
        take.accept(batch);
        batch = new Batch(batch.number + 1);
      }
      batch.transaction.put(namespace, channel, itsKey, tuple, count);
      batch.content.writeBytes(bytes);
      batch.firstLine = batch.tuples++ == 0 ? number : batch.firstLine;
      batch.lastLine = number;
      tuples++;
    }
    if (batch.tuples > 0) {
      take.accept(batch);
    }
    return tuples;
  }

  private String keyOf(JsonNode tuple, long line) throws IOException {
    if (!tuple.isObject()) {
      throw new IOException(
          "Line %d of %s is no tuple. Give one JSON object on each line.".formatted(line, path));
    } else if (keyField == null) {
      return key;
    }
    var field = tuple.path(keyField);
    if (!(field.isTextual() || field.isIntegralNumber())) {
      throw new IOException(
          "Line %d of %s has no text or whole number as '%s'.".formatted(line, path, keyField));
    }
    return field.asText();
  }
}
