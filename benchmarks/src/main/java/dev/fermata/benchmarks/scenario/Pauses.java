package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;

/**
 * Busy leaders stand still for 100 to 400 ms. That may move leads, but must lose and repeat no
 * call. The pauses are kept out of the history, so the checker excuses nothing on their account.
 * With a long {@code --duration}, the calm before them shows that no election lacks a cause.
 */
final class Pauses implements Scenario {
  private static final int PAUSES = 12;
  private static final Duration BETWEEN_PAUSES = Duration.ofSeconds(5);

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var run = new FaultRun(terms.setup(), terms.load())) {
      run.awaitCalmEnd();
      for (int n = 0; n < terms.scaled(PAUSES); n++) {
        run.rig
            .processes()
            .pauseUnrecorded(run.leader(n % 3 == 2), Duration.ofMillis(400 - n % 4 * 100));
        Await.sleep(BETWEEN_PAUSES);
      }
      var time = new Window(run.calm.endedAt(), run.rig.now());
      run.finish(card);
      card.note("duringMs", run.figures(time).answerToAck());
      card.note("refused", run.figures(time).refused());
      card.note("leaderChanges", run.leaderChanges(time));
    }
  }
}
