package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.ReceivedCall;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The end of a quarter: soon after a restart of all nodes, a million parked branches are answered
 * in waves, the approvals last. One buyer runs out of money, and ordinary trade goes on.
 */
final class MassApproval implements Scenario {
  private static final int CROWD = 50_000;
  private static final int BRANCHES = 20;
  static final int MAX_EXAMPLES = 5;
  private static final List<Purchase.Supplier> SUPPLIERS = Purchase.suppliers(BRANCHES - 2, 0);
  private static final Duration AFTER_RESTART = Duration.ofSeconds(30);
  private static final double ANSWERED_SECONDS = 25;
  private static final double ACK_MILLIS = 3_000;
  private static final double BYSTANDER_P99_MILLIS = 250;
  private static final double BYSTANDERS_REFUSED = 0.01;
  private static final int CONNECTIONS = 1_000;

  /** That of the ordinary purchases, which a backlog would make them miss. */
  private static final Duration QUOTE_TIMEOUT = Duration.ofSeconds(5);

  /** One in so many purchases is of the buyer who runs dry. */
  private static final int POOR_BUYERS_TURN = 10;

  /** That buyer's money for each purchase, which is about half of what one costs. */
  private static final long POOR_BUYERS_CENTS = 3_500;

  private enum Variant {
    /** All quotes are one wave, so those of a purchase come close together. */
    BY_SERVICE,
    /** Each supplier's quotes are a wave, so each answer comes alone. */
    BY_SUPPLIER,
    /** As the first, but all answers are posted over one pool of HTTP/1.1 connections. */
    OVER_HTTP1
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
        run(rig, variant, terms, card.section(Terms.label(variant)));
      }
    }
  }

  private static void run(Rig rig, Variant variant, Terms terms, Scorecard card)
      throws IOException {
    var load = terms.load();
    var name = rig.phase() + "-parked";
    var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
    int size = terms.scaled(CROWD);
    card.say("Parking %,d purchases of %d branches.".formatted(size, BRANCHES));
    var crowd = park(rig, market, name, size);
    load.traffic().tune(rig.stubs());

    long releaseAt = rig.now() + Await.micros(terms.duration().orElse(AFTER_RESTART));
    rig.processes().killAndRestartAll();
    Await.join(rig.driver().run(market.nextId(), Purchase.TYPE, market.nextPurchase()));
    crowd.watched();
    if (variant == Variant.OVER_HTTP1) {
      rig.stubs().useHttp1(terms.scaled(CONNECTIONS));
      rig.stubs().limitReleased(terms.scaled(CONNECTIONS));
    }
    var trading =
        market.trade(
            load.rate(),
            new Window(rig.now(), Long.MAX_VALUE),
            0,
            it -> it.quoting(0, QUOTE_TIMEOUT));
    rig.driver().clock().sleepUntil(releaseAt);

    card.say("Releasing their answers.");
    long releasedAt = rig.now();
    var cpuBefore = rig.processes().cpu();
    for (var wave : waves(variant)) {
      rig.stubs().release(wave);
      Await.follow("a wave to be answered", () -> -rig.stubs().releasedAndOwed(), 0);
    }
    var rush = new Window(releasedAt, crowd.settledAt());
    card.note("cpuSeconds", rig.processes().cpu().minus(cpuBefore).toMillis() / 1e3);
    trading.complete(null);

    var history = rig.endPhase(market.seededChannels());
    card.atMost("answeredSeconds", rush.seconds(), ANSWERED_SECONDS);
    judgeCrowd(
        history.stories().stream().filter(it -> it.id().startsWith(name)).toList(),
        name,
        rush,
        card);
    judgeBystanders(history, rush, card);
    card.checked(rig.check(history, size / 2));
  }

  private static Crowd park(Rig rig, Market market, String name, int size) {
    market
        .seededChannels()
        .fund(List.of(poorBuyer(name)), POOR_BUYERS_CENTS * size / POOR_BUYERS_TURN);
    rig.stubs().behave(Service.SUPPLIER, Behaviour.PROMPT.by(Delivery.HELD));
    rig.stubs().behave(Service.CREDIT, Behaviour.PROMPT.by(Delivery.HELD));
    return Crowd.submit(
            rig,
            Crowd.names(name, size),
            Purchase.TYPE,
            n ->
                Purchase.of(
                    n % POOR_BUYERS_TURN == 0 ? poorBuyer(name) : market.nextBuyer(),
                    market.nextPurchase().lines(),
                    SUPPLIERS))
        .parked(BRANCHES);
  }

  private static String poorBuyer(String crowd) {
    return crowd + "-poor";
  }

  private static List<Predicate<ReceivedCall>> waves(Variant variant) {
    var waves = new ArrayList<Predicate<ReceivedCall>>();
    switch (variant) {
      case BY_SERVICE, OVER_HTTP1 -> waves.add(call -> call.service() == Service.SUPPLIER);
      case BY_SUPPLIER ->
          SUPPLIERS.forEach(it -> waves.add(call -> call.subject().equals(it.name())));
    }
    waves.add(call -> call.service() == Service.CREDIT);
    waves.add(call -> call.service() == Service.APPROVER);
    return waves;
  }

  private static void judgeCrowd(
      List<WorkflowHistory> crowd, String name, Window rush, Scorecard card) {
    long approvingFrom = crowd.stream().mapToLong(MassApproval::lastAnswerAt).min().orElseThrow();
    card.note("approvalsSeconds", new Window(approvingFrom, rush.endedAt()).seconds());
    card.note(
        "receiptMs",
        Latency.of(
            crowd.stream()
                .flatMap(it -> it.replies().stream())
                .mapToLong(it -> it.endedAt() - it.sentAt())));
    var acks = acksOf(crowd.stream());
    card.note("answerToAckMs", acks);
    card.note(
        "approvalReceiptMs",
        Latency.of(
            crowd.stream().mapToLong(it -> it.replies().getLast().endedAt() - lastAnswerAt(it))));
    card.note("poorBuyerMs", acksOf(crowd.stream().filter(it -> isOf(it, poorBuyer(name)))));
    card.note("otherBuyersMs", acksOf(crowd.stream().filter(it -> !isOf(it, poorBuyer(name)))));
    card.atMost("slowestAckMs", acks.max(), ACK_MILLIS);
    long dry = crowd.stream().filter(it -> ranDry(it, poorBuyer(name))).count();
    card.atLeast("ranDry", dry, 1);
    card.atMost("abortedForNoReason", crowd.stream().filter(it -> !committed(it)).count() - dry, 0);
  }

  private static void judgeBystanders(History history, Window rush, Scorecard card) {
    var figures = Figures.of(history, rush);
    Seconds.say(Figures.dueIn(history, rush), rush, Figures::answerToAck, card);
    card.note("bystandersMs", figures.answerToAck());
    card.note("bystandersFirstCallMs", figures.submitToFirstCall());
    card.note(
        "bystandersReceiptMs",
        Latency.of(
            Figures.dueIn(history, rush).stream()
                .flatMap(it -> it.replies().stream())
                .mapToLong(it -> it.endedAt() - it.sentAt())));
    card.atMost("bystandersP99Ms", figures.answerToAck().p99(), BYSTANDER_P99_MILLIS);
    card.atMost(
        "bystandersRefusedShare",
        (double) figures.refused() / Math.max(1, figures.offered()),
        BYSTANDERS_REFUSED);
    var accepted =
        Figures.dueIn(history, new Window(0, Long.MAX_VALUE)).stream().filter(it -> !it.refused());
    var late = accepted.filter(it -> !hasEveryQuote(it)).toList();
    card.atMost("bystandersTimedOut", late.size(), 0);
    late.stream().limit(MAX_EXAMPLES).forEach(it -> card.say(timeline(it, rush.beganAt())));
  }

  static String timeline(WorkflowHistory purchase, long releasedAt) {
    return "    In ms from the release: submitted at %d, calls arrived at %s, ended at %s"
        .formatted(
            (purchase.submission().orElseThrow().beganAt() - releasedAt) / 1000,
            purchase.calls().stream().map(it -> (it.arrivedAt() - releasedAt) / 1000).toList(),
            purchase.outcomes().stream().map(it -> (it.seenAt() - releasedAt) / 1000).toList());
  }

  private static long lastAnswerAt(WorkflowHistory purchase) {
    return purchase.replies().getLast().sentAt();
  }

  private static boolean committed(WorkflowHistory purchase) {
    return purchase.outcome().filter(Event.Outcome::committed).isPresent();
  }

  private static boolean ranDry(WorkflowHistory purchase, String buyer) {
    return purchase.outcome().filter(it -> "no-funds".equals(it.reason())).isPresent()
        && isOf(purchase, buyer);
  }

  private static boolean isOf(WorkflowHistory purchase, String buyer) {
    return purchase.submission().orElseThrow().input().contains(buyer);
  }

  private static Latency acksOf(Stream<WorkflowHistory> purchases) {
    return Latency.of(
        purchases.mapToLong(
            it ->
                it.outcome()
                    .map(ack -> ack.seenAt() - lastAnswerAt(it))
                    .orElse(Latency.NEVER_MICROS)));
  }

  static boolean hasEveryQuote(WorkflowHistory purchase) {
    int asked = Json.parse(purchase.submission().orElseThrow().input()).path("suppliers").size();
    return purchase
        .outcome()
        .map(Event.Outcome::result)
        .filter(order -> Json.parse(order).path("quotes").size() == asked)
        .isPresent();
  }
}
