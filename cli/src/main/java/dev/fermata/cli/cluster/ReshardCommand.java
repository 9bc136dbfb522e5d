package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.ClusterText;
import dev.fermata.client.Client;
import dev.fermata.node.process.Durations;
import dev.fermata.node.process.Sizes;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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
    footer = {"%nExample:", "  fermata reshard --shards 16", "  fermata reshard --auto"})
public final class ReshardCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  record Result(int shards) {}

  static final class Automatic {
    @Option(
        names = "--auto",
        required = true,
        description = "Has the cluster add shards by itself, as data and nodes grow.")
    boolean chosen;

    @Option(
        names = "--shard-size",
        paramLabel = "SIZE",
        converter = Sizes.class,
        defaultValue = "10G",
        description = "The size on disk above which the median shard is too large.")
    long shardBytes;

    @Option(
        names = "--after",
        paramLabel = "DURATION",
        converter = Durations.class,
        defaultValue = "5m",
        description = "For how long more shards must have been needed.")
    Duration after = Duration.ZERO;

    @Option(
        names = "--max-shards",
        defaultValue = "1024",
        description = "The most that it goes to.")
    int maxShards;
  }

  @Option(
      names = "--shards",
      showDefaultValue = Visibility.NEVER,
      description = "The new number of shards. The cluster then adds none by itself.")
  private @Nullable Integer shards;

  @ArgGroup(exclusive = false)
  private @Nullable Automatic automatic;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    if ((shards == null) == (automatic == null)) {
      throw new IllegalArgumentException("Give either --shards or --auto.");
    }
    try (var client = cluster.connect()) {
      if (shards != null) {
        reshard(client, shards);
        output.print(new Result(shards), _ -> "The cluster has %d shards.%n".formatted(shards));
      } else if (automatic != null) {
        int serving =
            client
                .admin()
                .reshardAutomatically(
                    automatic.shardBytes >> 20, automatic.after, automatic.maxShards);
        output.print(
            new Result(serving),
            _ -> "The cluster has %d shards, and adds more by itself.%n".formatted(serving));
      }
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
