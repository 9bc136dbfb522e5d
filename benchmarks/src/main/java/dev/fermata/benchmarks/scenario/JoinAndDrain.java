package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.client.Client;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** A cold cluster gets its full load at once, a node returns under load, or one is drained. */
final class JoinAndDrain implements Scenario {
  private static final Duration ABSENCE = Duration.ofSeconds(8);
  private static final Duration RECOVERY = Duration.ofSeconds(60);

  private enum Variant {
    COLD_CLUSTER,
    RETURN,
    /** Needs more nodes than replicas. */
    DRAIN
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      var section = card.section(Terms.label(variant));
      try (var run = new FaultRun(terms.setup(), terms.load())) {
        var start = new Window(run.rig.now(), run.calm.beganAt());
        run.awaitCalmEnd();
        switch (variant) {
          case COLD_CLUSTER -> {
            run.finish(section);
            run.judgeReturn(start, section);
          }
          case RETURN -> leaveAndReturn(run, section);
          case DRAIN -> drain(run, section);
        }
      }
    }
  }

  private static void leaveAndReturn(FaultRun run, Scorecard card) throws IOException {
    var node = run.leader(false);
    run.rig.processes().kill(node);
    Await.sleep(ABSENCE);
    run.rig.processes().restart(node);
    var recovery = run.pass(RECOVERY);
    run.finish(card);
    run.judgeReturn(recovery, card);
  }

  private static void drain(FaultRun run, Scorecard card) throws IOException {
    var node = run.leader(false);
    var urls = run.rig.urls().stream().map(URI::toString).toList();
    try (var client = Client.of(urls, run.rig.credentials())) {
      long began = run.rig.now();
      var _ = client.admin().drain(node, true);
      Await.require("the leads", () -> Layout.of(run.rig.driver()).isLedWithout(List.of(node)));
      var handOver = new Window(began, run.rig.now());
      Await.require("the replicas", () -> client.admin().drain(node, true) == 0);
      var whole = new Window(began, run.rig.now());
      run.finish(card);
      card.atMost("leadsGoneSeconds", handOver.seconds(), 2);
      card.note("replicasGoneSeconds", whole.seconds());
      card.note("duringMs", run.figures(whole).answerToAck());
      card.atMost("refused", run.figures(whole).refused(), 0);
    }
  }
}
