package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Bench;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * One item is bought at a high rate until it runs out, while other trade goes on. The rush begins
 * at once, and lasts a little longer than the stock.
 */
final class FlashSale implements Scenario {
  private static final int PURCHASES_PER_SECOND = 30_000;
  private static final double P99_MILLIS = 250;
  private static final double BYSTANDER_P99_MILLIS = 250;
  private static final double BYSTANDERS_REFUSED = 0.01;
  private static final Duration IN_STOCK = Duration.ofSeconds(10);
  private static final Duration SOLD_OUT = Duration.ofSeconds(3);
  private static final Duration CALM = Duration.ofSeconds(5);
  private static final int MEAN_QUANTITY = 3;

  /** The warm-up is so many smaller sales, each faster than the last. */
  private static final int REHEARSALS = 3;

  private enum Variant {
    /** Each purchase names its item as its flow. */
    NAMED,
    UNNAMED
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    double rate = terms.scaled(PURCHASES_PER_SECOND);
    var load = terms.load();
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      load.traffic().tune(rig.stubs());
      for (int n = 1; n <= REHEARSALS; n++) {
        var sale =
            Sale.open(
                rig,
                rig.phase(),
                terms,
                rate * n / (REHEARSALS + 1),
                load.warmUp().dividedBy(REHEARSALS));
        var _ = sale.hold(rig, load.traffic());
        card.section("rehearsal" + n)
            .checked(rig.check(rig.endPhase(sale.market.seededChannels()), 0));
      }
      for (var variant : terms.chosen(Variant.values())) {
        measure(rig, variant, rate, terms, card.section(Terms.label(variant)));
      }
    }
  }

  private static void measure(Rig rig, Variant variant, double rate, Terms terms, Scorecard card)
      throws IOException {
    var load = terms.load();
    var name = rig.phase();
    var others = Market.open(rig.driver(), name + "-others", load.traffic(), load.seed());
    var sale = Sale.open(rig, name + "-sale", terms, rate, terms.duration().orElse(IN_STOCK));
    if (variant == Variant.NAMED) {
      others.nameFlows();
      sale.market.nameFlows();
    }
    var trading = others.trade(load.rate(), new Window(rig.now(), Long.MAX_VALUE));
    var calm = new Window(rig.now(), rig.now() + Await.micros(CALM));
    Await.sleep(CALM);
    var inStock = sale.hold(rig, load.traffic());
    var sellingOut =
        new Window(inStock.endedAt(), inStock.endedAt() + load.traffic().approvalMillis() * 1000);
    trading.complete(null);

    var history = rig.endPhase(others.seededChannels(), sale.market.seededChannels());
    var waits = waitsOf(name + "-sale", history, inStock);
    var rush = new Window(inStock.beganAt(), Long.MAX_VALUE);
    var bystanders = waitsOf(name + "-others", history, rush);
    for (var market : List.of(name + "-sale", name + "-others")) {
      var due = Figures.dueIn(history, rush).stream().filter(it -> it.id().startsWith(market));
      Seconds.say(due.toList(), rush, Figures::answerToAck, card);
    }
    card.note("saleMs", waits);
    card.atMost("saleP99Ms", waits.p99(), P99_MILLIS);
    card.note("sellingOutMs", waitsOf(name + "-sale", history, sellingOut));
    card.note("bystandersCalmMs", waitsOf(name + "-others", history, calm));
    card.note("bystandersMs", bystanders);
    card.atMost("bystandersP99Ms", bystanders.p99(), BYSTANDER_P99_MILLIS);
    card.note("saleRefusedShare", refusedShare(name + "-sale", history, rush));
    card.atMost(
        "bystandersRefusedShare",
        refusedShare(name + "-others", history, rush),
        BYSTANDERS_REFUSED);
    card.atMost("abortedForNoReason", abortedForNoReason(history), 0);
    Bench.noteStarvation(history, Figures.of(history, rush), new Window(rush.beganAt(), rig.now()));
    card.checked(rig.check(history, waits.count() / 2));
  }

  private static Latency waitsOf(String market, History history, Window window) {
    return Latency.of(
        Figures.dueIn(history, window).stream()
            .filter(story -> story.id().startsWith(market) && !story.refused())
            .mapToLong(Figures::answerToAck));
  }

  private static double refusedShare(String market, History history, Window window) {
    return Figures.dueIn(history, window).stream()
        .filter(story -> story.id().startsWith(market))
        .mapToInt(story -> story.refused() ? 1 : 0)
        .average()
        .orElse(0);
  }

  private static long abortedForNoReason(History history) {
    return Figures.dueIn(history, new Window(0, Long.MAX_VALUE)).stream()
        .flatMap(story -> story.outcome().stream())
        .filter(it -> !it.committed() && !"sold-out".equals(it.reason()))
        .count();
  }

  private record Sale(Market market, double rate, Duration inStock) {
    static Sale open(Rig rig, String name, Terms terms, double rate, Duration inStock) {
      long units = Math.max(1, (long) (MEAN_QUANTITY * rate * inStock.toMillis() / 1000));
      var load = terms.load();
      return new Sale(
          Market.open(rig.driver(), name, load.traffic(), load.seed(), units, Market.PLENTY),
          rate,
          inStock);
    }

    /** Returns when the approvals were due of the purchases for which there was stock. */
    Window hold(Rig rig, Traffic traffic) {
      long beganAt = rig.now();
      var rush = new Window(beganAt, beganAt + Await.micros(inStock.plus(SOLD_OUT)));
      market.trade(rate, rush, 0, this::ofTheItem).join();
      long firstDueAt = beganAt + traffic.approvalMillis() * 1000;
      return new Window(firstDueAt, firstDueAt + Await.micros(inStock));
    }

    private Purchase ofTheItem(Purchase any) {
      var first = any.lines().getFirst();
      var line = new Purchase.Line(market.item(0), first.quantity(), first.price());
      return Purchase.of(any.buyer(), List.of(line), any.suppliers());
    }
  }
}
