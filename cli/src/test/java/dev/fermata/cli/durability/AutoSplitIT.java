package dev.fermata.cli.durability;

import dev.fermata.client.Client;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AutoSplitIT {
  @Test
  void aShardThatHasGrownOnDiskSplitsByItself(@TempDir Path dir) {
    try (var cluster = LocalCluster.up(Plan.of(dir).nodes(1).shards(1).replicas(1).port(0));
        var client = Client.of(cluster.urls())) {
      client.admin().reshardAutomatically(10, Duration.ofSeconds(1), 2);
      ReshardingSpaceIT.putBlobs(client);

      Await.require("two shards", () -> client.cluster().path("shards").size() == 2);
    }
  }
}
