package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Under full load, a busy leader dies, again and again. A purchase counts as affected if its
 * approval fell due between a death and the end of the elections that followed, whichever shards it
 * used; all other purchases of that phase are reported beside them.
 */
final class DeathAtPeak implements Scenario {
  private static final int DEATHS = 10;
  private static final double P99_MILLIS = 2000;
  private static final double WORST_MILLIS = 5000;

  /** A death ends in a kill, whose connection resets must come too late to help anybody. */
  private static final Duration SILENCE = Duration.ofSeconds(6);

  private static final Duration RECOVERY = Duration.ofSeconds(12);

  private enum Variant {
    SILENT,
    /** The process is killed outright, so its connections are reset. */
    RESET
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      run(variant, terms, card.section(Terms.label(variant)));
    }
  }

  private void run(Variant variant, Terms terms, Scorecard card) throws IOException {
    try (var run = new FaultRun(terms.setup(), terms.load())) {
      run.awaitCalmEnd();
      var outages = new ArrayList<Window>();
      for (int death = 0; death < terms.scaled(DEATHS); death++) {
        outages.add(die(run.rig, variant, run.leader(death % 3 == 0), card));
      }
      var duringFault = new Window(run.calm.endedAt(), run.rig.now());
      var history = run.finish(card);
      var affected = affectedBy(outages, history);
      var all = run.figures(duringFault);
      card.note("allMs", all.answerToAck());
      card.note("refused", all.refused());
      card.note("affectedMs", affected);
      card.atMost("affectedP99Ms", affected.p99(), P99_MILLIS);
      card.atMost("worstMs", all.answerToAck().max(), WORST_MILLIS);
      run.judgeDeaths(
          outages.stream()
              .map(outage -> new Window(outage.beganAt(), outage.beganAt() + Await.micros(SILENCE)))
              .toList(),
          card);
    }
  }

  private static Latency affectedBy(List<Window> outages, History history) {
    return Latency.of(
        outages.stream()
            .flatMap(outage -> Figures.dueIn(history, outage).stream())
            .filter(story -> !story.refused())
            .mapToLong(Figures::answerToAck));
  }

  /** Returns the time in which some group lacked a living leader. */
  private static Window die(Rig rig, Variant variant, String node, Scorecard card) {
    long diedAt =
        variant == Variant.SILENT ? rig.processes().freeze(node) : rig.processes().kill(node);
    Await.require("elections", () -> Layout.of(rig.driver()).isLedWithout(List.of(node)));
    var outage = new Window(diedAt, rig.now());
    card.say(
        "  %s died; all groups were seen led again after %.2f s".formatted(node, outage.seconds()));
    rig.driver().clock().sleepUntil(diedAt + Await.micros(SILENCE));
    if (variant == Variant.SILENT) {
      rig.processes().kill(node);
    }
    rig.processes().restart(node);
    Await.sleep(RECOVERY);
    return outage;
  }
}
