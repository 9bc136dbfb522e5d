package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.node.local.Plan;
import dev.fermata.stubs.Due;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Long trade with short retentions, timed ids, deploys and deaths, in which memory, disk and the
 * p99 must stay flat. An order is the user's data and rightly stays, so each is shipped: a
 * transaction takes it and its reservations out again.
 */
final class Soak implements Scenario {
  /** The first third is not judged. It must outlast the ten minutes for which ids are kept. */
  private static final Duration USUAL = Duration.ofMinutes(30);

  private static final List<String> SHORT_RETENTIONS =
      List.of("--journal-retention", "5s", "--outcome-retention", "20s");
  private static final List<String> SHORT_FEED = List.of("--change-retention", "45s");
  private static final int SAMPLES = 60;

  /** Without purging, the last third of a run would hold 1.67 times as much as the middle one. */
  private static final double GROWTH = 1.15;

  private static final double P99_GROWTH = 1.5;

  /** So each third of a run has two. */
  private static final int SAMPLES_BETWEEN_DEATHS = 10;

  private record Take(String channel, String key, Object match) {}

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var setup = terms.setup().with(plan -> withFlags(withShortRetentions(plan), SHORT_FEED));
    try (var rig = Rig.start(setup, Example.TIDEWELL)) {
      var load = terms.load();
      load.traffic().tune(rig.stubs());
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      market.useTimedIds();
      market.onCommit((purchase, order) -> ship(rig.driver(), purchase, order));
      long length = Await.micros(terms.duration().orElse(USUAL));
      if (length < Await.micros(USUAL)) {
        card.say("In a run this short, the logs and the ids may not have reached their full size.");
      }
      var time = new Window(rig.now(), rig.now() + length);
      var trading = market.trade(load.rate(), time);

      var memory = new long[SAMPLES];
      var disk = new long[SAMPLES];
      for (int n = 0; n < SAMPLES; n++) {
        rig.driver().clock().sleepUntil(time.beganAt() + length * (n + 1) / SAMPLES);
        memory[n] = rig.processes().residentBytes(rig.processes().ids().getFirst());
        disk[n] = rig.processes().diskBytes();
        card.say(
            "  %,6d MiB resident on one node, %,6d MiB on disk"
                .formatted(memory[n] >> 20, disk[n] >> 20));
        if (n % SAMPLES_BETWEEN_DEATHS == 0) {
          deployAndKill(rig, n / SAMPLES_BETWEEN_DEATHS);
        }
      }
      trading.join();

      var history = rig.endPhase(market.seededChannels());
      var figures = Figures.of(history, time);
      card.note(figures);
      card.atMost("memoryGrowth", growth(memory), GROWTH);
      card.atMost("diskGrowth", growth(disk), GROWTH);
      card.atMost(
          "p99Growth", p99OfThird(history, time, 2) / p99OfThird(history, time, 1), P99_GROWTH);
      card.checked(rig.check(history, figures.offered() / 2));
    }
  }

  private static void deployAndKill(Rig rig, int round) throws IOException {
    rig.deployVersion(Example.TIDEWELL, round);
    // The first node is spared, and its memory is measured, so that a leak has the whole run to
    // show.
    var others = rig.processes().ids().stream().skip(1).toList();
    if (others.size() >= 2) {
      var victim = others.get(round % others.size());
      rig.processes().kill(victim);
      rig.processes().restart(victim);
    }
  }

  private static double p99OfThird(History history, Window time, int third) {
    long length = (time.endedAt() - time.beganAt()) / 3;
    long from = time.beganAt() + third * length;
    return Figures.of(history, new Window(from, from + length)).answerToAck().p99();
  }

  static Plan withShortRetentions(Plan plan) {
    return withFlags(plan, SHORT_RETENTIONS);
  }

  private static Plan withFlags(Plan plan, List<String> flags) {
    return plan.nodeFlags(Stream.concat(plan.nodeFlags().stream(), flags.stream()).toList());
  }

  private static void ship(Driver driver, Purchase purchase, Status order) {
    var takes = new ArrayList<Take>();
    takes.add(new Take("orders", purchase.buyer(), order.result()));
    for (var line : purchase.lines()) {
      var reservation = Map.of("order", order.id(), "quantity", line.quantity());
      takes.add(new Take("reservations", line.item(), reservation));
    }
    var _ = driver.transact(Due.after(order.id()), Map.of("take", takes));
  }

  /** The mean of the last third over that of the middle one; means smooth compactions out. */
  private static double growth(long[] samples) {
    int third = samples.length / 3;
    return (double) LongStream.of(samples).skip(2L * third).sum()
        / LongStream.of(samples).skip(third).limit(third).sum();
  }
}
