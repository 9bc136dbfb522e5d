package dev.fermata.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.ClusterText;
import dev.fermata.client.RefusedException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "unsafe-trust-disk",
    aliases = "vouch",
    description = {
      "Declares, without proof, that a node's disk has all that the node ever acknowledged.",
      "It ends the wait of a shard that cannot prove that by itself. If the disk is an older copy, acknowledged commits can be lost."
    },
    footer = {"%nExample:", "  fermata unsafe-trust-disk n2 --yes"})
public final class TrustDiskCommand implements Callable<Integer> {
  private static final int NOT_FOUND = 404;

  @Parameters(
      paramLabel = "NODE",
      showDefaultValue = Visibility.NEVER,
      description = "The node's id.")
  private String node = "";

  @Option(
      names = "--yes",
      description = "Without this, it only shows what the node is waiting for.")
  private boolean yes;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    var overview = overview();
    var url =
        overview
            .path("nodes")
            .valueStream()
            .filter(member -> member.path("id").asText().equals(node))
            .map(member -> member.path("http").asText())
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("The cluster has no node '" + node + "'."));
    if (!yes) {
      System.err.print(ClusterText.obstacles(overview, node::equals));
      throw new IllegalStateException(
          "Nothing was done. Add --yes only if the disk of "
              + node
              + " was never restored, copied or replaced.");
    }
    // A node trusts only its own disk, so the request must not fail over to another node.
    try (var client = cluster.connectTo(List.of(url))) {
      output.print(
          client.admin().vouch(node),
          done ->
              "Trusted the disk for the %d replicas on %s.%n"
                  .formatted(done.path("groups").size(), node));
    } catch (RefusedException e) {
      if (e.status() == NOT_FOUND) {
        throw new IllegalStateException(
            "Nothing was done: the node at %s is too old to check that it is %s. Make sure of that, and use the command of its own build."
                .formatted(url, node),
            e);
      }
      throw e;
    }
    return 0;
  }

  private JsonNode overview() {
    try (var client = cluster.connect()) {
      return client.cluster();
    }
  }
}
