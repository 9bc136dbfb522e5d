package dev.fermata.testkit.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Admission;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.Scheduler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int FLOOD = 10_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final MemoryLoop loop = scheduler.newLoop();
  private final Admission admission = new Admission(loop);

  @Test
  void aPunctualLaneRefusesNothing() {
    assertThat(admitted(FLOOD, 0)).isEqualTo(FLOOD);
  }

  @Test
  void aStallAtAModestRateRefusesNothing() {
    assertThat(admitted(200, 800)).isEqualTo(200);
  }

  @Test
  void aLaneThatStaysLateAdmitsNoMoreHoweverLongItWaits() {
    assertThat(admitted(FLOOD, 100)).isLessThan(FLOOD / 10);
    scheduler.runFor(60_000);
    assertThat(admitted(FLOOD, 100)).isZero();
  }

  @Test
  void aLullEarnsLittleAndALongCalmEarnsAllBack() {
    long whole = admitted(FLOOD, 100);
    assertThat(admittedAfterCalmOf(100)).isLessThan(10);
    assertThat(admittedAfterCalmOf(60_000)).isEqualTo(whole);
  }

  @Test
  void aLaneThatIsSecondsLateRefusesAtOnce() {
    assertThat(admitted(1, 3_000)).isZero();
  }

  private long admittedAfterCalmOf(long millis) {
    scheduler.runFor(millis);
    assertThat(admitted(1, 0)).isOne();
    return admitted(FLOOD, 100);
  }

  private long admitted(int offered, long lagMillis) {
    loop.setLagMillis(lagMillis);
    return IntStream.range(0, offered).filter(_ -> admission.admits(false)).count();
  }
}
