package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;

/**
 * The figures of {@link SlowNode} and {@link DeathAtPeak} for real machines, whose faults the user
 * causes. The run ends when {@code faults.json} appears in {@code --dir}, in the format of {@code
 * chaos --faults-from}. A crash is judged as a death, and a freeze as slowness. The time until the
 * next fault is judged as a return.
 */
final class OutsideFaults implements Scenario {
  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var account = terms.setup().scratch().resolve("faults.json");
    try (var run = new FaultRun(terms.setup(), terms.load())) {
      run.awaitCalmEnd();
      card.say("The calm is over. Cause the faults, undo them, then create " + account + ".");
      while (Files.notExists(account)) {
        Await.sleep(Duration.ofMillis(250));
      }
      long end = run.rig.now();
      Files.readAllLines(account)
          .forEach(line -> run.rig.driver().record(Json.parse(line, Event.class)));
      var faults = new ArrayList<>(run.finish(card).all(Fault.class));
      faults.sort(Comparator.comparingLong(Fault::beganAt));
      var deaths = new ArrayList<Window>();
      for (int n = 0; n < faults.size(); n++) {
        var fault = faults.get(n);
        var time = new Window(fault.beganAt(), fault.endedAt());
        var section = card.section(n + 1 + " " + fault.description());
        if (fault.kind() == Fault.Kind.CRASH) {
          deaths.add(time);
        } else {
          run.judgeSlowness(time, section);
        }
        // Purchases that fall due just before the next fault are its victims.
        long next = n + 1 < faults.size() ? faults.get(n + 1).beganAt() - 1_000_000 : end;
        run.judgeReturn(new Window(fault.endedAt(), next), section);
      }
      if (!deaths.isEmpty()) {
        run.judgeDeaths(deaths, card.section("deaths"));
      }
    }
  }
}
