package dev.fermata.testkit.seal;

import static dev.fermata.testkit.seal.Purchases.BOX;
import static dev.fermata.testkit.seal.Purchases.BUDGET;
import static dev.fermata.testkit.seal.Purchases.CANCEL;
import static dev.fermata.testkit.seal.Purchases.CREDIT;
import static dev.fermata.testkit.seal.Purchases.GET;
import static dev.fermata.testkit.seal.Purchases.HOUR;
import static dev.fermata.testkit.seal.Purchases.LAMPS;
import static dev.fermata.testkit.seal.Purchases.LIST;
import static dev.fermata.testkit.seal.Purchases.MAIL;
import static dev.fermata.testkit.seal.Purchases.NUMBER;
import static dev.fermata.testkit.seal.Purchases.OK;
import static dev.fermata.testkit.seal.Purchases.ORDERS;
import static dev.fermata.testkit.seal.Purchases.PENDING;
import static dev.fermata.testkit.seal.Purchases.PRICE;
import static dev.fermata.testkit.seal.Purchases.SEATS;
import static dev.fermata.testkit.seal.Purchases.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.seal.Purchases.Amount;
import dev.fermata.testkit.seal.Purchases.Text;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a workflow asks and however its yes comes, a yes to 900 never buys at 90,000. */
class SealTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Text YES = new Text("yes");
  private static final Amount ONE = new Amount(1);

  private final TestCluster cluster = TestCluster.of(Purchases.class);
  private final Stub<Amount, Amount> shows = cluster.stub(SHOW, Amount.class);

  @BeforeEach
  void open() {
    cluster.stub(MAIL, Text.class).answer(it -> it);
    cluster.put(PRICE, new Amount(900));
    cluster.put(LIST, new Amount(900));
    cluster.put(LAMPS, ONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stock", "plain"})
  void aYesThatCameBeforeARerunsPeekDoesNotBuyWhatThatSees(String how) {
    var quotes = cluster.stub(GET, Amount.class);
    cluster.put(SEATS, new Amount(7));
    cluster.put(SEATS, new Amount(8));
    var run = start("peeksAfterAQuote", how);
    quotes.next().answer(ONE);
    cluster.take(SEATS, new Amount(7), 1);
    var held = quotes.next();
    cluster.put(OK, YES);
    replace(how.equals("stock") ? LIST : PRICE, 900, 90_000);
    held.answer(ONE);

    assertIsSealed(run);
  }

  @Test
  void aGetMayAskForAYes() {
    cluster.stub(GET, Amount.class).answer(it -> it);
    var run = start("asksByGet", "");
    cluster.put(OK, YES);
    cluster.skip(MINUTE);
    replace(PRICE, 900, 90_000);

    assertIsPaused(run, Conflicts.OVER_A_CHANGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"peek", "read"})
  void aRetryByHandGivesNoOldYesANewPrice(String how) {
    var credit = cluster.stub(CREDIT, Amount.class).failWith(503, 2);
    var run = start("failsAfterItsYes", how);
    cluster.skip(HOUR);
    run.send(BOX, "1", YES);
    cluster.skip(MINUTE);
    replace(PRICE, 900, 90_000);
    credit.answer(it -> it);
    run.retry(CREDIT);

    assertIsSealed(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reserve", "peekFirst", "readFirst"})
  void aPolledYesIsAReply(String how) {
    var run = start("polls", how);
    cluster.put(OK, YES);
    cluster.skip(HOUR);
    replace(PRICE, 900, 90_000);

    assertIsPaused(run, "Nothing was committed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "peek at a removal",
        "read of a removal",
        "count of a removal",
        "list of a removal"
      })
  void aYesThatIsARemovalBuysAtNoNewPriceEvenIfNoLookHasSeenTheTuple(String how) {
    cluster.put(PENDING, YES);
    if (how.startsWith("list")) {
      cluster.put(PENDING, new Text("another"));
    }
    var run = start("looksOnce", how);
    cluster.take(PENDING, YES, 1);
    cluster.skip(HOUR);
    replace(PRICE, 900, 90_000);

    assertIsSealed(run);
  }

  @Test
  void aDateThatIsCheckedLastHoldsWhenStockComesLate() {
    var run = start("checksTheDateLast", "");
    cluster.take(LAMPS, ONE, 1);
    run.send(BOX, "1", YES);
    cluster.skip(Duration.ofDays(30));
    cluster.put(LAMPS, ONE);

    assertIsPaused(run, "Nothing was committed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "call and mail", "progress", "progress and mail"})
  void aLateYesToWhatARunHadOnlyShownDoesNotBuyAtTheRerunsPrice(String how) {
    var run = start("asksIfDear", how);
    if (how.startsWith("call")) {
      shows.next().answer(ONE);
    }
    var last = shows.next();
    replace(PRICE, 900, 90_000);
    shows.answer(it -> it);
    last.answer(ONE);
    cluster.skip(MINUTE);
    run.send(BOX, "1", YES);

    assertIsSealed(run);
    run.waive();
    assertThat(run.result(Long.class)).isEqualTo(90_000);
  }

  @Test
  void norDoesOneToARunThatWasCutWhileItSlept() {
    var run = start("sleepsAfterItsProgress", "");
    replace(PRICE, 900, 90_000);
    cluster.skip(HOUR.multipliedBy(3));
    run.send(BOX, "1", YES);

    assertIsSealed(run);
  }

  @Test
  void aRerunThatTheClockTakesOnAnotherPathOverlooksNoCancellation() {
    var run = start("expiresBeforeNoon", "");
    run.send(CANCEL, "1", new Text("no"));
    replace(PRICE, 900, 901);

    assertIsSealed(run);
    run.waive();
    assertThat(run.abortReason()).isEqualTo("cancelled");
  }

  @Test
  void aSiblingOfARetriedMatchPeeksAnew() {
    var run = start("relays", "");
    var held = shows.next();
    cluster.take(LAMPS, ONE, 1);
    shows.answer(it -> it);
    held.answer(ONE);
    cluster.skip(Duration.ofDays(30));
    replace(LIST, 900, 950);
    cluster.put(LAMPS, ONE);

    assertThat(run.result(Long.class)).isEqualTo(950);
  }

  @Test
  void aHarmlessChangeAfterTheQuestionKeepsTheOrderOfItsReplies() {
    var run = start("sleepsAndThenListens", "");
    cluster.skip(Duration.ofMinutes(90));
    replace(PRICE, 900, 901);
    cluster.put(OK, YES);
    cluster.skip(MINUTE);
    run.send(BOX, "1", YES);

    assertThat(run.result(String.class)).isEqualTo("tuple,message");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeoutAfterTheLastReplyStartsAgainAndSealsNothing(boolean cancels) {
    var run = start("mayBeCancelled", "");
    run.send(BOX, "1", YES);
    cluster.skip(Duration.ofMinutes(40));
    replace(PRICE, 900, 901);
    cluster.skip(Duration.ofMinutes(59));
    assertThat(run.isRunning()).isTrue();

    if (cancels) {
      run.send(CANCEL, "1", YES);
    }
    assertThat(run.ending().getReason()).isEqualTo(cancels ? "cancelled" : "");
  }

  @Test
  void itStartsAgainOnlyOnceSoABusyTupleStarvesNoApprovedOrder() {
    var run = start("mayBeCancelled", "");
    run.send(BOX, "1", YES);
    for (int cents = 900; cents < 903; cents++) {
      replace(PRICE, cents, cents + 1);
      cluster.skip(HOUR);
    }

    assertThat(run.status().getEnding().getCommitted()).isTrue();
  }

  @Test
  void oneCounterMayChangeAgainAndAgain() {
    cluster.put(NUMBER, ONE);
    var run = start("counts", "one");
    for (int number = 1; number < 5; number++) {
      var held = shows.next();
      replace(NUMBER, number, number + 1);
      held.answer(ONE);
    }
    shows.next().answer(ONE);

    assertThat(run.result(Long.class)).isEqualTo(5);
  }

  @Test
  void theExceptionHoldsIfAllElseIsAsItWas() {
    cluster.put(NUMBER, ONE);
    var run = start("countsALamp", "");
    var held = shows.next();
    replace(NUMBER, 1, 2);
    shows.answer(it -> it);
    held.answer(ONE);

    assertThat(run.result(Long.class)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"lots,false", "stock,false", "peek,false", "lots,true", "stock,true", "peek,true"})
  void aYesThatIsTheExceptionBuysAtNoOtherPrice(String how, boolean changesInTheRerun) {
    var quotes = cluster.stub(GET, Amount.class);
    cluster.put(SEATS, new Amount(900));
    cluster.put(SEATS, new Amount(90_000));
    Runnable change =
        () -> {
          cluster.take(SEATS, new Amount(900), 1);
          replace(LIST, 900, 90_000);
        };
    var run = start("readsItsStateFirst", how);
    quotes.next().answer(ONE);
    var held = shows.next();
    cluster.put(OK, YES);
    if (!changesInTheRerun) {
      change.run();
    }
    held.answer(ONE);
    if (changesInTheRerun) {
      var second = quotes.next();
      change.run();
      second.answer(ONE);
    }
    quotes.answer(it -> it);
    shows.answer(it -> it);

    assertIsSealed(run);
  }

  @Test
  void aLateAnswerToACallThatIsSentAgainMayBeForTheRunBefore() {
    var signatures = cluster.stub(Purchases.SIGN, Text.class);
    var run = start("givesUpIfCheap", "");
    var request = signatures.next();
    var held = shows.next();
    replace(PRICE, 900, 90_000);
    held.answer(ONE);
    cluster.skip(MINUTE);
    request.answer(YES);

    assertIsSealed(run);
  }

  @Test
  void aStrayMessageSealsOnlyItsOwnMailbox() {
    var run = start("pinsAndWaits", "");
    run.send(BOX, "1", YES);
    cluster.skip(MINUTE);
    run.send(CANCEL, "stray", YES);
    replace(PRICE, 900, 950);
    cluster.skip(HOUR);
    assertThat(run.status().getRewinds()).isOne();
    run.send(BOX, "2", YES);
    cluster.put(LAMPS, ONE);

    assertThat(run.result(Long.class)).isEqualTo(950);
  }

  @Test
  void aSecondYesToTheOldPriceDoesNotCountForTheNewOne() {
    var run = start("pinsAndWaits", "");
    run.send(BOX, "1", YES);
    cluster.skip(MINUTE);
    run.send(BOX, "2", YES);
    replace(PRICE, 900, 90_000);

    assertIsSealed(run);
  }

  @Test
  void aLastLabelIsNoOutputWhileTheVotesAreAwaited() {
    var votes = cluster.stub(Purchases.BOOK, Text.class);
    cluster.put(NUMBER, ONE);
    cluster.put(BUDGET, ONE);
    var run = start("asksForAVote", "");
    run.send(BOX, "1", YES);
    var vote = votes.next();
    replace(NUMBER, 1, 2);
    replace(BUDGET, 1, 2);
    votes.answer(it -> it);
    vote.answer(YES);

    assertThat(run.result(Long.class)).isEqualTo(2);
  }

  @Test
  void aSecondNewTupleMayBeAReply() {
    cluster.put(NUMBER, ONE);
    cluster.put(BUDGET, ONE);
    var run = start("counts", "two");
    var held = shows.next();
    replace(NUMBER, 1, 2);
    replace(BUDGET, 1, 2);
    shows.answer(it -> it);
    held.answer(ONE);

    assertIsSealed(run);
    cluster.failOver();
    run.resume();
    assertIsSealed(run);
    run.waive();
    assertThat(run.result(Long.class)).isEqualTo(2);
  }

  /** No premise stops this run, since the run before never looked for a yes. */
  @Test
  void soMayOneThatOnlyTheRerunLooksFor() {
    var run = start("looksIfDear", "");
    var held = shows.next();
    cluster.put(OK, YES);
    replace(PRICE, 900, 90_000);
    shows.answer(it -> it);
    held.answer(ONE);

    assertIsSealed(run);
  }

  private Run start(String type, String how) {
    var run = cluster.start(type, new Text(how));
    cluster.skip(MINUTE);
    return run;
  }

  private void replace(Channel<Amount> channel, long old, long now) {
    cluster.put(channel, new Amount(now));
    cluster.take(channel, new Amount(old), 1);
    cluster.skip(Duration.ofSeconds(1));
  }

  private void assertIsSealed(Run run) {
    assertIsPaused(run, Conflicts.OVER_A_REPLY);
  }

  private void assertIsPaused(Run run, String why) {
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(run.paused().getDetail()).contains(why);
    assertThat(cluster.count(ORDERS)).isZero();
  }
}
