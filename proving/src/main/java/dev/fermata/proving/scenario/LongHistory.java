package dev.fermata.proving.scenario;

import dev.fermata.proving.bench.Scorecard;
import dev.fermata.proving.checker.Case;
import dev.fermata.proving.checker.Dealings;
import dev.fermata.proving.checker.Dealings.Count;
import dev.fermata.proving.checker.Rule;
import dev.fermata.proving.driver.Books;
import dev.fermata.proving.driver.Books.Put;
import dev.fermata.proving.driver.Example;
import dev.fermata.proving.driver.Market;
import dev.fermata.proving.driver.Patience;
import dev.fermata.proving.driver.Purchase;
import dev.fermata.proving.driver.Purchase.Line;
import dev.fermata.proving.driver.Rig;
import dev.fermata.proving.driver.Status;
import dev.fermata.proving.history.Event.Query;
import dev.fermata.proving.history.Event.Window;
import dev.fermata.stubs.Service;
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
  private static final double MOST_REPLAYED = 1000;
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
    var name = rig.chapter();
    var books = new Books(rig.driver(), name);
    var ids = Crowd.names(name + "-", terms.scaled(CROWD));
    var crowd = start(rig, variant, books, ids).watched();

    var random = new SplittableRandom(terms.load().seed());
    long moment = (long) (ids.size() * REPORTS * random.nextDouble(0.5, 0.9));
    Patience.follow("reports", () -> rig.stubs().tally().requests(Service.AUDITOR), moment);
    var before = Patience.askEach(ids, rig.driver()::status);
    var victim = before.get(random.nextInt(ids.size())).worker();
    var orphans = before.stream().filter(s -> s.worker().equals(victim) && !s.hasEnded()).toList();
    long killedAt = rig.processes().kill(victim);
    crowd.release(); // One that has only its approval left to wait for is loaded when that comes.

    awaitResumed(rig, orphans);
    double seconds = new Window(killedAt, rig.now()).seconds();
    card.atLeast("orphans", orphans.size(), 1);
    card.atMost("resumeSeconds", seconds, RESUME_SECONDS);
    long mostReplayed = crowd.ended().stream().mapToLong(Status::mostReplayed).max().orElse(0);
    card.atMost("mostReplayed", mostReplayed, MOST_REPLAYED);
    card.checked(
        rig.check(
            rig.endChapter(books), ids.size(), Map.of(SHARED_TYPE, LongHistory::judgeSurvey)));
    return seconds;
  }

  private static Crowd start(Rig rig, Variant variant, Books books, List<String> ids) {
    int every = variant.matches / REPORTS;
    if (variant == Variant.SHARED) {
      books.put(ids.stream().map(id -> new Put(GAUGES, id, Map.of("level", LEVEL), 1)).toList());
      return Crowd.submit(
          rig,
          ids,
          SHARED_TYPE,
          n -> Map.of("gauge", ids.get(n), "rounds", variant.matches, "reportEvery", every));
    }
    var key = ids.getFirst();
    books.stock(List.of(key), Market.PLENTY);
    books.fund(List.of(key), Market.PLENTY);
    var purchase = Purchase.of(key, List.of(new Line(key, 1, 1000)), Purchase.suppliers(10, 0));
    return Crowd.submit(rig, ids, Purchase.TYPE, _ -> purchase.negotiating(variant.matches, every));
  }

  private static void awaitResumed(Rig rig, List<Status> orphans) {
    var waiting = new HashMap<String, Status>();
    orphans.forEach(orphan -> waiting.put(orphan.id(), orphan));
    Patience.require(
        "the victim's workflows to resume",
        () -> {
          for (var now : Patience.askEach(List.copyOf(waiting.keySet()), rig.driver()::status)) {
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

  private static Dealings judgeSurvey(Case ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    if (ended.result().asLong() != LEVEL * ended.input().path("rounds").asLong()) {
      ended.violates(Rule.TRUE_RESULT, "its readings add up to %s", ended.result());
    }
    var gauge = Query.all(GAUGES, ended.input().path("gauge").asText());
    return Dealings.observing(new Count(gauge, 1, Long.MAX_VALUE));
  }
}
