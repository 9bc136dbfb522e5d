package dev.fermata.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.DetectorTimings;
import org.junit.jupiter.api.Test;

/** A node of two lanes watches a peer that answers nothing. */
class FailureDetectorTest {
  private final FailureDetector detector = new FailureDetector(Timings.DEFAULT);
  private long millis;

  @Test
  void aPeerIsSuspectedByTheLaneThatPingsIt() {
    runLaneOne(60_000, false);
    runLaneOne(500, true);
    assertThat(detector.isSuspect("peer")).isTrue();
  }

  /** The answer may lie unread in the socket of lane 0. */
  @Test
  void butNotWhileThatLaneIsStalled() {
    detector.heardFrom("peer");
    runLaneOne(60_000, false);

    detector.pinged("peer", 0);
    runLaneOne(500, false);

    assertThat(detector.isSuspect("peer")).isFalse();
  }

  private void runLaneOne(long forMillis, boolean pings) {
    for (long end = millis + forMillis; millis < end; millis += DetectorTimings.TICK_MILLIS) {
      detector.tick(1, millis);
      if (pings) {
        detector.pinged("peer", 1);
      }
    }
  }
}
