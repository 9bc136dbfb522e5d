package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A crowd reserves one item at once, and there is stock for a fifth of it. */
final class ReservingCrowd implements Scenario {
  private static final int CROWD = 5000;
  private static final double DECIDED_SECONDS = 1;

  /** Only the last is judged, since the others warm up the nodes. */
  private static final int SALES = 8;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      double seconds = 0;
      for (int sale = 1; sale <= SALES; sale++) {
        seconds = sell(rig, terms, card.section("sale" + sale));
      }
      card.atMost("decidedSeconds", seconds, DECIDED_SECONDS);
    }
  }

  /** Returns the time from the first submission until the last loser has been told. */
  private static double sell(Rig rig, Terms terms, Scorecard card) throws IOException {
    var name = rig.phase();
    int size = terms.scaled(CROWD);
    int units = size / 5;
    var market = Market.open(rig.driver(), name, terms.load().traffic(), terms.load().seed());
    market.seededChannels().stock(List.of(name + "-hot"), units);
    var lines = List.of(new Purchase.Line(name + "-hot", 1, 1000));
    rig.stubs().behave(Service.APPROVER, Behaviour.PROMPT.by(Delivery.HELD));

    long beganAt = rig.now();
    var outcomes =
        Crowd.names(name + "-rush", size).stream()
            .map(
                id ->
                    rig.driver()
                        .run(
                            id,
                            Purchase.TYPE,
                            Purchase.of(market.nextBuyer(), lines, Purchase.suppliers(1, 0))
                                .reserving()))
            .toList();
    Await.follow(
        "the losers to end",
        () -> outcomes.stream().filter(CompletableFuture::isDone).count(),
        size - units);
    Await.follow("the winners to park", rig.stubs()::held, units);
    rig.stubs().release(_ -> true);

    var ended = outcomes.stream().map(Await::join).toList();
    var losers =
        ended.stream().filter(it -> it.json().path("reason").asText().equals("reserved")).toList();
    double seconds =
        (losers.stream().mapToLong(Status::seenAt).max().orElse(beganAt) - beganAt) / 1e6;
    card.note("decidedSeconds", seconds);
    card.atMost("wronglyDecided", Math.abs(size - units - losers.size()), 0);
    card.checked(rig.check(rig.endPhase(market.seededChannels()), units));
    return seconds;
  }
}
