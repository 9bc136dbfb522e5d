package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Due;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Three times the limit, from clients that retry, between two times of normal trade. A wait counts
 * from when the last answer was ready at its service, so a queue at the sender is part of it.
 */
final class Flood implements Scenario {
  private static final double NORMAL_SHARE = 0.5;
  private static final double FLOOD = 3;
  private static final int RETRIES = 3;
  private static final int CONNECTIONS = 96;
  private static final Duration BEFORE = Duration.ofSeconds(5);
  private static final Duration DURING = Duration.ofSeconds(60);
  private static final Duration AFTER = Duration.ofSeconds(12);
  private static final Duration QUOTE_TIMEOUT = Duration.ofSeconds(4);

  private static final double GOODPUT_SHARE = 0.9;
  private static final double WAIT_MILLIS = 150;
  private static final double RECOVERY_SECONDS = 5;

  /** Memory is bounded if the flood's second half adds no more than this. */
  private static final double MEMORY_GROWTH = 1.25;

  /** The search for the limit raises the rate by this factor, after each step. */
  private static final double GROWTH = 1.15;

  private static final Duration STEP = Duration.ofSeconds(3);
  private static final int STEPS_IN_A_PHASE = 4;

  private enum Variant {
    /** Only the approver posts its answers, over HTTP/2. */
    INLINE,
    /** All services say 202, and post their answers over one pool of HTTP/1.1 connections. */
    POSTED
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
        var traffic = terms.load().traffic();
        traffic.tune(rig.stubs());
        if (variant == Variant.POSTED) {
          var posted = Behaviour.PROMPT.by(Delivery.CALLBACK).after(traffic.stubMillis());
          rig.stubs().behave(Service.SUPPLIER, posted.withTerms(traffic.termsBytes()));
          rig.stubs().behave(Service.CREDIT, posted);
          rig.stubs().useHttp1(terms.scaled(CONNECTIONS));
        }
        var section = card.section(Terms.label(variant));
        double limit =
            terms.limit().isPresent()
                ? warmUpTo(terms.limit().get(), rig, terms, section)
                : findLimit(rig, terms, section);
        section.note("limitPerSecond", limit);
        flood(rig, terms, limit, section);
      }
    }
  }

  /**
   * Warms up at {@code --rate}, and then raises the rate until two steps in a row are not
   * sustained.
   */
  private static double findLimit(Rig rig, Terms terms, Scorecard card) throws IOException {
    var load = terms.load();
    double limit = 0;
    double rate = load.rate();
    var warmUp = load.warmUp();
    for (int missed = 0; missed < 2; warmUp = Duration.ofSeconds(1)) {
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      trade(rig, market, rate, warmUp, 0);
      double first = rate;
      var steps =
          IntStream.range(0, STEPS_IN_A_PHASE)
              .mapToObj(n -> trade(rig, market, first * Math.pow(GROWTH, n), STEP, 0))
              .toList();
      var history = rig.endPhase(market.seededChannels());
      for (var step : steps) {
        var purchases = begunIn(history, step);
        double p99 = waits(purchases, load.traffic()).p99();
        card.say("  %,.0f a second: a p99 of %.0f ms".formatted(rate, p99));
        boolean sustained = p99 <= terms.p99Millis() && purchases.stream().allMatch(Flood::isWhole);
        limit = sustained ? rate : limit;
        missed = sustained ? 0 : missed + 1;
        rate *= GROWTH;
      }
      if (missed > 0) {
        history.add(overload(new Window(steps.getFirst().beganAt(), rig.now())));
      }
      card.checked(rig.check(history, 1));
    }
    if (limit == 0) {
      throw new IllegalStateException("No rate was sustained. Lower --rate, or raise --p99-ms.");
    }
    return limit;
  }

  /** Warms up at {@code --rate}, and then at a limit that an earlier run has found. */
  private static double warmUpTo(double limit, Rig rig, Terms terms, Scorecard card)
      throws IOException {
    var load = terms.load();
    var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
    var cold = trade(rig, market, load.rate(), load.warmUp(), 0);
    var step = trade(rig, market, limit, STEP, 0);
    var history = rig.endPhase(market.seededChannels());
    card.note("atTheLimitMs", waits(begunIn(history, step), load.traffic()));
    history.add(overload(new Window(cold.beganAt(), rig.now())));
    card.checked(rig.check(history, 1));
    return limit;
  }

  private static void flood(Rig rig, Terms terms, double limit, Scorecard card) throws IOException {
    var traffic = terms.load().traffic();
    var market = Market.open(rig.driver(), rig.phase(), traffic, terms.load().seed() + 1);
    var half = terms.duration().orElse(DURING).dividedBy(2);
    trade(rig, market, NORMAL_SHARE * limit, BEFORE, RETRIES);
    var firstHalf = trade(rig, market, FLOOD * limit, half, RETRIES);
    long halfwayBytes = rig.processes().residentBytes();
    var secondHalf = trade(rig, market, FLOOD * limit, half, RETRIES);
    long finalBytes = rig.processes().residentBytes();
    var after = trade(rig, market, NORMAL_SHARE * limit, AFTER, RETRIES);

    var history = rig.endPhase(market.seededChannels());
    var during = new Window(firstHalf.beganAt(), secondHalf.endedAt());
    var offered = begunIn(history, during);
    var accepted = offered.stream().filter(it -> !it.refused()).toList();
    double goodput =
        history.stories().stream()
                .filter(it -> Due.of(it.id()).isPresent() && isWhole(it))
                .filter(it -> during.contains(it.outcome().orElseThrow().seenAt()))
                .count()
            / during.seconds();
    card.note("accepted", accepted.size());
    card.note("refused", offered.size() - accepted.size());
    card.note("goodputPerSecond", goodput);
    card.atLeast("goodputShare", goodput / limit, GOODPUT_SHARE);
    card.atMost(
        "abortedOrTimedOut",
        begunIn(history, new Window(0, rig.now())).stream()
            .filter(it -> !it.refused() && !isWhole(it))
            .count(),
        0);
    var waits = waits(accepted, traffic);
    Seconds.say(accepted, during, it -> readyToAck(it, traffic), card);
    card.note("readyToAckMs", waits);
    card.note("secondHalfMs", waits(begunIn(history, secondHalf), traffic));
    card.atMost("readyToAckP99Ms", waits.p99(), WAIT_MILLIS);
    card.atMost("recoverySeconds", recoverySeconds(history, after, terms), RECOVERY_SECONDS);
    card.atMost("memoryGrowth", (double) finalBytes / halfwayBytes, MEMORY_GROWTH);
    history.add(overload(during));
    card.checked(rig.check(history, (long) (NORMAL_SHARE * limit * BEFORE.toSeconds())));
  }

  private static Window trade(Rig rig, Market market, double rate, Duration time, int retries) {
    var window = new Window(rig.now(), rig.now() + Await.micros(time));
    market.trade(rate, window, retries, it -> it.quoting(0, QUOTE_TIMEOUT)).join();
    return window;
  }

  /** An overloaded cluster may mistake a starved worker for a lost one, and repeat a keyed call. */
  private static Fault overload(Window time) {
    return new Fault(Fault.Kind.FREEZE, "overload", time.beganAt(), time.endedAt());
  }

  /**
   * The seconds until the first of three in a row whose purchases all got in in time for their
   * approvals, and waited no longer than counts as sustained.
   */
  private static double recoverySeconds(History history, Window after, Terms terms) {
    int calmSince = 0;
    for (int second = 0; second < after.seconds() && second - calmSince < 3; second++) {
      long from = after.beganAt() + second * 1_000_000L;
      var purchases = begunIn(history, new Window(from, from + 1_000_000));
      if (Latency.of(purchases.stream().mapToLong(Figures::answerToAck)).p99()
          > terms.p99Millis()) {
        calmSince = second + 1;
      }
    }
    return calmSince;
  }

  private static List<WorkflowHistory> begunIn(History history, Window window) {
    return history.stories().stream()
        .filter(it -> Due.of(it.id()).isPresent())
        .filter(it -> it.submission().filter(sent -> window.contains(sent.beganAt())).isPresent())
        .toList();
  }

  private static boolean isWhole(WorkflowHistory purchase) {
    return MassApproval.hasEveryQuote(purchase);
  }

  /** Of those that were accepted. */
  private static Latency waits(List<WorkflowHistory> purchases, Traffic traffic) {
    return Latency.of(
        purchases.stream().filter(it -> !it.refused()).mapToLong(it -> readyToAck(it, traffic)));
  }

  private static long readyToAck(WorkflowHistory purchase, Traffic traffic) {
    long readyAt = purchase.calls().stream().mapToLong(it -> readyAt(it, traffic)).max().orElse(0);
    return purchase
        .outcome()
        .filter(_ -> isWhole(purchase))
        .map(it -> it.seenAt() - readyAt)
        .orElse(Latency.NEVER_MICROS);
  }

  private static long readyAt(Event.Call call, Traffic traffic) {
    return call.operation().equals(Service.APPROVER.operation())
        ? Math.max(call.arrivedAt(), Due.of(call.workflow()).orElseThrow())
        : call.arrivedAt() + traffic.stubMillis() * 1_000;
  }
}
