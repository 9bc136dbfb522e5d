package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * The seeds of {@link SimulationTest} that show open bugs. A change of timing gives them other
 * stories.
 */
class OpenSeedsTest {
  static final Set<Long> SEEDS = Set.of(1696L);

  @Test
  void aGroupNamesTheLostNodeThatItWaitsFor() {
    assertPasses(1696);
  }

  private static void assertPasses(long seed) {
    var report = Simulation.run(seed);
    assertThat(report.passed()).as("%s", report).isTrue();
  }
}
