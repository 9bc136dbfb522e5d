package dev.fermata.cli.workflows;

import dev.fermata.client.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "put",
    description = "Puts tuples on a channel.",
    footer = {
      "%nExample:",
      "  fermata put stock i7 '{}' --count 100",
      "  fermata put offers --from offers.jsonl --key-field buyer"
    })
public final class PutCommand implements Callable<Integer> {
  @Mixin private TupleOptions tuples = new TupleOptions();

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description =
          "Puts the JSON object on each line. The same file again puts only what is missing, unless it has a new --id.")
  private @Nullable Path from;

  @Option(
      names = "--key-field",
      paramLabel = "FIELD",
      description = "With --from, the field of each tuple that is its channel's key.")
  private @Nullable String keyField;

  @Override
  public Integer call() throws IOException {
    if (from == null && keyField == null) {
      return tuples.run(
          new Transaction()
              .put(
                  tuples.owner.namespace,
                  tuples.channel,
                  tuples.requiredKey(),
                  tuples.fields,
                  tuples.count));
    } else if (from == null
        || (tuples.key == null) == (keyField == null)
        || !tuples.fields.isEmpty()) {
      throw new IllegalArgumentException(
          "Give --from with either a KEY or --key-field, and no JSON.");
    }
    var key = keyField == null ? tuples.requiredKey() : "";
    var file =
        new TupleFile(from, tuples.owner.namespace, tuples.channel, key, keyField, tuples.count);
    try (var client = tuples.cluster.connect()) {
      var summary = new TupleImport(file, tuples.id.given, client).run();
      tuples.output.print(summary, _ -> describe(summary));
    }
    return 0;
  }

  private static String describe(TupleImport.Summary summary) {
    return summary.putBefore() == 0
        ? "Put %,d tuples.%n".formatted(summary.put())
        : "Put %,d tuples. An earlier run had put the other %,d; a new --id would put all again.%n"
            .formatted(summary.put(), summary.putBefore());
  }
}
