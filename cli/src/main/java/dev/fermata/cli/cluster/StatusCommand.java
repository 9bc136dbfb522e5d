package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.ClusterText;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Shows nodes, shards, leaders, lag and what the cluster is busy with.",
      "It fails if a shard or the sequencer has no leader."
    },
    footer = {"%nExample:", "  fermata status --cluster http://127.0.0.1:7100"})
public final class StatusCommand implements Callable<Integer> {
  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var overview = client.cluster();
      if (overview.path("shards").isEmpty()) {
        throw new IllegalStateException("That node is in no cluster yet. See 'fermata init'.");
      }
      var activity = client.activity();
      output.print(
          new TreeMap<>(Map.of("cluster", overview, "activity", activity)),
          _ -> ClusterText.of(overview, activity));
      var groups = ClusterText.groupsOf(overview);
      groups.values().removeIf(group -> group.hasNonNull("leader"));
      if (!groups.isEmpty()) {
        throw new IllegalStateException(
            "Without a leader: " + String.join(", ", groups.keySet()) + ".");
      }
    }
    return 0;
  }
}
