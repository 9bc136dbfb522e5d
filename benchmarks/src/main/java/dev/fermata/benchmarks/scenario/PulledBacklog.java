package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.core.service.PulledServices;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** A million calls wait for workers that are away, and then the workers come. */
final class PulledBacklog implements Scenario {
  private static final int CROWD = 50_000;
  private static final int CALLS = 20;

  /** Long enough for the nodes to drop the continuations that they have cached. */
  private static final Duration AWAY = Duration.ofSeconds(45);

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      var load = terms.load();
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      load.traffic().tune(rig.stubs());
      market.trade(load.rate(), new Window(rig.now(), load.window(rig.now()).beganAt())).join();
      rig.driver().drain(Await.AMPLE);
      var services = Stubs.services(rig.stubs().url());
      services.replaceAll((_, _) -> PulledServices.ADDRESS);
      rig.deploy(Example.TIDEWELL, services, Map.of());
      var empty = rig.processes().memory();
      long emptyDiskBytes = rig.processes().diskBytes();

      int size = terms.scaled(CROWD);
      double calls = (double) size * CALLS;
      card.say("Submitting %,d workflows of %d calls.".formatted(size, CALLS));
      var suppliers = Purchase.suppliers(CALLS - 2, 0);
      var crowd =
          Crowd.submit(
              rig,
              Crowd.names(rig.phase() + "-pulled", size),
              Purchase.TYPE,
              _ -> Purchase.of(market.nextBuyer(), market.nextPurchase().lines(), suppliers));
      Await.sleep(terms.duration().orElse(AWAY));
      var full = rig.processes().memory();
      card.note("liveHeapMiB", (full.liveBytes() - empty.liveBytes()) >> 20);
      card.note("liveHeapPerCall", (full.liveBytes() - empty.liveBytes()) / calls);
      card.note("diskPerCall", (rig.processes().diskBytes() - emptyDiskBytes) / calls);

      long cameAt = crowd.watched().release();
      var access = new NodeAccess(rig.credentials().authority(), rig.credentials().token());
      rig.stubs().pullFrom(rig.urls(), access);
      card.note("callsPerSecond", calls / new Window(cameAt, crowd.settledAt()).seconds());
      card.atLeast("finished", crowd.ended().stream().filter(Status::isCommitted).count(), size);
      card.checked(rig.check(rig.endPhase(market.seededChannels()), size));
    }
  }
}
