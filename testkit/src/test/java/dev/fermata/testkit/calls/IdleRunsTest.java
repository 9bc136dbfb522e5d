package dev.fermata.testkit.calls;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker keeps a waiting workflow in memory only where that has lately spared it a replay. */
class IdleRunsTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(1).deploy(Map.of("shipper", "http://shipper"));
  private int started;

  @Test
  void aWaitThatOutlastsTheCacheIsNotKeptUntilItBecomesShorter() {
    cluster.latencyMillis = 60_000;
    start("ask", 160);
    assertThat(cluster.lane().workflowsInMemory()).isEqualTo(160);
    cluster.pass(ofSeconds(70));

    var dropped = start("ask", 160);
    assertThat(cluster.lane().workflowsInMemory()).isEqualTo(10);
    start("ship", 20);
    assertThat(cluster.lane().workflowsInMemory()).as("another type").isEqualTo(30);
    cluster.pass(ofSeconds(70));
    assertThat(dropped).allMatch(id -> cluster.status(id).getEnding().getCommitted());

    cluster.latencyMillis = 5_000;
    start("ask", 320);
    cluster.pass(ofSeconds(10));
    var kept = start("ask", 100);
    cluster.pass(ofSeconds(10));
    assertThat(kept)
        .map(cluster::status)
        .allMatch(status -> status.getEnding().getCommitted() && status.getResumes() == 0);
  }

  private List<String> start(String type, int count) {
    var ids = IntStream.range(0, count).mapToObj(_ -> "w" + ++started).toList();
    ids.forEach(id -> cluster.start(id, type, 1));
    cluster.pass(ofMillis(500));
    return ids;
  }
}
