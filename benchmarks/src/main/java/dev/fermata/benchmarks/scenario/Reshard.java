package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.client.Client;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;

/**
 * The number of shards is raised eightfold under load, while 50,000 purchases are parked. With
 * {@code --cluster}, nodes may be added from outside during the calm time before that.
 */
final class Reshard implements Scenario {
  private enum Variant {
    CALM(0),
    /** Each node in turn is killed and restarted meanwhile, once the last has recovered. */
    DEATHS(Integer.MAX_VALUE),
    /**
     * The same by the clock, so that the last one may still be starting. A split needs all of its
     * new replicas, so the resharding can end only after the deaths do.
     */
    HASTY_DEATHS(9);

    final int maxDeaths;

    Variant(int maxDeaths) {
      this.maxDeaths = maxDeaths;
    }
  }

  private static final int PARKED = 50_000;
  private static final int GROWTH = 8;
  private static final double MAX_WAIT_MILLIS = 1_000;
  private static final Duration BETWEEN_DEATHS = Duration.ofSeconds(3);

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      run(terms, variant, card.section(Terms.label(variant)));
    }
  }

  private static void run(Terms terms, Variant variant, Scorecard card) throws IOException {
    var parked = new Crowd[1];
    int size = terms.scaled(PARKED);
    try (var run =
        new FaultRun(
            terms.setup(),
            terms.load(),
            (rig, market) -> {
              card.say("Parking %,d purchases.".formatted(size));
              var ids = Crowd.names(rig.phase() + "-parked", size);
              parked[0] =
                  Crowd.submit(rig, ids, Purchase.TYPE, _ -> market.nextPurchase()).parked(1);
              parked[0].holdNoMore();
            })) {
      run.awaitCalmEnd();
      long beganAt = run.rig.now();
      reshard(run.rig, variant, card);
      var during = new Window(beganAt, run.rig.now());
      var after = run.pass(Duration.ofSeconds(10));

      parked[0].watched().release();
      card.atLeast(
          "parkedCommitted", parked[0].ended().stream().filter(Status::isCommitted).count(), size);
      run.finish(card);
      card.note("seconds", during.seconds());
      card.note("duringMs", run.figures(during).answerToAck());
      card.note("refused", run.figures(during).refused());
      card.note("afterMs", run.figures(after).answerToAck());
      if (variant == Variant.CALM) {
        card.atMost("longestWaitMs", run.figures(during).answerToAck().max(), MAX_WAIT_MILLIS);
      }
    }
  }

  private static void reshard(Rig rig, Variant variant, Scorecard card) {
    int shards = GROWTH * Layout.of(rig.driver()).shards().size();
    card.say("Resharding to %d.".formatted(shards));
    try (var client =
        Client.of(rig.urls().stream().map(URI::toString).toList(), rig.credentials())) {
      client.admin().reshard(shards);
    }
    int deaths = 0;
    while (deaths < variant.maxDeaths && serving(rig) < shards) {
      var node = rig.processes().ids().get(deaths++ % rig.processes().ids().size());
      int before = serving(rig);
      card.say("Killing %s at %s.".formatted(node, Instant.ofEpochMilli(rig.now() / 1000)));
      rig.processes().kill(node);
      Await.sleep(BETWEEN_DEATHS);
      rig.processes().restart(node);
      if (variant == Variant.DEATHS) {
        rig.processes().cluster().awaitLeaders();
        Await.require("a split", () -> serving(rig) > Math.min(before, shards - 1));
      }
      Await.sleep(BETWEEN_DEATHS);
    }
    Await.follow("the shards to serve", () -> serving(rig), shards);
    card.note("deaths", deaths);
  }

  private static int serving(Rig rig) {
    return Layout.of(rig.driver()).shards().size();
  }
}
