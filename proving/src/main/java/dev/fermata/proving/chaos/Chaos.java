package dev.fermata.proving.chaos;

import dev.fermata.proving.driver.Example;
import dev.fermata.proving.driver.Patience;
import dev.fermata.proving.driver.Rig;
import dev.fermata.proving.driver.Setup;
import dev.fermata.proving.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * One run: load, faults, and then the reckoning, in which all that was accepted must end.
 *
 * @param rate purchases a second
 */
public record Chaos(Setup setup, double rate, long seed) {
  private static final Duration CALM = Duration.ofSeconds(5);

  /** Business reasons abort about a fifth of the purchases, and long faults time more out. */
  private static final double LEAST_COMMITTED_SHARE = 0.5;

  public Report run(Adversary adversary) throws IOException {
    try (var rig = Rig.start(setup, Example.TIDEWELL)) {
      var workload = new Workload(rig, seed);
      var chance = new SplittableRandom(seed);
      long beganAt = rig.now();
      Lookouts.Signs signs;
      try (var lookouts = new Lookouts(rig, () -> workload.glance(chance))) {
        rig.urls().forEach(lookouts::post);
        workload.start(rate);
        Patience.sleep(CALM);
        adversary.harass(new Adversary.Scene(rig, workload::latestWorker, lookouts::post));
        Patience.sleep(CALM);
        signs = lookouts.signs();
      }
      long purchases = workload.stop();
      var window = new Window(beganAt, rig.now());

      rig.driver().drain(Patience.AMPLE);
      Patience.require("the last holds and open commits to go", () -> isSettled(rig));
      workload.recall();
      var history = rig.endChapter(workload.books());
      var verdict = rig.check(history, (long) (purchases * LEAST_COMMITTED_SHARE));
      return new Report(seed, purchases, new Timeline(history, window, signs), verdict);
    }
  }

  private static boolean isSettled(Rig rig) {
    var shards = Patience.join(rig.driver().get("/v1/cluster")).path("shards");
    return shards
        .valueStream()
        .allMatch(s -> s.path("committing").asLong() + s.path("holds").asLong() == 0);
  }
}
