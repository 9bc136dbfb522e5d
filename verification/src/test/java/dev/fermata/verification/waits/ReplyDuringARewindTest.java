package dev.fermata.verification.waits;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.waits.Survey.Asking;
import dev.fermata.verification.waits.Survey.Polling;
import dev.fermata.verification.waits.Survey.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A price changes while the workflow waits for the reply to its second call, which then comes. */
@ParameterizedClass(name = "with checkpoints and a failover: {0}")
@ValueSource(booleans = {false, true})
class ReplyDuringARewindTest {
  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Text, Text> mail;

  ReplyDuringARewindTest(boolean rough) {
    this.rough = rough;
    cluster = rough ? TestCluster.resumingAtEveryWait(Survey.class) : TestCluster.of(Survey.class);
    mail = cluster.stub(Survey.MAIL, Text.class).answer(it -> it);
  }

  @Test
  void theReplyToADeedGoesToTheSecondWait() {
    assertThat(replied("asksTwice", new Asking(true)).result(String.class)).isEqualTo("none yes");
  }

  @Test
  void soDoesTheReplyToAQuestion() {
    assertThat(replied("asksTwice", new Asking(false)).result(String.class)).isEqualTo("none yes");
  }

  @Test
  void anAddedWaitPausesTheWorkflow() {
    var run = replied("waitsMoreAtTheNewPrice", new Asking(false));

    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_REPLY);
  }

  @ParameterizedTest
  @CsvSource({
    "namesThePrice, false",
    "losesItsTimeout, false",
    "losesItsTimeout, true",
    "looksUpThePrice, false",
    "looksUpThePrice, true"
  })
  void aReplyThatMayBeForEitherWaitPausesTheWorkflow(String type, boolean withDeeds) {
    cluster.stub(Survey.LOOKUP, Text.class).answer(it -> it);
    var run = replied(type, new Asking(withDeeds));

    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_REPLY);
    run.waive();
    cluster.skip(ofMinutes(11));
    assertThat(run.result(String.class)).isEqualTo("yes none");
  }

  @Test
  void theSecondQuestionMayComeFromAnotherBranch() {
    var run = replied("hasASecretary", new Asking(false));

    assertThat(run.result(String.class)).isEqualTo("none yes");
  }

  @Test
  void aCallThatIsStillOpenIsNoNewerForThat() {
    cluster.stub(Survey.LOOKUP, Text.class);
    var run = replied("asksInABranchFirst", new Asking(false));

    assertThat(run.result(String.class)).isEqualTo("none yes");
  }

  @Test
  void aQuestionThatNoWaitFollowsKeepsNothingFromTheNextRun() {
    var lookup = cluster.stub(Survey.LOOKUP, Text.class);
    cluster.put(Survey.REPLIES, new Text("a"));
    var run = cluster.start("weighsABatch", new Asking(false));
    cluster.skip(ofMinutes(11));
    cluster.take(Survey.REPLIES, new Text("a"), 1);
    cluster.put(Survey.REPLIES, new Text("b"));
    lookup.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));
    lookup.next().answer(new Text(""));

    assertThat(run.result(String.class)).isEqualTo("b");
  }

  @Test
  void aLoopThatAsksBetweenItsPollsGoesOnToItsDeed() {
    var run = replied("polls", new Polling(600, true, true));

    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  /** The tuple stays, so the first poll would now get the reply that came after the second call. */
  @Test
  void aLoopThatOnlyReadsItsReplyIsPausedAtItsCommit() {
    var run = replied("polls", new Polling(600, false, true));

    assertThat(run.paused().getDetail()).contains("has timed out, and its tuple has come later");
    run.waive();
    assertThat(run.result(String.class)).isEqualTo("yes");
    assertThat(mail.requests()).containsOnlyOnce(new Text("yes")).doesNotContain(new Text("none"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoopWhoseTimeWouldRunOutInARetryKeepsItsReply(boolean tells) {
    var run = replied("polls", new Polling(20, true, tells));

    assertThat(run.result(String.class)).isEqualTo("yes");
    assertThat(mail.requests()).doesNotContain(new Text("none"));
  }

  private Run replied(String type, Record input) {
    cluster.put(Survey.PRICES, new Text("old"));
    var run = cluster.start(type, input);
    cluster.skip(ofMinutes(11));
    assertThat(mail.requests()).hasSize(2);
    cluster.put(Survey.PRICES, new Text("new"));
    cluster.take(Survey.PRICES, new Text("old"), 1);
    cluster.skip(ofMinutes(1));
    if (rough) {
      cluster.failOver();
    }
    cluster.put(Survey.REPLIES, new Text("yes"));
    cluster.skip(ofMinutes(21));
    return run;
  }
}
