package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command gives several nodes a single replica of each shard. */
class OneReplicaIT {
  @TempDir Path dir;
  @TempDir Path restored;

  @AfterEach
  void leaveNothingRunning() {
    Stream.of(dir, restored)
        .filter(LocalCluster::existsIn)
        .forEach(it -> LocalCluster.open(it).close());
  }

  @Test
  void twoNodesAreRefusedWithOneReplicaOrThree() {
    assertThat(fermata("up", "--dir", dir, "--port", 0, "--nodes", 2, "--shards", 1).fails())
        .contains("3 replicas need as many nodes");
    assertThat(fermata("up", "--dir", dir, "--port", 0, "--nodes", 2, "--replicas", 1).fails())
        .contains("One replica is for a cluster of one node");
  }

  @Test
  void theBackupOfASingleNodeIsRestoredWithThreeReplicas(@TempDir Path backups) {
    fermata("up", "--dir", dir, "--port", 0, "--nodes", 1, "--shards", 1).succeeds();
    var urls = LocalCluster.open(dir).urls();
    try (var client = Client.of(urls)) {
      client.transact("t", new Transaction().put("kept", "k", Map.of(), 1));
    }
    var file = backups.resolve("backup");
    fermata("backup", file, "--cluster", urls.getFirst()).succeeds();

    fermata("restore", file, "--dir", restored, "--port", 0).succeeds();

    try (var client = Client.of(LocalCluster.open(restored).urls())) {
      assertThat(client.cluster().at("/shards/0/replicas")).hasSize(3);
      assertThat(client.read(Query.of("kept")).count(0)).isOne();
    }
  }
}
