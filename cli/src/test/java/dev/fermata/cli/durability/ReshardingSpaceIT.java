package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How much of the disk the states take once a resharding has ended. */
class ReshardingSpaceIT {
  record Blob(String text) {}

  /** Enough for the sweeps, and for a few flushes. */
  private static final Duration SETTLING = Duration.ofSeconds(12);

  /** The size of the text of all blobs. */
  private static final long BLOB_BYTES = 20_000_000;

  /**
   * A shard holds each blob three times: twice for its tuple, and once for the change feed. So two
   * halves need three times the blobs, and uncompacted they take six.
   */
  @Test
  void everyReplicaFreesTheTuplesThatASplitGaveAway(@TempDir Path dir) {
    try (var cluster = LocalCluster.up(Plan.of(dir).nodes(3).shards(1).replicas(3).port(0));
        var client = Client.of(cluster.urls())) {
      putBlobs(client);
      Await.sleep(SETTLING);

      Await.require("two shards", () -> client.admin().reshard(2) == 2);
      Await.sleep(SETTLING);

      for (var node : cluster.members()) {
        var states = new File(node.data(), "state");
        Await.require(node.id() + " to free the space", () -> sizeOf(states) < 4.5 * BLOB_BYTES);
      }
    }
  }

  @Test
  void theSpaceThatASplitTakesIsGivenBack(@TempDir Path dir) {
    try (var cluster = LocalCluster.up(Plan.of(dir).nodes(1).shards(1).replicas(1).port(0));
        var client = Client.of(cluster.urls())) {
      putBlobs(client);
      var states = new File(cluster.members().getFirst().data(), "state");
      Await.sleep(SETTLING);
      long before = sizeOf(states);

      Await.require("eight shards", () -> client.admin().reshard(8) == 8);
      Await.sleep(SETTLING);

      assertThat(sizeOf(states)).as("bytes of state after the resharding").isLessThan(2 * before);
    }
  }

  static void putBlobs(Client client) {
    var random = new Random(1);
    var bytes = new byte[150_000];
    for (int i = 0; i < 100; i++) {
      random.nextBytes(bytes);
      var blob = new Blob(Base64.getEncoder().encodeToString(bytes));
      var channel = Channels.named("blobs", Blob.class).at("k" + i);
      client.transact("put-" + i, new Transaction().put(channel, blob, 1));
    }
  }

  private static long sizeOf(File file) {
    var inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(it -> sizeOf(it)).sum();
  }
}
