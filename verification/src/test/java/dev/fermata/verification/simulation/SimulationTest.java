package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.stories.Story;
import dev.fermata.verification.simulation.world.CoveragePoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** 2,048 on the 32 cores of CI. Elsewhere, few enough to wait for. */
  private static final int SEEDS =
      System.getenv("CI") != null ? Math.max(200, 64 * CORES) : Math.clamp(16L * CORES, 100, 400);

  @Test
  void everyPromiseHoldsThroughEveryFaultAndOnEveryPath() {
    var seedRunner = SeedRunner.run(1, SEEDS, CORES, 5, System.out::println);
    System.out.println(seedRunner);
    assertThat(seedRunner.failed()).isEmpty();
    // One seed in a hundred has a prepare come late enough to be logged after its settlement.
    assertThat(seedRunner.missed())
        .filteredOn(it -> it != CoveragePoint.FAILING_ARCHIVE && it != CoveragePoint.PROMOTED)
        .isSubsetOf(SEEDS < 1_000 ? List.of(CoveragePoint.PREPARE_AFTER_SETTLEMENT) : List.of());
  }

  @Test
  void everyPromiseHoldsWithAnArchiveAndAfterItsPromotion() {
    long seeds = Math.max(64, SeedRunner.withAnArchive(SEEDS));
    var seedRunner = SeedRunner.run(-seeds, seeds, CORES, 5, System.out::println);
    System.out.println(seedRunner);
    assertThat(seedRunner.failed()).isEmpty();
    assertThat(seedRunner.missed())
        .doesNotContain(
            CoveragePoint.FAILING_ARCHIVE,
            CoveragePoint.PROMOTED,
            CoveragePoint.RESTORED_RUNNING,
            CoveragePoint.RESHARDED,
            CoveragePoint.TOKEN_REDEEMED,
            CoveragePoint.TICKET,
            CoveragePoint.CONFIRM,
            CoveragePoint.MESSAGE_ANSWERED,
            CoveragePoint.MIGRATION,
            CoveragePoint.SALES_DONE,
            CoveragePoint.DOSSIERS_DONE,
            CoveragePoint.SHARED_BUSINESS_KEY,
            CoveragePoint.REVOKED_USE,
            CoveragePoint.TENANTS_RESTORED);
    if (SEEDS >= 1_000) {
      assertThat(seedRunner.missed()).doesNotContain(Fault.values());
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyPromiseHoldsInEachStory(Story story) {
    assertThat(
            SeedRunner.run(
                    story.firstSeed(), Story.seedsBeside(SEEDS), CORES, 5, System.out::println)
                .failed())
        .isEmpty();
  }

  /** In this seed a run was loaded and refused for ever, and so no virtual time passed. */
  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRunWhoseCommitsAreRefusedDoesNotSpin() {
    assertThat(Simulation.run(7_100_407).passed()).isTrue();
  }

  @Test
  void aSeedTellsTheSameStoryTwiceAndTracingChangesNothing() {
    var first = new ArrayList<String>();
    var second = new ArrayList<String>();
    var traced = Simulation.run(7, first::add);
    Simulation.run(7, second::add);
    assertThat(second).isEqualTo(first);
    assertThat(Simulation.run(7)).isEqualTo(traced);
  }

  /** Identity hashes and the order of {@code Set.of} differ there. */
  @Test
  void seedsRunTheSameInAnotherJvm() throws IOException {
    var java = ProcessHandle.current().info().command().orElseThrow();
    var other =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Digests.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    var here = Digests.ofSomeSeeds();
    try (var output = other.inputReader()) {
      assertThat(output.lines().toList()).endsWith(here);
    }
  }

  @Test
  void anIdleNodeCostsNoMoreAmongThreeHundredThanAmongThirty() {
    var small = IdleTraffic.measure(30, 6);
    var large = IdleTraffic.measure(300, 64);
    System.out.println(small + "\n" + large);
    assertThat(large.bareRate()).isBetween(1L, small.bareRate() * 5 / 4);
    assertThat(large.bareRate()).isLessThanOrEqualTo(10);
    // With six shards, all nodes with replicas but one are in the control group, and do not count.
    long usualReplicaRate = IdleTraffic.measure(30, 12).replicaRate();
    assertThat(large.replicaRate()).isLessThanOrEqualTo(Math.min(usualReplicaRate * 5 / 4, 397));
    assertThat(large.maxPeers()).isLessThanOrEqualTo(Math.min(small.maxPeers(), 1));
    assertThat(large.elections()).isLessThanOrEqualTo(2 * (64 + 1));
  }

  static final class Digests {
    private Digests() {}

    static String ofSomeSeeds() {
      return LongStream.rangeClosed(1, 12)
          .mapToObj(Simulation::run)
          .map(Report::digest)
          .toList()
          .toString();
    }

    public static void main(String[] arguments) {
      System.out.println(ofSomeSeeds());
    }
  }
}
