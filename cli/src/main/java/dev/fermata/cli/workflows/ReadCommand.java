package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ChannelOwner;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Query;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "read",
    description = "Reads committed tuples, all from one snapshot.",
    footer = {
      "%nExamples:",
      "  fermata read stock",
      "  fermata read orders b3 --match '{\"supplier\": \"s1\"}'"
    })
public final class ReadCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "CHANNEL",
      showDefaultValue = Visibility.NEVER,
      description = "The channel's name.")
  private String channel = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "KEY",
      description = "Its key. Every key if left out.")
  private @Nullable String key;

  @Option(names = "--match", paramLabel = "JSON", description = "The fields that must be equal.")
  private @Nullable JsonNode match;

  @Mixin private ChannelOwner owner = new ChannelOwner();
  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var snapshot = client.read(new Query(channel, key, match, owner.namespace));
      var table = new Table("KEY", "COUNT", "TUPLE");
      snapshot.results().getFirst().forEach(row -> table.add(row.key(), row.count(), row.tuple()));
      output.print(snapshot, _ -> table.toString());
    }
    return 0;
  }
}
