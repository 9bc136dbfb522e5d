package dev.fermata.testkit.worker;

import static dev.fermata.testkit.worker.NearLimits.ECHO;
import static dev.fermata.testkit.worker.NearLimits.GATE;
import static dev.fermata.testkit.worker.NearLimits.ITEMS;
import static dev.fermata.testkit.worker.NearLimits.MOST_OF_A_MIB;
import static dev.fermata.testkit.worker.NearLimits.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.worker.NearLimits.Counts;
import dev.fermata.testkit.worker.NearLimits.Item;
import dev.fermata.testkit.worker.NearLimits.None;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A workflow at 95% of a limit in docs/limits.md commits, with a checkpoint due and across a
 * failover. {@link LargeAppendsTest} has the open requests.
 */
class NearLimitsTest {
  private static final None NONE = new None();

  private final TestCluster cluster = TestCluster.of(NearLimits.class);
  private final Stub<Item, Item> mirror = cluster.stub(ECHO, Item.class).answer(item -> item);

  @ParameterizedTest
  @CsvSource({"waits, 1", "computing, 1", "branches, 9500", "calls, 19000", "stagedTuples, 1"})
  void commits(String type, int result) {
    assertThat(acrossAFailover(type, NONE).result(Integer.class)).isEqualTo(result);
  }

  @Test
  void matchedBytes() {
    cluster.put(ITEMS, item(0, MOST_OF_A_MIB));

    acrossAFailover("matchedBytes", NONE).committed();
  }

  @Test
  void oneTupleRequestAndResult() {
    assertThat(acrossAFailover("largeValues", NONE).result(Item.class).text())
        .hasSize(MOST_OF_A_MIB);
  }

  @Test
  void callsAfterTheCommit() {
    acrossAFailover("callsAfterTheCommit", NONE).committed().delivered();

    assertThat(mirror.requests()).hasSize(950);
  }

  @ParameterizedTest
  @CsvSource({"128, 486, 1", "30, 600, 1", "1000, 0, 1900"})
  void counts(int ranges, int tuplesEach, int changes) {
    IntStream.range(0, tuplesEach).forEach(n -> cluster.put(ITEMS, item(n, 0)));

    var run = acrossAFailover("counts", new Counts(ranges, tuplesEach, changes));
    assertThat(run.result(Integer.class)).isEqualTo(ranges * tuplesEach);
  }

  private Run acrossAFailover(String type, Record input) {
    var run = cluster.start(type, input);
    cluster.skip(Duration.ofMinutes(5));
    cluster.failOver();
    cluster.put(GATE, NONE);
    run.committed();
    assertThat(run.status().getMostReplayed()).isLessThanOrEqualTo(10_000);
    return run;
  }
}
