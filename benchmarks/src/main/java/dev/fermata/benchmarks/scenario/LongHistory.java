package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Service;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEffects.Count;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Purchase.Line;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.driver.SeededChannels.Put;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Workflows with tens of thousands of matches lose their worker in mid-run. The cluster is fresh
 * and has had no fault, so whoever takes one over has never run it.
 */
final class LongHistory implements Scenario {
  private static final String SHARED_TYPE = "survey";
  private static final String GAUGES = "gauges";
  private static final int LEVEL = 7;
  private static final int CROWD = 200;
  private static final int REPORTS = 20;
  private static final double MAX_REPLAYED = 1000;
  private static final double RESUME_SECONDS = 2;
  private static final double TENFOLD_SLOWDOWN = 1.5;

  private enum Variant {
    PRIVATE(40_000),
    TENFOLD(400_000),
    /** Each match reads a committed tuple of the space. */
    SHARED(40_000);

    final int matches;

    Variant(int matches) {
      this.matches = matches;
    }
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    double plainSeconds = 0;
    for (var variant : terms.chosen(Variant.values())) {
      var section = card.section(Terms.label(variant));
      var program = variant == Variant.SHARED ? Example.CLASSICS : Example.TIDEWELL;
      try (var rig = Rig.start(terms.setup(), program)) {
        double seconds = interrupt(rig, variant, terms, section);
        if (variant == Variant.PRIVATE) {
          plainSeconds = seconds;
        } else if (variant == Variant.TENFOLD && plainSeconds > 0) {
          section.atMost("slowdown", seconds / plainSeconds, TENFOLD_SLOWDOWN);
        }
      }
    }
  }

  /** Returns the seconds from the kill until all of the victim's workflows ran again. */
  private double interrupt(Rig rig, Variant variant, Terms terms, Scorecard card)
      throws IOException {
    var name = rig.phase();
    var seededChannels = new SeededChannels(rig.driver(), name);
    var ids = Crowd.names(name + "-", terms.scaled(CROWD));
    var crowd = start(rig, variant, seededChannels, ids).watched();

    var random = new SplittableRandom(terms.load().seed());
    long moment = (long) (ids.size() * REPORTS * random.nextDouble(0.5, 0.9));
    Await.follow("reports", () -> rig.stubs().requestCounts().requests(Service.AUDITOR), moment);
    var before = Await.askEach(ids, rig.driver()::status);
    var victim = before.get(random.nextInt(ids.size())).worker();
    var orphans = before.stream().filter(s -> s.worker().equals(victim) && !s.hasEnded()).toList();
    long killedAt = rig.processes().kill(victim);
    crowd.release(); // One that has only its approval left to wait for is loaded when that comes.

    awaitResumed(rig, orphans);
    double seconds = new Window(killedAt, rig.now()).seconds();
    card.atLeast("orphans", orphans.size(), 1);
    card.atMost("resumeSeconds", seconds, RESUME_SECONDS);
    long mostReplayed = crowd.ended().stream().mapToLong(Status::mostReplayed).max().orElse(0);
    card.atMost("mostReplayed", mostReplayed, MAX_REPLAYED);
    card.checked(
        rig.check(
            rig.endPhase(seededChannels),
            ids.size(),
            Map.of(SHARED_TYPE, LongHistory::judgeSurvey)));
    return seconds;
  }

  private static Crowd start(
      Rig rig, Variant variant, SeededChannels seededChannels, List<String> ids) {
    int every = variant.matches / REPORTS;
    if (variant == Variant.SHARED) {
      seededChannels.put(
          ids.stream().map(id -> new Put(GAUGES, id, Map.of("level", LEVEL), 1)).toList());
      return Crowd.submit(
          rig,
          ids,
          SHARED_TYPE,
          n -> Map.of("gauge", ids.get(n), "rounds", variant.matches, "reportEvery", every));
    }
    var key = ids.getFirst();
    seededChannels.stock(List.of(key), Market.PLENTY);
    seededChannels.fund(List.of(key), Market.PLENTY);
    var purchase = Purchase.of(key, List.of(new Line(key, 1, 1000)), Purchase.suppliers(10, 0));
    return Crowd.submit(rig, ids, Purchase.TYPE, _ -> purchase.negotiating(variant.matches, every));
  }

  private static void awaitResumed(Rig rig, List<Status> orphans) {
    var waiting = new HashMap<String, Status>();
    orphans.forEach(orphan -> waiting.put(orphan.id(), orphan));
    Await.require(
        "the victim's workflows to resume",
        () -> {
          for (var now : Await.askEach(List.copyOf(waiting.keySet()), rig.driver()::status)) {
            waiting.computeIfPresent(now.id(), (_, then) -> runsAgain(then, now) ? null : then);
          }
          return waiting.isEmpty();
        });
  }

  /** A workflow runs again once its journal shows a load by another worker, or it has ended. */
  private static boolean runsAgain(Status then, Status now) {
    return now.hasEnded()
        || (!now.worker().equals(then.worker()) && now.resumes() > then.resumes());
  }

  private static WorkflowEffects judgeSurvey(WorkflowEvidence ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    if (ended.result().asLong() != LEVEL * ended.input().path("rounds").asLong()) {
      ended.violates(Rule.TRUE_RESULT, "its readings add up to %s", ended.result());
    }
    var gauge = Query.all(GAUGES, ended.input().path("gauge").asText());
    return WorkflowEffects.observing(new Count(gauge, 1, Long.MAX_VALUE));
  }
}
