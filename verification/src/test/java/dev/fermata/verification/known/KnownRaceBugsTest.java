package dev.fermata.verification.known;

import static dev.fermata.verification.known.Races.LINE;
import static dev.fermata.verification.known.Races.REFUND;
import static dev.fermata.verification.known.Races.SHIP;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Races.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More of the README's known issues about timers and races, beside {@link KnownOrderBugsTest}. */
class KnownRaceBugsTest {
  private static final Text OLD = new Text("old");
  private static final String WINNERS = "the winners that were announced";
  private static final String EARLY = "what the buyer has heard a minute after the rewind";

  private final TestCluster cluster = TestCluster.of(Races.class);
  private final Stub<Text, Text> shop = cluster.stub(Races.SLOW, Text.class);
  private final Stub<Text, Text> boss = cluster.stub(Races.SIGN, Text.class);
  private final Stub<Text, Text> buyer = cluster.stub(Races.TELL, Text.class).answer(it -> it);

  @Test
  @KnownBug(number = 9, failsWith = WINNERS)
  void aTimerThatHadBeatenAnUncancelledSleepWinsAgainAfterANewCall() {
    var run = start("outwaitASleep", "");
    replaceTheLine(run);

    assertThat(buyer.requests()).as(WINNERS).containsExactly(REFUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outwaitTwoCalls", "outrunACall"})
  @KnownBug(number = 9, failsWith = WINNERS)
  void aLateAnswerThatNobodyCancelledLosesAgainAfterANewCall(String type) {
    var run = start(type, "");
    shop.next().answer(SHIP);
    replaceTheLine(run);

    assertThat(buyer.requests()).as(WINNERS).containsExactly(REFUND);
  }

  @Test
  @KnownBug(number = 24, failsWith = "the last verdict")
  void aNewBranchGetsItsTimeThoughTheOneThatItReplacesWasLate() {
    var run = start("askForItsLine", "");
    shop.next().answer(SHIP);
    replaceTheLine(run);

    assertThat(buyer.requests()).as("the last verdict").endsWith(SHIP);
  }

  @Test
  @KnownBug(number = 24, failsWith = "the last verdict")
  void aNewBranchGetsItsTimeWhileAnOlderOneWaits() {
    var run = start("askBesideAnAudit", "");
    replaceTheLine(run);

    assertThat(buyer.requests()).as("the last verdict").endsWith(SHIP);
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
  @KnownBug(number = 24, failsWith = EARLY)
  void aSleepAfterANewCallTakesItsWholeTimeBesideAnAuditThat(String way) {
    var run = start("tellBesideAnAudit", way);
    if (!way.equals("is still open")) {
      shop.next().answer(SHIP);
    }
    replaceTheLine(run);

    assertThat(buyer.requests()).as(EARLY).containsExactly(OLD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleepForItemsOfOneShop", "awaitAnObjectionToEach"})
  @KnownBug(number = 106, failsWith = EARLY)
  void aNewItemWaitsItsWholeHour(String type) {
    var run = start(type, "");
    replaceTheLine(run);

    assertThat(buyer.requests()).as(EARLY).containsExactly(OLD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"askAndWithdraw", "askBesideACheck"})
  @KnownBug(number = 105, failsWith = EARLY)
  void aCallThatHasTimedOutGetsTheRestOfItsNewDay(String type) {
    var run = start(type, "");
    replaceTheLine(run);

    assertThat(buyer.requests()).as(EARLY).containsExactly(new Text("no answer about old"));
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
