package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Moves all replicas off a node, and returns once it can be stopped for good.",
      "Ctrl-C ends only the waiting."
    },
    footer = {"%nExample:", "  fermata drain n4"})
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int GONE = 410;

  record Result(String node, boolean draining, int replicas) {}

  @Parameters(
      paramLabel = "NODE",
      showDefaultValue = Visibility.NEVER,
      description = "The node's id.")
  private String node = "";

  @Option(names = "--undo", description = "Lets the node have replicas again.")
  private boolean undo;

  @Option(names = "--no-wait", description = "Returns at once.")
  private boolean noWait;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    try (var client = cluster.connect()) {
      int left = client.admin().drain(node, !undo);
      // Poll without repeating the request, so that an --undo from elsewhere is not overruled.
      for (int told = 0; left > 0 && !undo && !noWait; left = replicasLeft(client)) {
        if (left != told) {
          Output.tell("%s still has %d replicas...", node, left);
          told = left;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      var text =
          "%s has %d replicas, and is %sdraining.%n".formatted(node, left, undo ? "not " : "");
      output.print(new Result(node, !undo, left), _ -> text);
    }
    return 0;
  }

  private int replicasLeft(Client client) {
    try {
      return client.admin().drainProgress(node);
    } catch (RefusedException e) {
      if (e.status() == GONE) {
        return 0; // A node leaves the cluster only once it has no replicas.
      }
      throw e;
    }
  }
}
