package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Memory;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A million branches wait, the whole cluster restarts, and then every answer comes. */
final class Sleepers implements Scenario {
  private static final int CROWD = 50_000;
  private static final int BRANCHES = 20;
  private static final Duration SLEEP = Duration.ofMinutes(30);
  private static final double BYTES_A_BRANCH = 1024;
  private static final double IDLE_CORES = 0.1;
  private static final double RESTART_SECONDS = 10;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      var load = terms.load();
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      load.traffic().tune(rig.stubs());
      market.trade(load.rate(), new Window(rig.now(), load.window(rig.now()).beganAt())).join();
      rig.driver().drain(Await.AMPLE);
      var empty = rig.processes().memory();

      int size = terms.scaled(CROWD);
      card.say("Parking %,d workflows of %d branches.".formatted(size, BRANCHES));
      var crowd = park(rig, market, size);
      sleep(rig, terms.duration().orElse(SLEEP), card);
      int replicas = Layout.of(rig.driver()).shards().getFirst().replicas().size();
      weigh(empty, rig.processes().memory(), (double) size * BRANCHES * replicas, card);

      restart(rig, market, card);
      long releasedAt = crowd.watched().release();
      card.note("wakingSeconds", new Window(releasedAt, crowd.settledAt()).seconds());
      card.atLeast("finished", crowd.ended().stream().filter(Status::isCommitted).count(), size);
      card.checked(rig.check(rig.endPhase(market.seededChannels()), size));
    }
  }

  private static Crowd park(Rig rig, Market market, int size) {
    answer(rig, Delivery.HELD, Service.SUPPLIER, Service.CREDIT);
    var suppliers = Purchase.suppliers(BRANCHES - 2, 0);
    var crowd =
        Crowd.submit(
                rig,
                Crowd.names(rig.phase() + "-sleeper", size),
                Purchase.TYPE,
                _ -> Purchase.of(market.nextBuyer(), market.nextPurchase().lines(), suppliers))
            .parked(BRANCHES);
    answer(rig, Delivery.CALLBACK, Service.SUPPLIER, Service.CREDIT, Service.APPROVER);
    return crowd;
  }

  private static void sleep(Rig rig, Duration time, Scorecard card) {
    card.say("They sleep for %,d s.".formatted(time.toSeconds()));
    var before = rig.processes().cpu();
    Await.sleep(time);
    double cores = (double) rig.processes().cpu().minus(before).toMillis() / time.toMillis();
    card.atMost("idleCoresPerNode", cores / rig.processes().ids().size(), IDLE_CORES);
  }

  private static void weigh(Memory empty, Memory full, double copies, Scorecard card) {
    card.note("liveHeapPerBranch", (full.liveBytes() - empty.liveBytes()) / copies);
    card.note("nativePerBranch", (full.nativeBytes() - empty.nativeBytes()) / copies);
    card.note("residentMiB", full.residentBytes() >> 20);
    card.atMost(
        "bytesPerBranch", (full.neededBytes() - empty.neededBytes()) / copies, BYTES_A_BRANCH);
    card.atMost(
        "residentPerBranch",
        (full.residentBytes() - empty.residentBytes()) / copies,
        BYTES_A_BRANCH);
  }

  private static void restart(Rig rig, Market market, Scorecard card) {
    long restartedAt = rig.now();
    rig.processes().killAndRestartAll();
    var first = rig.driver().run(market.nextId(), Purchase.TYPE, market.nextPurchase());
    var restart = new Window(restartedAt, Await.join(first).seenAt());
    card.atMost("restartToCommitSeconds", restart.seconds(), RESTART_SECONDS);
  }

  private static void answer(Rig rig, Delivery how, Service... services) {
    List.of(services).forEach(service -> rig.stubs().behave(service, Behaviour.PROMPT.by(how)));
  }
}
