package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Inboxes.INBOX;
import static dev.fermata.testkit.review.Polls.FEE;
import static dev.fermata.testkit.review.Polls.HOUR;
import static dev.fermata.testkit.review.Polls.OK;
import static dev.fermata.testkit.review.Polls.PRICE;
import static dev.fermata.testkit.review.Polls.YES;
import static dev.fermata.testkit.rewinds.Outcomes.assertChangedSinceAReply;
import static dev.fermata.testkit.rewinds.Outcomes.assertDoubtsAReply;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Retry;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.review.Polls.Amount;
import dev.fermata.testkit.review.Polls.Text;
import dev.fermata.testkit.rewinds.Outcomes;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply that was given for other data never counts, whatever retries follow. */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class StaleRepliesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final boolean rough;
  private final TestCluster cluster;
  private Run run;

  StaleRepliesTest(boolean rough) {
    this.rough = rough;
    cluster =
        rough ? TestCluster.resumingAtEveryWait(Retries.class) : TestCluster.of(Retries.class);
    cluster.stub(Polls.MAIL, Text.class).answer(it -> it);
    cluster.stub(Polls.ASK, Amount.class).answer(it -> it);
    cluster.put(PRICE, new Amount(900));
    cluster.put(FEE, new Amount(1));
    cluster.put(INBOX, new Amount(7));
  }

  @Test
  void aSecondRetryThatGoesFurtherBackDoubtsAnOlderYes() {
    start("thanks", "");
    cluster.put(OK, YES);
    skip(HOUR.multipliedBy(2));
    replace(FEE, 1, 2);
    replace(PRICE, 900, 90_000);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @Test
  void oneThatGoesLessFarBackKeepsTheDoubtOfTheFirst() {
    start("asksAboutAFee", "");
    cluster.put(OK, YES);
    replace(PRICE, 900, 90_000);
    skip(HOUR.multipliedBy(3));
    replace(FEE, 1, 2);

    assertDoubtsAReply(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "exactly", "take"})
  void aNewVoteDoesNotCoverAnOldOne(String how) {
    start("needsTwoVotes", how);
    cluster.put(OK, YES);
    replace(PRICE, 900, 90_000);
    skip(HOUR);
    cluster.put(OK, how.equals("count") ? new Text("aye") : YES);

    assertDoubtsAReply(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "exactly", "take"})
  void twoNewVotesCountOnceTheyAreWaived(String how) {
    start("needsTwoVotes", how);
    replace(PRICE, 900, 950);
    skip(HOUR);
    cluster.put(OK, YES);
    cluster.put(OK, YES);

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(Long.class)).isEqualTo(950);
  }

  @Test
  void aYesIsNotExcusedByAnEqualOneBeforeIt() {
    start("asksAgainAboutAFee", "");
    cluster.put(OK, YES);
    skip(MINUTE);
    cluster.put(OK, YES);
    replace(FEE, 1, 2);

    assertDoubtsAReply(run);
  }

  @Test
  void aRecordThatTheApproverHasRewrittenBuysAtNoLaterPrice() {
    cluster.put(Polls.LEASE, new Amount(0));
    start("pollsARecord", "");
    replace(Polls.LEASE, 0, 1);
    replace(PRICE, 900, 90_000);

    assertChangedSinceAReply(run);
  }

  @Test
  void aChangeThatMakesNoDifferenceDoesNotPauseThatRun() {
    cluster.put(Polls.LEASE, new Amount(0));
    start("pollsARecord", "ignores");
    replace(Polls.LEASE, 0, 1);
    replace(PRICE, 900, 90_000);

    assertThat(run.result(Long.class)).isZero();
  }

  @Test
  void aRewrittenRecordThatARetryHasPeekedAtBuysAtNoLaterPrice() {
    cluster.put(Polls.LEASE, new Amount(0));
    start("peeksAtARecord", "");
    replace(PRICE, 900, 950);
    skip(HOUR);
    replace(Polls.LEASE, 0, 1);
    Outcomes.waiveTheSeal(run);
    skip(Duration.ofMinutes(1));
    assertWaits(run);
    replace(PRICE, 950, 90_000);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @Test
  void norDoesItIfTheNextRetryReadsIt() {
    cluster.put(Polls.LEASE, new Amount(0));
    start("peeksAtARecord", "reads if dear");
    replace(PRICE, 900, 950);
    skip(HOUR);
    replace(Polls.LEASE, 0, 1);
    Outcomes.waiveTheSeal(run);
    skip(Duration.ofMinutes(1));
    assertWaits(run);
    replace(PRICE, 950, 90_000);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @Test
  void aYesThatTheFirstRunDidNotNeedBuysAtNoOtherPrice() {
    start("asksAnyway", "");
    cluster.put(OK, YES);
    replace(PRICE, 900, 90_000);

    assertDoubtsAReply(run);
  }

  @Test
  void aYesThatAWaiverHasLetThroughIsStillAReply() {
    start("waitsLate", "asks twice");
    cluster.put(OK, YES);
    replace(PRICE, 900, 950);
    assertDoubtsAReply(run);
    run.waive();
    skip(MINUTE);
    assertWaits(run);
    replace(PRICE, 950, 90_000);

    assertChangedSinceAReply(run);
  }

  @Test
  void soIsOneThatAWaivedRetryHasTakenAgain() {
    start("waitsLate", "");
    cluster.put(OK, YES);
    skip(HOUR.multipliedBy(2));
    replace(PRICE, 900, 950);
    assertChangedSinceAReply(run);
    run.waive();
    skip(MINUTE);
    assertWaits(run);
    replace(PRICE, 950, 90_000);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wait", "look", "peek", "narrowly"})
  void aRetryBeforeTheWaitDoesNotServeTheReplyAsItsRequest(String how) {
    start("servesSlowly", how);
    cluster.put(INBOX, new Amount(-1));
    cluster.take(INBOX, new Amount(7), 1);

    assertDoubtsAReply(run);
    run.waive();
    assertThat(run.result(Long.class)).isEqualTo(-1);
  }

  @Test
  void itServesANewRequestThatNoReplyCouldBe() {
    start("servesSlowly", "apart");
    cluster.put(INBOX, new Amount(8));
    cluster.take(INBOX, new Amount(7), 1);

    assertThat(run.result(Long.class)).isEqualTo(8);
  }

  @Test
  void aRetryByHandDoesNotServeTheReplyAsItsRequest() {
    cluster
        .stub(Polls.SIGN, Text.class)
        .answer(it -> it)
        .failWith(503, Retry.standard().attempts());
    start("servesAfterAFailure", "");
    assertThat(run.paused().getReason()).isEqualTo("failed");
    cluster.put(INBOX, new Amount(-1));
    cluster.take(INBOX, new Amount(7), 1);
    run.retry(Polls.SIGN);

    assertDoubtsAReply(run);
  }

  private void start(String type, String how) {
    run = cluster.start(type, new Text(how));
    skip(MINUTE);
  }

  private void replace(Channel<Amount> channel, long old, long with) {
    cluster.put(channel, new Amount(with));
    cluster.take(channel, new Amount(old), 1);
    skip(MINUTE);
  }

  private void skip(Duration time) {
    cluster.skip(time);
    if (rough) {
      cluster.failOver();
    }
  }
}
