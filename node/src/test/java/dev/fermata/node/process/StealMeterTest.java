package dev.fermata.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealMeterTest {
  private final StealMeter meter = new StealMeter();
  private long idle = 1_000;
  private long stolen = 9_000;

  @Test
  void itFollowsLastingStealButNeitherThePastNorABurst() {
    assertThat(pass(1, 0)).isZero();
    assertThat(pass(1, 100)).isLessThan(200);
    assertThat(pass(60, 40)).isEqualTo(400);
    assertThat(meter.hasTimeToSpare()).isTrue();
    assertThat(pass(60, 0)).isZero();
  }

  @Test
  void aBusyMachineReportsItsStealAndThatItHasNoTimeToSpare() {
    int report = 0;
    for (int n = 1; n < 30; n++) {
      report = meter.add("cpu  %d 0 0 %d 0 0 0 %d".formatted(50 * n, 10 * n, 40 * n));
    }
    assertThat(report).isBetween(380, 400);
    assertThat(meter.hasTimeToSpare()).isFalse();
  }

  @Test
  void aKernelWithoutTheColumnReportsNone() {
    assertThat(meter.add("cpu  1 2 3 4")).isZero();
  }

  private int pass(int periods, int percent) {
    int permille = 0;
    for (int period = 0; period < periods; period++) {
      idle += 100 - percent;
      stolen += percent;
      permille = meter.add("cpu  5 0 5 %d 0 0 0 %d 7 7".formatted(idle, stolen));
    }
    return permille;
  }
}
