package dev.fermata.benchmarks.yardstick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class ChangeTest {
  @Test
  void noiseThatHitsBothBuildsCancelsOut() {
    var change = Change.between(new double[] {100, 200, 150}, new double[] {90, 180, 135});

    assertThat(change.percent()).isCloseTo(-10, within(1e-9));
    assertThat(change.errorPercent()).isCloseTo(0, within(1e-9));
  }

  @Test
  void noiseThatHitsOneBuildShowsAsTheError() {
    var change = Change.between(new double[] {100, 110}, new double[] {110, 100});

    assertThat(change.percent()).isCloseTo(0, within(1e-9));
    assertThat(change.errorPercent()).isCloseTo(9.5, within(0.1));
  }
}
