package dev.fermata.testkit.calls;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Command;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker keeps a waiting workflow in memory only where that has lately spared it a replay. */
class IdleRunsTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(1).deploy(Map.of("shipper", "http://shipper"));
  private int started;
  private int appends;

  @Test
  void aWaitThatOutlastsTheCacheIsNotKeptUntilItBecomesShorter() {
    cluster.latencyMillis = 60_000;
    start("ask", 160);
    assertThat(cluster.lane().workflowsInMemory()).isEqualTo(160);
    cluster.pass(ofSeconds(70));

    var dropped = start("ask", 160);
    assertThat(cluster.lane().workflowsInMemory()).isEqualTo(16);
    start("ship", 20);
    assertThat(cluster.lane().workflowsInMemory()).as("another type").isEqualTo(36);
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

  @Test
  void aRunParksAtOnceWhereOthersHaveWaitedInVainUntilThatWaitBecomesShorter() {
    cluster.onProposal(
        it -> appends += it instanceof Command command && command.getHome().hasAppend() ? 1 : 0);
    assertThat(earlyAppendsOf(160, 10)).as("only those that make the calls").isEqualTo(160);
    assertThat(earlyAppendsOf(160, 10)).as("all park but a sample").isEqualTo(160 + 144);

    var _ = earlyAppendsOf(160, 1);
    assertThat(earlyAppendsOf(100, 1)).isEqualTo(100);
  }

  /** Runs workflows to their ends, and counts the appends of their first half second. */
  private int earlyAppendsOf(int count, int restSeconds) {
    appends = 0;
    var ids = start("askWhileResting", count, restSeconds);
    int early = appends;
    cluster.pass(ofSeconds(restSeconds + 1));
    assertThat(ids).allMatch(id -> cluster.result(id).equals("answered"));
    return early;
  }

  private List<String> start(String type, int count) {
    return start(type, count, 1);
  }

  private List<String> start(String type, int count, int attempts) {
    var ids = IntStream.range(0, count).mapToObj(_ -> "w" + ++started).toList();
    ids.forEach(id -> cluster.start(id, type, attempts));
    cluster.pass(ofMillis(500));
    return ids;
  }
}
