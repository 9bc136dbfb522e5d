package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.cli.backup.Backup;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Workflows that are larger than any packet, on workers that are not their home's leader. */
class LargeWorkflowsIT {
  private static final String MEGABYTE = "x".repeat(1_000_000);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  private static Services services;
  private static LocalCluster cluster;
  private static Client client;

  @BeforeAll
  static void start() throws IOException {
    services = new Services(_ -> "{'text': '" + MEGABYTE + "'}");
    var plan = Plan.of(scratch.resolve("nodes")).port(0).shards(1);
    cluster = LocalCluster.up(plan.nodeFlags(List.of("--run-elsewhere")));
    client = Client.of(cluster.urls());
    var jar = Program.pack(List.of(LargeWorkflows.class)).toByteArray();
    client.admin().deploy(jar, Map.of("docs", services.url("docs")));
  }

  @AfterAll
  static void stop() {
    try (var _ = services;
        var _ = cluster) {
      client.close();
    }
  }

  @Test
  void tooManyAnswersHaltTheirWorkflowAndLeaveNoLargeValue() throws IOException {
    client.start("within", "gather", Map.of("count", 8));
    client.start("over", "gather", Map.of("count", 40));
    assertThat(client.await("within").committed()).isTrue();
    assertThat(client.await("over").reason()).isEqualTo("halted");
    assertThat(client.await("over").detail()).contains("LargeWorkflows.java", "outside answers");

    var largestPiece = new LongAccumulator(Math::max, 0);
    Backup.take(client, scratch.resolve("backup"), largestPiece::accumulate);
    assertThat(largestPiece.get()).isLessThan(4 << 20);
  }

  @Test
  void aHistoryOfFortyMegabytesReachesAWorkerOnAnotherNode() {
    put("large", MEGABYTE);
    client.start("reader", "reread", Map.of("count", 40));
    Await.require("its reads", () -> client.status("reader").events() == 40);
    var worker = Objects.requireNonNull(client.status("reader").worker());
    cluster.stop(worker);
    cluster.restart(worker);
    cluster.awaitLeaders();

    put("signal", "");
    var status = client.await("reader", Duration.ofSeconds(60));
    assertThat(status.result().asLong()).isEqualTo(40_000_000);
    assertThat(status.mostReplayed()).isEqualTo(40);
  }

  private static void put(String key, String text) {
    client.transact("put-" + key, new Transaction().put("docs", key, Map.of("text", text), 1));
  }
}
