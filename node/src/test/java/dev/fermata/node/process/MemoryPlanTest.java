package dev.fermata.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class MemoryPlanTest {
  /** A pod without a limit for CPU sees all of its machine's cores, and would like four. */
  @ParameterizedTest
  @CsvSource({"3, 1", "4, 2", "8, 3", "16, 4"})
  void theDefaultsFitAContainer(long gibibytes, int sandboxes) {
    long limit = gibibytes << 30;
    var options = CommandLine.populateCommand(new Options(), "--id=n", "--data=d", "--lanes=4");
    var plan = options.memoryPlan(limit, limit * 2 / 5);

    assertThat(plan.sandboxes(4)).isEqualTo(sandboxes);
    assertThat(plan.bytesWith(sandboxes)).isLessThan(limit);
  }
}
