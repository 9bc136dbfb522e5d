package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A node that has lost its record of the cluster is not blank. */
class LostViewIT {
  @Test
  void noClusterIsCreatedOverItsReplicas(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch)
      throws IOException {
    var plan = Plan.of(scratch).port(0).nodes(1).replicas(1).shards(1);
    try (var cluster = LocalCluster.up(plan.nodeFlags(List.of("--no-jit-warmup")));
        var client = Client.of(cluster.urls(), Duration.ofMinutes(2))) {
      client.transact("put", new Transaction().put("notes", "k", Map.of(), 1));
      cluster.kill("n1");
      Path record = Path.of(cluster.member("n1").data(), "node", "node");
      Path saved = Files.move(record, scratch.resolve("record"));
      cluster.restart("n1");

      var peers = List.of(cluster.member("n1").peer());
      assertThatThrownBy(() -> client.admin().found(peers, 8, 1))
          .hasMessageContaining("have replicas on disk");

      cluster.kill("n1");
      Files.move(saved, record);
      cluster.restart("n1");
      cluster.awaitLeaders();
      var take = new Transaction().take("notes", "k", Map.of(), 1);
      assertThat(client.transact("take", take).committed()).isTrue();
    }
  }
}
