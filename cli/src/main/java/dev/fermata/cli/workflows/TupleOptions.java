package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.cli.options.ChannelOwner;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.WorkflowText;
import dev.fermata.client.Transaction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code put} and {@code take} have in common. Each is a transaction of one operation. */
final class TupleOptions {
  @Parameters(
      index = "0",
      paramLabel = "CHANNEL",
      showDefaultValue = Visibility.NEVER,
      description = "The channel's name.")
  String channel = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "KEY",
      showDefaultValue = Visibility.NEVER,
      description = "The channel's key.")
  @Nullable String key;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The tuple to put, or the fields of those to take.")
  JsonNode fields = JsonNodeFactory.instance.objectNode();

  @Option(names = "--count", description = "How many copies.")
  long count = 1;

  @Mixin ChannelOwner owner = new ChannelOwner();
  @Mixin WorkflowId id = new WorkflowId();

  @Mixin ClusterUrls cluster = new ClusterUrls();
  @Mixin Output output = new Output();

  String requiredKey() {
    if (key == null || (key.startsWith("{") && fields.isEmpty())) {
      throw new IllegalArgumentException(
          "The key is missing. Give the channel, the key and then the JSON, as in: stock i7 '{}'");
    }
    return key;
  }

  /** Returns the exit code. */
  int run(Transaction transaction) {
    try (var client = cluster.connect()) {
      var status = id.begin(chosen -> client.transact(chosen, transaction));
      output.print(status, WorkflowText::outcome);
      return status.committed() ? 0 : 1;
    }
  }
}
