package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.stories.Story;
import dev.fermata.verification.simulation.world.CoveragePoint;
import java.util.List;
import org.junit.jupiter.api.Test;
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
}
