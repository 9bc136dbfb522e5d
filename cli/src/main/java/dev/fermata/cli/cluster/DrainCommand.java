package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Admin.DrainStatus;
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
      "Moves all replicas off a node, and waits for its at-most-once calls. It can then be switched off.",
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
      if (!undo && !noWait) {
        awaitEnd(client);
        left = 0;
      }
      var text =
          "%s has %d replicas, and is %sdraining.%n".formatted(node, left, undo ? "not " : "");
      output.print(new Result(node, !undo, left), _ -> text);
    }
    return 0;
  }

  /** Polls without repeating the request, so that an --undo from elsewhere is not overruled. */
  private void awaitEnd(Client client) throws InterruptedException {
    int told = -1;
    for (var left = status(client); !left.isDone(); left = status(client)) {
      if (left.replicas() != told) {
        told = left.replicas();
        Output.tell(
            "%s %s...",
            node, told == 0 ? "ends its outside calls" : "still has " + told + " replicas");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private DrainStatus status(Client client) {
    try {
      return client.admin().drainStatus(node);
    } catch (RefusedException e) {
      if (e.status() == GONE) {
        // A node leaves the cluster only once it is down, and has no replicas.
        return new DrainStatus(0, false);
      }
      throw e;
    }
  }
}
