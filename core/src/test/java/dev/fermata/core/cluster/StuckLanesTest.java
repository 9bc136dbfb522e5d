package dev.fermata.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.timing.ControlTimings;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class StuckLanesTest {
  private final StuckLanes lanes = new StuckLanes(3);

  @Test
  void aLaneIsStuckOnceTheOthersHaveRunForHalfAMinuteWithoutIt() {
    run(60, 0, 1, 2);
    run(29, 0, 2);
    assertThat(lanes.find()).isEmpty();
    run(2, 0, 2);
    assertThat(lanes.find()).containsExactly(1);
    lanes.tick(1);
    assertThat(lanes.find()).isEmpty();
  }

  private void run(int seconds, int... running) {
    for (long millis = 0; millis < seconds * 1_000L; millis += ControlTimings.TICK_MILLIS) {
      Arrays.stream(running).forEach(lanes::tick);
    }
  }
}
