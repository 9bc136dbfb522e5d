package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.ClusterText;
import dev.fermata.client.Client;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reshard",
    description = {
      "Raises the number of shards while the cluster works, and returns when that is done.",
      "Ctrl-C ends only the waiting. Doubling the number keeps the shards equal in size."
    },
    footer = {"%nExample:", "  fermata reshard --shards 16"})
public final class ReshardCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  record Result(int shards) {}

  @Option(
      names = "--shards",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The new number of shards.")
  private int shards;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    try (var client = cluster.connect()) {
      reshard(client, shards);
      output.print(new Result(shards), _ -> "The cluster has %d shards.%n".formatted(shards));
    }
    return 0;
  }

  /** Reshards and waits, and prints the progress on standard error. */
  public static void reshard(Client client, int shards) throws InterruptedException {
    var told = "";
    for (int serving = client.admin().reshard(shards); serving < shards; ) {
      Thread.sleep(POLL_INTERVAL);
      var cluster = client.cluster();
      serving = cluster.path("shards").size();
      var progress = ClusterText.resharding(cluster).strip();
      if (!progress.isEmpty() && !progress.equals(told)) {
        Output.tell("%s", progress);
        told = progress;
      }
    }
  }
}
