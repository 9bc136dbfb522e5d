package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.node.local.Member;
import dev.fermata.verification.chaos.nemesis.DataFolder;
import dev.fermata.verification.chaos.nemesis.LinkShaper;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Three regions, of which one is far, with jitter and loss on all links between them. An operator
 * prefers the two near ones. Then one of those falls silent, and returns with rebooted machines.
 */
final class Regions implements Scenario {
  private static final List<String> REGIONS = List.of("east", "central", "far");
  private static final int NEAR_ROUND_TRIP_MILLIS = 20;
  private static final int FAR_ROUND_TRIP_MILLIS = 80;
  private static final int LOST_PER_MILLE = 1;
  private static final Duration BETWEEN_PHASES = Duration.ofSeconds(2);

  /** Each way takes up to this much longer, as a share of its usual time. */
  private static final double JITTER = 0.2;

  /** For the purchases whose clients and services were not talking to the lost region. */
  private static final double WORST_WAIT_MILLIS = 3_000;

  @Override
  public boolean needsSandbox() {
    return true;
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var shaper = new LinkShaper()) {
      shaper.delay(Regions::delayMillis);
      var setup = terms.setup().with(plan -> shaper.intercept(plan.zones(REGIONS)));
      try (var run = new FaultRun(setup, terms.load())) {
        shaper.loseBetween((from, to) -> roundTripMillis(from, to) > 0, LOST_PER_MILLE);
        run.rig.driver().preferHomes();
        run.rig.stubs().preferHomes();
        measure(run, terms.load().duration(), card);
      }
    }
  }

  private static void measure(FaultRun run, Duration phase, Scorecard card) throws IOException {
    run.awaitCalmEnd();
    run.rig.preferZones(REGIONS.subList(0, 2));
    Await.require("the leads to leave the far region", () -> isLedFromNearby(run));
    Await.sleep(BETWEEN_PHASES);
    var preferred = run.pass(phase);
    Await.sleep(BETWEEN_PHASES);
    var outage = loseRegion(run, nodesIn("east", run), phase);
    var recovery = run.pass(phase);
    boolean stayedNear = isLedFromNearby(run);

    run.finish(card);
    var near = run.figures(preferred).answerToAck();
    card.note("preferredMs", near);
    card.atMost("preferredMedianRoundTrips", near.p50() / NEAR_ROUND_TRIP_MILLIS, 4.5);
    card.note("preferredLeaderChanges", run.leaderChanges(preferred));
    run.judgeOutage(outage, WORST_WAIT_MILLIS, card);
    card.note("returnMs", run.figures(recovery).answerToAck());
    card.atLeast("ledFromNearbyAtTheEnd", stayedNear ? 1 : 0, 1);
  }

  private static Window loseRegion(FaultRun run, List<String> nodes, Duration time)
      throws IOException {
    var cluster = run.rig.processes().cluster();
    long began = run.rig.now();
    nodes.forEach(cluster::pause);
    var outage = new Window(began, run.pass(time).endedAt());
    for (var node : nodes) {
      cluster.kill(node);
      DataFolder.of(cluster.member(node)).forgetMarks();
      cluster.restart(node);
    }
    run.rig.driver().record(new Fault(Fault.Kind.CRASH, "a region is lost", began, run.rig.now()));
    return outage;
  }

  private static boolean isLedFromNearby(FaultRun run) {
    return Layout.of(run.rig.driver()).isLedWithout(nodesIn("far", run));
  }

  private static List<String> nodesIn(String region, FaultRun run) {
    return run.rig.processes().cluster().members().stream()
        .map(Member::id)
        .filter(node -> regionOf(node).equals(region))
        .toList();
  }

  /** TCP mends a loss sooner on its way to the proxy than it could from afar, so that is added. */
  private static int delayMillis(String from, String to) {
    var random = ThreadLocalRandom.current();
    int roundTrip = roundTripMillis(from, to);
    int resending = random.nextInt(1_000) < LOST_PER_MILLE ? roundTrip : 0;
    return (int) Math.round(roundTrip / 2.0 * (1 + JITTER * random.nextDouble())) + resending;
  }

  private static int roundTripMillis(String from, String to) {
    if (regionOf(from).equals(regionOf(to))) {
      return 0;
    }
    boolean far = regionOf(from).equals("far") || regionOf(to).equals("far");
    return far ? FAR_ROUND_TRIP_MILLIS : NEAR_ROUND_TRIP_MILLIS;
  }

  /** Regions are dealt out to n1, n2 and so on in turn. */
  private static String regionOf(String node) {
    return REGIONS.get((Integer.parseInt(node.substring(1)) - 1) % REGIONS.size());
  }
}
