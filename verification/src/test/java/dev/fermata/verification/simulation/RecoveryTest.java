package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.simulation.load.SteadyTrade;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Run other seeds with {@code -Dseed=N}. */
class RecoveryTest {
  @ParameterizedTest(name = "{0} keys, {1} suppliers, {2} reads")
  @CsvSource({"200, 3, 0", "20, 3, 4", "1, 10, 1"})
  void aFreezeLeavesNoTraceAfterTenSeconds(int keys, int suppliers, int reads) {
    var result = Recovery.run(Long.getLong("seed", 1), new SteadyTrade.Mix(keys, suppliers, reads));
    System.out.println(result.lines());
    assertThat(result.failures()).isEmpty();
  }
}
