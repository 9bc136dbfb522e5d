package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.simulation.Simulation;
import org.junit.jupiter.api.Test;

/** A seed of the story {@code PostedFlood}, whose service posts its answers slowly. */
class SuddenFloodTest {
  @Test
  void whatIsAcceptedInTheFirstSecondsOfAFloodDoesNotTimeOut() {
    var report = Simulation.run(3_000_000_002_013L);

    assertThat(report.passed()).as("%s", report).isTrue();
  }
}
