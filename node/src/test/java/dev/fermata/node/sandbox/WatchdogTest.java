package dev.fermata.node.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchdogTest implements Watchdog.Listener {
  private static final long NO_LIMIT = 1L << 50;

  private final List<String> slow = new CopyOnWriteArrayList<>();
  @AutoClose private final Watchdog watchdog = new Watchdog(this);

  @Override
  public void slow(List<String> workflows) {
    slow.addAll(workflows);
  }

  @Override
  public void stuck(String workflow, String location) {}

  private <T> T call(long cpuMillis, long bytes, Supplier<T> code) {
    return watchdog.guard().call(new Usage("w"), new Guard.Limits(cpuMillis, bytes), code);
  }

  private static long spin(long nanos) {
    long turns = 0;
    for (long end = System.nanoTime() + nanos; System.nanoTime() - end < 0; ) {
      turns++;
    }
    return turns;
  }

  @Test
  void stopsALoopInsideTheJdkAndReportsItAsSlow() {
    assertThatThrownBy(() -> call(200, NO_LIMIT, () -> LongStream.range(0, Long.MAX_VALUE).sum()))
        .isInstanceOf(Overrun.class)
        .hasMessageContaining("200 ms of CPU time");
    assertThat(Thread.currentThread().isInterrupted()).isFalse();
    assertThat(slow).contains("w");
  }

  @Test
  void stopsALeak() {
    Supplier<Object> leak =
        () -> {
          var kept = new ArrayList<Object>();
          while (kept.add(new long[10])) {
            Thread.onSpinWait();
          }
          return kept;
        };
    assertThatThrownBy(() -> call(NO_LIMIT, 1 << 20, leak)).hasMessageContaining("memory");
  }

  @Test
  void asksToYieldAndDoesNotChargeForTimeOffTheCpu() {
    Supplier<Boolean> sleeper =
        () -> {
          while (!slow.contains("w")) {
            LockSupport.parkNanos(10_000_000);
          }
          return watchdog.guard().shouldYield();
        };
    assertThat(call(40, NO_LIMIT, sleeper)).isTrue();
  }

  /** Calls end at about the moment at which they are stopped. */
  @Test
  void anErrorNeverEscapesFromItsCall() {
    int stopped = 0;
    for (int i = 0; stopped < 200; i++) {
      long nanos = i * 7_919L % 400 * 10_000 + (i % 50 == 0 ? 30_000_000 : 1_000_000);
      try {
        var _ = call(0, NO_LIMIT, () -> spin(nanos));
      } catch (Overrun _) {
        stopped++;
      }
      var _ = spin(100_000);
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  private static final class SlowToInitialize {
    static final long TURNS = spin(100_000_000);
  }

  @Test
  void doesNotBreakAClassOfTheHostByStoppingItsInitializer() {
    try {
      var _ = call(0, NO_LIMIT, () -> SlowToInitialize.TURNS);
    } catch (Overrun _) {
      // It may be stopped just before or after.
    }
    assertThat(SlowToInitialize.TURNS).isPositive();
  }

  private static final class NeededForParking {
    static final long TURNS = spin(300_000_000);
  }

  @Test
  void theSelfTestDoesNotStopItsThreadInsideAnInitializer() {
    var turns = new AtomicLong();
    Watchdog.stopOneThread(watchdog.jvmti, () -> turns.set(NeededForParking.TURNS));
    assertThat(turns).hasPositiveValue();
  }

  @Test
  void theCrashRecordTellsTheNextStartOnce(@TempDir Path folder) throws IOException {
    var file = folder.resolve("record");
    var first = new CrashRecord(file);
    first.write(List.of("a-long-name", "b"));
    first.write(List.of("c", "é"));

    assertThat(first.inherited()).isEmpty();
    assertThat(new CrashRecord(file).inherited()).containsExactly("c", "é");
    assertThat(new CrashRecord(file).inherited()).isEmpty();
  }
}
