package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Bench;
import dev.fermata.benchmarks.purchase.Load;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SlowDisk;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * Normal trade, then the same with a supplier or a disk that holds it up, then normal trade again.
 */
final class Overload implements Scenario {
  private static final double NORMAL_SHARE = 0.5;
  private static final int RETRIES = 3;
  private static final Duration NORMAL = Duration.ofSeconds(20);
  private static final Duration QUOTE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SLOW_SYNC = Duration.ofMillis(300);
  private static final double THROUGHPUT_SHARE = 0.8;
  private static final double RECOVERY_SECONDS = 10;

  /** Latency is normal in a second whose p99 is within this factor of the p99 before. */
  private static final double NORMAL_SLOWDOWN = 3;

  /** Memory is bounded if the trouble's second half adds no more than this. */
  private static final double MEMORY_GROWTH = 1.25;

  private enum Variant {
    /** One supplier of each purchase never answers. */
    SILENT_SUPPLIER,
    /** One node's disk takes long over each sync. */
    SLOW_DISK
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var variants = terms.chosen(Variant.values());
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      var asked = terms.load();
      var brief =
          new Load(
              asked.traffic(),
              asked.rate(),
              Duration.ofSeconds(5),
              Duration.ofSeconds(10),
              asked.seed());
      var bench = new Bench(rig);
      bench.measure(asked, card.section("warm-up"));
      double best = bench.findSustainedRate(brief, terms.p99Millis(), card.section("search"));
      if (best == 0) {
        throw new IllegalStateException(
            "No rate was sustained. Free the machine, or raise --p99-ms.");
      }
      for (var variant : variants) {
        trouble(rig, variant, asked.at(best), card.section(Terms.label(variant)));
      }
    }
  }

  private void trouble(Rig rig, Variant variant, Load best, Scorecard card) throws IOException {
    best.traffic().tune(rig.stubs());
    var market = Market.open(rig.driver(), rig.phase(), best.traffic(), best.seed());
    double normalRate = best.rate() * NORMAL_SHARE;
    boolean silent = variant == Variant.SILENT_SUPPLIER;
    // Also in the normal phases, whose last purchases may meet the silent supplier.
    UnaryOperator<Purchase> vary = silent ? some -> some.quoting(0, QUOTE_TIMEOUT) : same -> same;
    var before = next(rig, NORMAL);
    market.trade(normalRate, before, 0, vary).join();

    var during = next(rig, best.duration());
    var suppliers = Behaviour.PROMPT.after(best.traffic().stubMillis());
    rig.stubs().behave(Service.SUPPLIER, suppliers.silentAs(silent ? "s1" : null));
    var trading = market.trade(normalRate, during, RETRIES, vary);
    var secondHalf = secondHalf(during);
    long halfwayBytes;
    try (var disk = variant == Variant.SLOW_DISK ? slowDisk(rig) : null) {
      rig.driver().clock().sleepUntil(secondHalf.beganAt());
      halfwayBytes = rig.processes().residentBytes();
      trading.join();
      if (disk != null) {
        card.atLeast("delayedSyncs", disk.delayedSyncs(), during.seconds());
      }
    }
    long finalBytes = rig.processes().residentBytes();

    rig.stubs().behave(Service.SUPPLIER, suppliers);
    var after = next(rig, NORMAL);
    market.trade(normalRate, after, 0, vary).join();

    var history = rig.endPhase(market.seededChannels());
    var troubled = Figures.of(history, secondHalf);
    card.note(troubled);
    card.atLeast("throughputShare", troubled.commitsPerSecond() / normalRate, THROUGHPUT_SHARE);
    card.note("residentMiB", finalBytes >> 20);
    card.atMost("memoryGrowth", (double) finalBytes / halfwayBytes, MEMORY_GROWTH);
    double normalP99 = Figures.of(history, secondHalf(before)).answerToAck().p99();
    card.atMost("recoverySeconds", recoverySeconds(history, after, normalP99), RECOVERY_SECONDS);
    card.checked(rig.check(history, (long) (normalRate * before.seconds())));
  }

  /** That of the control group's leader, which every commit needs. */
  private static SlowDisk slowDisk(Rig rig) throws IOException {
    var node = Layout.of(rig.driver()).sequencer().leader().orElseThrow();
    return rig.processes().slowDisk(node, SLOW_SYNC);
  }

  /** The seconds until the first of three in a row in which latency is normal. */
  private static double recoverySeconds(History history, Window after, double normalP99) {
    int calmSince = 0;
    for (int second = 0; second < after.seconds() && second - calmSince < 3; second++) {
      long from = after.beganAt() + second * 1_000_000L;
      var figures = Figures.of(history, new Window(from, from + 1_000_000));
      if (!figures.isSustained(normalP99 * NORMAL_SLOWDOWN)) {
        calmSince = second + 1;
      }
    }
    return calmSince;
  }

  private static Window next(Rig rig, Duration time) {
    return new Window(rig.now(), rig.now() + Await.micros(time));
  }

  private static Window secondHalf(Window window) {
    return new Window((window.beganAt() + window.endedAt()) / 2, window.endedAt());
  }
}
