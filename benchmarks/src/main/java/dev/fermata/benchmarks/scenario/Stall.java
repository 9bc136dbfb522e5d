package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Bench;
import dev.fermata.benchmarks.purchase.Load;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * A stall must not become a lasting collapse (a metastable failure, in Bronson et al.'s term). A
 * cold cluster gets 70% of the load that it sustains when warm. Then one node freezes for two
 * seconds, and then all of them. Clients send each refused read again until it is answered.
 */
final class Stall implements Scenario {
  static final double SHARE = 0.7;
  private static final Duration FREEZE = Duration.ofSeconds(2);
  static final Duration RECOVERY = Duration.ofSeconds(10);
  static final Duration JUDGED = Duration.ofSeconds(5);

  /** A refused read is sent again after a second, so one that is quicker was never refused. */
  static final double UNREFUSED_READ_MILLIS = 999;

  static final double MEMORY_GROWTH = 1.25;

  private enum Variant {
    /** The traffic and the rate of the options, with no search. */
    GIVEN,
    STANDARD,
    /** Four reads for each purchase, among 20 items and 20 buyers. */
    READS,
    /** Up to five lines and 18 suppliers, with quotes of 2 KB. */
    LARGE
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      var section = card.section(Terms.label(variant));
      var load =
          variant == Variant.GIVEN
              ? terms.load()
              : search(trafficOf(variant), SHARE, terms, section);
      section.note("offeredPerSecond", load.rate());
      stall(load, terms, section);
    }
  }

  private static Traffic trafficOf(Variant variant) {
    return switch (variant) {
      case GIVEN, STANDARD -> Traffic.STANDARD;
      case READS -> new Traffic(20, 0.99, 0.8, 10, 10, 0, 1, 4, 1000, 20, 16, 0);
      case LARGE -> new Traffic(10_000, 0.99, 0.8, 3, 18, 0, 5, 0.5, 1000, 20, 2048, 0);
    };
  }

  /** Finds the load that a warm cluster sustains, and returns this share of it. */
  static Load search(Traffic traffic, double share, Terms terms, Scorecard card)
      throws IOException {
    var asked = terms.load();
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      var bench = new Bench(rig);
      bench.measure(
          new Load(traffic, asked.rate(), asked.warmUp(), JUDGED, asked.seed()),
          card.section("warm-up"));
      var brief = new Load(traffic, asked.rate(), Duration.ofSeconds(3), JUDGED, asked.seed() + 1);
      double best = bench.findSustainedRate(brief, terms.p99Millis(), card.section("search"));
      if (best == 0) {
        throw new IllegalStateException(
            "No rate was sustained. Free the machine, or raise --p99-ms.");
      }
      return new Load(traffic, share * best, asked.warmUp(), asked.duration(), asked.seed());
    }
  }

  private static void stall(Load load, Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      load.traffic().tune(rig.stubs());
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      long beganAt = rig.now();
      var trading = market.trade(load.rate(), new Window(beganAt, Long.MAX_VALUE));
      // The compiler gets the usual warm-up on top of the time that a recovery may take.
      var cold = watch(rig, load, load.warmUp().plus(RECOVERY));
      long bytesBefore = rig.processes().residentBytes();
      var leader = Layout.of(rig.driver()).sequencer().leader();
      freeze(rig, List.of(leader.orElse(rig.processes().ids().getFirst())));
      var one = watch(rig, load, RECOVERY);
      freeze(rig, rig.processes().ids());
      var all = watch(rig, load, RECOVERY);
      long bytesAfter = rig.processes().residentBytes();
      trading.complete(null);

      var history = rig.endPhase(market.seededChannels());
      judge(history, cold, terms, card.section("cold-start"));
      judge(history, one, terms, card.section("one-frozen"));
      judge(history, all, terms, card.section("all-frozen"));
      card.note("residentMiB", bytesAfter >> 20);
      card.atMost("memoryGrowth", (double) bytesAfter / bytesBefore, MEMORY_GROWTH);
      var start = new Window(beganAt, cold.endedAt());
      Bench.noteStarvation(history, Figures.of(history, start), start);
      card.checked(rig.check(history, (long) (load.rate() * JUDGED.toSeconds())));
    }
  }

  static void freeze(Rig rig, List<String> nodes) {
    nodes.forEach(rig.processes()::freeze);
    Await.sleep(FREEZE);
    nodes.forEach(rig.processes()::thaw);
  }

  /** Lets the recovery and the judged seconds pass, until the last of their approvals is over. */
  private static Window watch(Rig rig, Load load, Duration recovery) {
    var time = new Window(rig.now(), rig.now() + Await.micros(recovery.plus(JUDGED)));
    rig.driver().clock().sleepUntil(time.endedAt() + load.traffic().approvalMillis() * 1000);
    return time;
  }

  private static void judge(History history, Window time, Terms terms, Scorecard card) {
    var judged =
        Figures.of(history, new Window(time.endedAt() - Await.micros(JUDGED), time.endedAt()));
    card.note("refusedMeanwhile", Figures.of(history, time).refused());
    card.note("recoverySeconds", recoverySeconds(history, time, terms.p99Millis()));
    card.atMost("refused", judged.refused(), 0);
    card.atMost("answerToAckP99Ms", judged.answerToAck().p99(), terms.p99Millis());
    if (judged.reads().count() > 0) {
      card.atMost("slowestReadMs", judged.reads().max(), UNREFUSED_READ_MILLIS);
    }
  }

  /** The seconds until the first of three in a row in which the load is sustained. */
  private static int recoverySeconds(History history, Window time, double p99Millis) {
    int calmSince = 0;
    for (int second = 0; second < time.seconds() && second - calmSince < 3; second++) {
      long from = time.beganAt() + second * 1_000_000L;
      var figures = Figures.of(history, new Window(from, from + 1_000_000));
      if (!figures.isSustained(p99Millis) || figures.reads().max() > UNREFUSED_READ_MILLIS) {
        calmSince = second + 1;
      }
    }
    return calmSince;
  }
}
