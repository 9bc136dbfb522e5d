package dev.fermata.benchmarks.peers;

import dev.fermata.stubs.Clock;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Processes;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;

/** Puts one system under load, at one rate after another. It is the same code for every system. */
final class Trials {
  /** Load before each window, in which the number of open purchases reaches its level. */
  private static final Duration RAMP = Duration.ofSeconds(2);

  /** A system that is so far behind has failed, and more load would only take longer to clear. */
  private static final double MAX_BACKLOG_SECONDS = 4;

  /** For each purchase: enough to time them, and the same share of every system's work. */
  private static final double MIN_READS = 0.05;

  private static final int WARM_UP_STAGES = 4;
  private static final double WARM_UP_P99_MILLIS = 1000;

  private final SystemUnderTest system;
  private final Traffic traffic;
  private final double p99Millis;
  private final PrintStream out;
  private long seed;

  /** The CPU time used until some moment by the servers, and by this process. */
  private record Reading(long at, Duration servers, Duration driver) {}

  Trials(SystemUnderTest system, Traffic traffic, long seed, double p99Millis, PrintStream out) {
    this.system = system;
    this.traffic = traffic.withReads(Math.max(traffic.reads(), MIN_READS));
    this.seed = seed;
    this.p99Millis = p99Millis;
    this.out = out;
  }

  /** Rises from a quarter of the expected rate to three quarters, as far as the system follows. */
  void warmUp(double expectedRate, Duration time) throws IOException {
    double rate = expectedRate / 4;
    for (int stage = 0; stage < WARM_UP_STAGES && time.isPositive(); stage++) {
      var point = measure(rate, Duration.ZERO, time.dividedBy(WARM_UP_STAGES));
      out.println("  warming " + point);
      if (point.figures().isSustained(WARM_UP_P99_MILLIS)) {
        rate = Math.min(2 * rate, expectedRate * 3 / 4);
      }
    }
  }

  Point run(double rate, Duration time) throws IOException {
    var point = measure(rate, RAMP, time);
    out.println("          " + point);
    return point;
  }

  private Point measure(double offered, Duration ramp, Duration time) throws IOException {
    long rate = Math.max(1, Math.round(offered));
    var market = system.market(traffic, seed++);
    System.gc(); // The last trial's history must not be collected in this one's window.

    long start = Clock.LOCAL.now();
    long opens = start + traffic.approvalMillis() * 1000 + Await.micros(ramp);
    var whole = new Window(start, opens + Await.micros(time));
    var trading = market.trade((double) rate, whole);
    Clock.LOCAL.sleepUntil(opens);
    var before = reading();
    double maxBacklog = rate * (traffic.approvalMillis() / 1e3 + MAX_BACKLOG_SECONDS);
    var left = Duration.ofNanos(1000 * (whole.endedAt() - Clock.LOCAL.now()));
    boolean cutShort = Await.until(left, () -> system.driver().open() > maxBacklog);
    var after = reading();
    if (cutShort) {
      trading.complete(null);
    }
    trading.join();

    var window = new Window(before.at(), after.at());
    var figures = system.endTrial(whole, window);
    return new Point(
        rate,
        !cutShort && figures.isSustained(p99Millis),
        (double) after.servers().minus(before.servers()).toMillis() / Math.max(1, figures.ended()),
        after.driver().minus(before.driver()).toMillis() / 1e3 / window.seconds(),
        figures);
  }

  private Reading reading() {
    var servers = system.cpu();
    return new Reading(Clock.LOCAL.now(), servers, Processes.cpuOf(ProcessHandle.current()));
  }
}
