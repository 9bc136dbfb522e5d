package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Purchase.Line;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Thousands of parked purchases of one item are approved at once, while other trade goes on. */
final class HotItem implements Scenario {
  private static final int CROWD = 5000;
  private static final double SETTLED_SECONDS = 1;
  private static final double BYSTANDER_P99_MILLIS = 100;
  private static final int HTTP1_CROWD = 4000;
  private static final int HTTP1_CONNECTIONS = 1536;
  private static final double HTTP1_BYSTANDER_P99_MILLIS = 250;
  private static final long READ_GAP_MICROS = 1000;
  private static final Duration CALM = Duration.ofSeconds(5);

  private enum Variant {
    ENOUGH,
    /** Stock for three fifths of the crowd, who want from one to five units. */
    SCARCE,
    HOT_BUYER,
    /** Each order names three hot items, and every other one names them backwards. */
    CROSSED,
    /** A fifth of the buyers have no money, and there is stock just for the others. */
    LACKING_FUNDS,
    READERS,
    /** All approvals share a pool of HTTP/1.1 connections. It is last, as the stubs stay so. */
    HTTP1
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var variants = terms.chosen(Variant.values());
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      var warmUp = terms.load().warmUp();
      for (var variant : variants) {
        rush(rig, variant, warmUp, terms, card.section(Terms.label(variant)));
        warmUp = Duration.ZERO;
      }
    }
  }

  private void rush(Rig rig, Variant variant, Duration warmUp, Terms terms, Scorecard card)
      throws IOException {
    var load = terms.load();
    var name = rig.phase();
    boolean http1 = variant == Variant.HTTP1;
    int size = terms.scaled(http1 ? HTTP1_CROWD : CROWD);
    if (http1) {
      rig.stubs().useHttp1(HTTP1_CONNECTIONS);
    }
    var items = Crowd.names(name + "-hot", variant == Variant.CROSSED ? 3 : 1);
    load.traffic().tune(rig.stubs());
    var market = Market.open(rig.driver(), name, load.traffic(), load.seed());
    prepare(market.seededChannels(), variant, items, name + "-penniless", size);

    var crowd =
        Crowd.submit(
                rig,
                Crowd.names(name + "-rush", size),
                Purchase.TYPE,
                n -> purchase(variant, n, items, buyer(variant, n, name, market)))
            .parked(1)
            .watched();
    var trading = market.trade(load.rate(), new Window(rig.now(), Long.MAX_VALUE));
    Await.sleep(warmUp.plusMillis(2 * load.traffic().approvalMillis()));
    var calm = new Window(rig.now(), rig.now() + Await.micros(CALM));
    if (variant == Variant.READERS) {
      readUntil(trading::isDone, rig, items.getFirst());
    }
    rig.driver().clock().sleepUntil(calm.endedAt());

    long releasedAt = crowd.release();
    long settledAt = crowd.settledAt();
    var burst = new Window(releasedAt, settledAt);
    trading.complete(null);

    var history = rig.endPhase(market.seededChannels());
    var before = Figures.of(history, calm).answerToAck();
    var during = Figures.of(history, burst);
    card.atMost("settledSeconds", burst.seconds(), SETTLED_SECONDS);
    card.note("rewindsEach", crowd.meanRewinds());
    card.note("bystandersCalmMs", before);
    card.note("bystandersMs", during.answerToAck());
    card.atMost(
        "bystandersP99Ms",
        during.answerToAck().p99(),
        http1 ? HTTP1_BYSTANDER_P99_MILLIS : BYSTANDER_P99_MILLIS);
    card.atMost(
        "bystandersRefused",
        Figures.of(history, new Window(releasedAt, Long.MAX_VALUE)).refused(),
        0);
    card.note("crowdReceiptMs", receipts(history, name + "-rush"));
    if (variant == Variant.READERS) {
      card.note("readMs", during.reads());
    }
    card.checked(rig.check(history, size / 2));
  }

  /** From when each of the crowd's approvals was posted until it was confirmed. */
  private static Latency receipts(History history, String crowd) {
    return Latency.of(
        history.stories().stream()
            .filter(story -> story.id().startsWith(crowd))
            .flatMap(story -> story.replies().stream())
            .mapToLong(reply -> reply.endedAt() - reply.sentAt()));
  }

  private static void prepare(
      SeededChannels seededChannels,
      Variant variant,
      List<String> items,
      String lackingFunds,
      int size) {
    long units =
        switch (variant) {
          case SCARCE -> size * 3L * 3 / 5; // The mean quantity is 3.
          case LACKING_FUNDS -> size - size / 5;
          case ENOUGH, HOT_BUYER, CROSSED, READERS, HTTP1 -> size;
        };
    seededChannels.stock(items, units);
    seededChannels.fund(List.of(lackingFunds), 0);
  }

  private static String buyer(Variant variant, int n, String name, Market market) {
    if (variant == Variant.LACKING_FUNDS && n % 5 == 4) {
      return name + "-penniless";
    }
    return variant == Variant.HOT_BUYER ? market.buyer(0) : market.nextBuyer();
  }

  private static Purchase purchase(Variant variant, int n, List<String> items, String buyer) {
    int quantity = variant == Variant.SCARCE ? n % 5 + 1 : 1;
    var lines = items.stream().map(item -> new Line(item, quantity, 1000)).toList();
    return Purchase.of(buyer, n % 2 == 0 ? lines : lines.reversed(), Purchase.suppliers(10, 0));
  }

  private static void readUntil(BooleanSupplier over, Rig rig, String item) {
    var stock = List.of(Query.all("stock", item));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (long at = rig.now(); !over.getAsBoolean(); at += READ_GAP_MICROS) {
                rig.driver().clock().sleepUntil(at);
                var _ = rig.driver().read(stock, at);
              }
            });
  }
}
