package dev.fermata.verification.chaos;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * One fault test on real processes: it applies load, injects faults, waits until all accepted work
 * has ended, and checks the history.
 *
 * @param rate purchases a second
 */
public record Chaos(Setup setup, double rate, long seed) {
  private static final Duration CALM = Duration.ofSeconds(5);

  /** Business reasons abort about a fifth of the purchases, and long faults time more out. */
  private static final double MIN_COMMITTED_SHARE = 0.5;

  public Report run(FaultSource faultSource) throws IOException {
    try (var rig = Rig.start(setup, Example.TIDEWELL)) {
      var workload = new Workload(rig, seed);
      var chance = new SplittableRandom(seed);
      long beganAt = rig.now();
      NodeReaders.Signs signs;
      try (var nodeReaders = new NodeReaders(rig, () -> workload.snapshotQueries(chance))) {
        rig.urls().forEach(nodeReaders::post);
        workload.start(rate);
        Await.sleep(CALM);
        faultSource.inject(new FaultSource.Context(rig, workload::latestWorker, nodeReaders::post));
        Await.sleep(CALM);
        signs = nodeReaders.signs();
      }
      long purchases = workload.stop();
      var window = new Window(beganAt, rig.now());

      rig.driver().drain(Await.AMPLE);
      Await.require("the last holds and open commits to go", () -> isSettled(rig));
      workload.askOutcomesAgain();
      var history = rig.endPhase(workload.books());
      var verdict = rig.check(history, (long) (purchases * MIN_COMMITTED_SHARE));
      return new Report(seed, purchases, new Timeline(history, window, signs), verdict);
    }
  }

  private static boolean isSettled(Rig rig) {
    var shards = Await.join(rig.driver().get("/v1/cluster")).path("shards");
    return shards
        .valueStream()
        .allMatch(s -> s.path("committing").asLong() + s.path("holds").asLong() == 0);
  }
}
