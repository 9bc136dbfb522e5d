package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitWorkTest {
  private static final int SLICE_TUPLES = 2;
  private static final int SLICES_IN_A_TASK = 8;
  private static final Budgets SMALL =
      new Budgets(64, 128, 4_096, 64 << 20, SLICE_TUPLES, 256 << 10, 16 << 20);

  private final ScriptedCluster cluster =
      new ScriptedCluster(1, SMALL).deploy(Map.of("shipper", "http://shipper"));
  private long readsSoFar;
  private long mostReads;

  @Test
  void aStepOfManySmallRecordsIsReadInSlices() {
    cluster.service = _ -> ScriptedCluster.status(202);
    IntStream.range(0, 1_000).forEach(n -> cluster.start("w" + n, "ask", 0));
    cluster.pass(Duration.ofSeconds(10));
    cluster.lane().admin().reshard(2, _ -> {});
    long readsBefore = cluster.reads;
    readsSoFar = readsBefore;
    cluster.scheduler.runUntil(
        () -> {
          mostReads = Math.max(mostReads, cluster.reads - readsSoFar);
          readsSoFar = cluster.reads;
          return readsSoFar - readsBefore > 1_000;
        },
        60_000);
    assertThat(readsSoFar - readsBefore).isGreaterThan(1_000);
    assertThat(mostReads).isLessThanOrEqualTo(SLICES_IN_A_TASK * (SLICE_TUPLES + 1));
  }
}
