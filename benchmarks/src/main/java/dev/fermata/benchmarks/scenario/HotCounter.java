package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.driver.SeededChannels.Put;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Thousands of parked workflows have all staged the same increment, which does not commute. */
final class HotCounter implements Scenario {
  private static final String TYPE = "increment";
  private static final String CHANNEL = "counters";
  private static final int CROWD = 5000;
  private static final double REWINDS = 3;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.CLASSICS)) {
      var counter = rig.phase();
      var seededChannels = new SeededChannels(rig.driver(), counter);
      seededChannels.put(List.of(new Put(CHANNEL, counter, Map.of("value", 0), 1)));
      seededChannels.watch(CHANNEL, counter);
      int size = terms.scaled(CROWD);
      var ids = Crowd.names(counter + "-", size);
      var crowd =
          Crowd.submit(rig, ids, TYPE, _ -> Map.of("key", counter, "gated", true))
              .parked(1)
              .watched();

      long releasedAt = crowd.release();
      card.note("settledSeconds", new Window(releasedAt, crowd.settledAt()).seconds());
      card.atLeast("committed", crowd.ended().stream().filter(Status::isCommitted).count(), size);
      card.atMost("rewindsEach", crowd.meanRewinds(), REWINDS);
      card.note("mostRewinds", crowd.ended().stream().mapToLong(Status::rewinds).max().orElse(0));
      var verdict = rig.check(rig.endPhase(seededChannels), size, Map.of(TYPE, HotCounter::judge));
      card.atMost("fetchedAgain", verdict.repeats(), 0);
      card.checked(verdict);
    }
  }

  private static WorkflowEffects judge(WorkflowEvidence ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    var counter = ended.input().path("key").asText();
    long saw = ended.result().path("saw").asLong();
    var _ = ended.used("approve", ended.result().path("approval").asText());
    return WorkflowEffects.changing(List.of(value(counter, saw, -1), value(counter, saw + 1, 1)));
  }

  private static Delta value(String counter, long value, int count) {
    return new Delta(CHANNEL, counter, Json.write(Map.of("value", value)), count);
  }
}
