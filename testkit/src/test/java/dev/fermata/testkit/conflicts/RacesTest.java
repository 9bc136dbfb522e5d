package dev.fermata.testkit.conflicts;

import static dev.fermata.testkit.conflicts.Races.LINE;
import static dev.fermata.testkit.conflicts.Races.REFUND;
import static dev.fermata.testkit.conflicts.Races.SHIP;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.conflicts.Races.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and races of a workflow whose one line is replaced after the buyer was told a verdict. */
class RacesTest {
  private static final Text OLD = new Text("old");

  private final TestCluster cluster = TestCluster.of(Races.class);
  private final Stub<Text, Text> shop = cluster.stub(Races.SLOW, Text.class);
  private final Stub<Text, Text> boss = cluster.stub(Races.SIGN, Text.class);
  private final Stub<Text, Text> buyer = cluster.stub(Races.TELL, Text.class).answer(it -> it);

  @Test
  void aSleepFromBeforeTheMatchKeepsItsTimerAndNowWins() {
    var run = start("outwaitASleep", "");
    replaceTheLine(run);

    assertOnlyHeard(REFUND, run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outwaitTwoCalls", "outrunACall"})
  void aLateAnswerIsNotAnnouncedToo(String type) {
    var run = start(type, "");
    shop.next().answer(SHIP);
    replaceTheLine(run);

    if (type.equals("outwaitTwoCalls")) {
      run.committed(); // It had lost to a timer, and so loses again.
      assertThat(buyer.requests()).containsExactly(REFUND);
    } else {
      assertOnlyHeard(REFUND, run);
    }
  }

  @Test
  void aNewBranchGetsItsTimeThoughTheOneThatItReplacesWasLate() {
    var run = start("askForItsLine", "");
    shop.next().answer(SHIP);
    replaceTheLine(run);

    assertOnlyHeard(REFUND, run);
    run.waive();
    run.committed();
    assertThat(buyer.requests()).containsExactly(REFUND, SHIP);
  }

  @Test
  void aNewBranchGetsItsTimeWhileAnOlderOneWaits() {
    var run = start("askBesideAnAudit", "");
    replaceTheLine(run);

    assertOnlyHeard(REFUND, run);
    run.waive();
    run.committed();
    assertThat(buyer.requests()).containsExactly(REFUND, SHIP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "is still open",
        "goes on",
        "is joined",
        "is forked by a sibling",
        "has a watcher beside it"
      })
  void aSleepAfterANewCallTakesItsWholeTimeBesideAnAuditThat(String way) {
    var run = start("tellBesideAnAudit", way);
    if (!way.equals("is still open")) {
      shop.next().answer(SHIP);
    }
    replaceTheLine(run);

    cluster.skip(ofMinutes(57));
    assertWaits(run);
    assertOnlyHeard(OLD, run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleepForItemsOfOneShop", "awaitAnObjectionToEach"})
  void aNewItemWaitsItsWholeHour(String type) {
    var run = start(type, "");
    replaceTheLine(run);

    cluster.skip(ofMinutes(57));
    assertWaits(run);
    assertOnlyHeard(OLD, run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"askAndWithdraw", "askBesideACheck"})
  void aQuestionThatHasTimedOutGetsAllOfItsNewDay(String type) {
    var run = start(type, "");
    replaceTheLine(run);

    cluster.skip(ofMinutes(24 * 60 - 3));
    assertWaits(run);
    assertOnlyHeard(new Text("no answer about old"), run);
  }

  private void assertOnlyHeard(Text verdict, Run run) {
    assertConflict(run, verdict.text());
    assertThat(buyer.requests()).containsExactly(verdict);
  }

  /** Starts a workflow for the old line, and lets its first hour pass. */
  private Run start(String type, String way) {
    cluster.stub(Races.CHECK, Text.class).answer(it -> it);
    cluster.put(LINE, OLD);
    var run = cluster.start(type, new Text(way));
    cluster.skip(ofMinutes(70));
    return run;
  }

  private void replaceTheLine(Run run) {
    var signature = boss.next();
    cluster.skip(ofMinutes(1));
    assertThat(buyer.requests()).hasSize(1);
    cluster.take(LINE, OLD, 1);
    cluster.put(LINE, new Text("new"));
    signature.answer(OLD);
    cluster.skip(ofMinutes(1));
    assertThat(run.status().getRewinds()).isPositive();
  }
}
