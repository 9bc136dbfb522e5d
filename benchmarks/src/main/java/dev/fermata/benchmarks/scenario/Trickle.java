package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Costs;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;

/**
 * Purchases whose suppliers each say 202, and post their quote at a random moment. It measures how
 * many bytes a node writes to its disk for each byte of those answers.
 */
final class Trickle implements Scenario {
  private static final int PURCHASES = 2_500;
  private static final int SUPPLIERS = 32;
  private static final int QUOTE_BYTES = 1_000;
  private static final Duration SUBMITTING = Duration.ofSeconds(5);
  private static final Duration TRICKLING = Duration.ofSeconds(20);

  /** Long enough for the nodes to flush what they still hold in memory. */
  private static final Duration FLUSHING = Duration.ofSeconds(11);

  private static final int RETRIES = 100;
  private static final double MAX_AMPLIFICATION = 5;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var traffic = new Traffic(10_000, 0.99, 0.8, SUPPLIERS, SUPPLIERS, 0, 1, 0, 1000, 20, 0, 0);
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      traffic.tune(rig.stubs());
      var scattered = Behaviour.PROMPT.by(Delivery.SCATTERED).withTerms(QUOTE_BYTES);
      rig.stubs()
          .behave(Service.SUPPLIER, scattered.after(terms.duration().orElse(TRICKLING).toMillis()));
      var market = Market.open(rig.driver(), rig.phase(), traffic, terms.load().seed());

      var before = Costs.of(rig);
      var cpuBefore = rig.processes().cpu();
      var time = new Window(rig.now(), rig.now() + Await.micros(SUBMITTING));
      market.trade(terms.scaled(PURCHASES) / time.seconds(), time, RETRIES, it -> it).join();
      rig.driver().drain(Await.AMPLE);
      var cpu = rig.processes().cpu().minus(cpuBefore);
      Await.sleep(FLUSHING);
      var costs = Costs.of(rig).since(before);

      var history = rig.endPhase(market.seededChannels());
      long purchases = Figures.dueIn(history, new Window(time.beganAt(), Long.MAX_VALUE)).size();
      double answerBytes = (double) purchases * SUPPLIERS * QUOTE_BYTES;
      card.note("purchases", purchases);
      card.note("cpuMsPerPurchase", (double) cpu.toMillis() / purchases);
      costs.addTo(card, purchases);
      double perNode = costs.writtenBytes() / rig.urls().size();
      card.atMost("bytesWrittenPerAnswerByte", perNode / answerBytes, MAX_AMPLIFICATION);
      card.checked(rig.check(history, purchases));
    }
  }
}
