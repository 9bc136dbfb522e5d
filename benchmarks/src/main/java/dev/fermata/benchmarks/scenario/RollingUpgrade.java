package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.NextRelease;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;

/**
 * Upgrades each node to a {@link NextRelease}, as the manual says. Three nodes get 30% of the load
 * that they sustain, since one of them leads every shard for a while, and more nodes get 60%. The
 * variant "given" takes the rate of the options instead.
 */
final class RollingUpgrade implements Scenario {
  private enum Variant {
    GIVEN
  }

  private static final double SHARE_OF_THREE = 0.3;
  private static final double SHARE_OF_MORE = 0.6;
  private static final double P99_MILLIS = 250;
  private static final Duration AFTERMATH = Duration.ofSeconds(5);

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    int nodes = terms.setup().plan().apply(terms.setup().scratch()).nodes();
    double share = nodes > 3 ? SHARE_OF_MORE : SHARE_OF_THREE;
    boolean searches = terms.variants().isEmpty() || terms.chosen(Variant.values()).isEmpty();
    var load = searches ? Stall.search(terms.load().traffic(), share, terms, card) : terms.load();
    card.note("offeredPerSecond", load.rate());
    var checkout = Path.of(System.getProperty("fermata.home", "."));
    var next = NextRelease.build(checkout, checkout.resolve("target/next-release"));
    try (var run = new FaultRun(terms.setup(), load)) {
      run.awaitCalmEnd();
      var turns = new ArrayList<Window>();
      for (int node = 0; node < nodes; node++) {
        turns.add(upgrade(run, node, next));
      }
      Await.require("the new format", () -> formatOf(run) == NextRelease.FORMAT);
      var all = new Window(turns.getFirst().beganAt(), run.pass(AFTERMATH).endedAt());
      run.finish(card);
      for (var turn : turns) {
        run.sayTimeline(turn, card);
        card.note("node" + (turns.indexOf(turn) + 1) + "Ms", run.figures(turn).answerToAck());
      }
      card.note("seconds", all.seconds());
      card.atMost("p99Ms", run.figures(all).answerToAck().p99(), P99_MILLIS);
      card.atMost("refused", run.figures(all).refused(), 0);
    }
  }

  /** Returns the time from the node's stop until the next one may be stopped. */
  private static Window upgrade(FaultRun run, int index, NextRelease next) throws IOException {
    var processes = run.rig.processes();
    var node = processes.ids().get(index);
    long stoppedAt = run.rig.now();
    processes.stop(node);
    next.start(processes.cluster(), node, true);
    Await.require(node + " to settle", () -> Await.join(run.rig.driver().isSettled(index)));
    return new Window(stoppedAt, run.rig.now());
  }

  private static int formatOf(FaultRun run) {
    return Await.join(run.rig.driver().get("/v1/cluster")).path("format").asInt();
  }
}
