package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Inboxes.ASK;
import static dev.fermata.testkit.review.Inboxes.CUE;
import static dev.fermata.testkit.review.Inboxes.INBOX;
import static dev.fermata.testkit.review.Inboxes.MOMENT;
import static dev.fermata.testkit.review.Inboxes.OTHER_INBOX;
import static dev.fermata.testkit.review.Inboxes.PATIENCE;
import static dev.fermata.testkit.rewinds.Outcomes.assertDoubtsAReply;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.review.Polls.Amount;
import dev.fermata.testkit.review.Polls.Text;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A channel has given a workflow a tuple before it spoke, and also carries its replies. */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class SharedInboxTest {
  private final boolean rough;
  private final TestCluster cluster;
  private Run run;

  SharedInboxTest(boolean rough) {
    this.rough = rough;
    cluster =
        rough ? TestCluster.resumingAtEveryWait(Inboxes.class) : TestCluster.of(Inboxes.class);
    cluster.stub(ASK, Text.class).answer(it -> it);
    cluster.put(CUE, new Amount(0));
    cluster.put(INBOX, new Amount(7));
  }

  @Test
  void aWaitThatHasTimedOutGetsNoReplyToALaterQuestion() {
    start("listens", "");
    skip(PATIENCE.multipliedBy(2));
    cluster.take(CUE, new Amount(0), 1);
    skip(MOMENT);
    cluster.put(OTHER_INBOX, new Amount(99));
    cluster.put(CUE, new Amount(1));

    assertDoubtsAReply(run);
  }

  @Test
  void norDoesItAfterASecondRetry() {
    start("listens", "");
    skip(PATIENCE.multipliedBy(2));
    cluster.take(INBOX, new Amount(7), 1);
    skip(MOMENT);
    cluster.take(CUE, new Amount(0), 1);
    skip(MOMENT);
    assertWaits(run);
    cluster.put(OTHER_INBOX, new Amount(99));
    cluster.put(CUE, new Amount(1));

    assertDoubtsAReply(run);
  }

  @Test
  void norDoesAFirstWaitThatHadFoundATupleInAnEarlierRun() {
    start("tells", "");
    cluster.take(INBOX, new Amount(7), 1);
    skip(PATIENCE.multipliedBy(2));
    assertWaits(run);
    cluster.put(INBOX, new Amount(99));
    cluster.put(CUE, new Amount(1));

    assertDoubtsAReply(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"waiting", "polling", "racing", "widely"})
  void aReplyIsNotTakenForTheRequest(String how) {
    start("serves", how);
    cluster.take(INBOX, new Amount(7), 1);
    skip(PATIENCE.multipliedBy(2));
    assertWaits(run);
    cluster.put(INBOX, new Amount(-1));
    skip(MOMENT);

    assertThat(run.status().hasPaused()).as("it is paused at once").isTrue();
    assertDoubtsAReply(run);
  }

  @Test
  void aRequestThatNoWaitWouldHaveTakenIsNoReply() {
    start("serves", "apart");
    cluster.take(INBOX, new Amount(7), 1);
    skip(MOMENT);
    cluster.put(INBOX, new Amount(8));
    skip(MOMENT);

    assertWaits(run);
  }

  @Test
  void norIsOneThatWasThereBeforeTheQuestion() {
    cluster.put(OTHER_INBOX, new Amount(8));
    start("listens", "");
    cluster.put(CUE, new Amount(1));
    cluster.take(CUE, new Amount(0), 1);

    assertThat(run.result(String.class)).isEqualTo("1=8 2=7 ");
  }

  @Test
  void norIsTheNextVersionOfWhatItHasRead() {
    start("follows", "");
    cluster.take(INBOX, new Amount(7), 1);
    skip(MOMENT);
    cluster.put(INBOX, new Amount(8));

    assertThat(run.result(Long.class)).isEqualTo(8);
  }

  private void start(String type, String how) {
    run = cluster.start(type, new Text(how));
    skip(MOMENT);
  }

  private void skip(Duration time) {
    cluster.skip(time);
    if (rough) {
      cluster.failOver();
    }
  }
}
