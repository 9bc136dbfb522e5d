package dev.fermata.testkit.waits;

import static dev.fermata.testkit.waits.Questions.PRICES;
import static dev.fermata.testkit.waits.Questions.REPLIES;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Outcomes;
import dev.fermata.testkit.waits.Questions.Asking;
import dev.fermata.testkit.waits.Questions.Change;
import dev.fermata.testkit.waits.Questions.Text;
import dev.fermata.testkit.waits.Questions.Variation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A wait that has timed out claims that nothing is left beyond what the workflow takes later. If
 * the workflow has asked for a tuple, a rewind gives it to another wait only by a waiver. If it has
 * said nothing, the tuple is no reply, and a retry gives it to the first wait that matches.
 */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class TimedOutWaitsTest {
  private static final Text QUESTION = new Text("well?");

  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Text, Text> mail;
  private final Stub<Text, Text> gate;

  TimedOutWaitsTest(boolean rough) {
    this.rough = rough;
    cluster =
        rough ? TestCluster.resumingAtEveryWait(Questions.class) : TestCluster.of(Questions.class);
    mail = cluster.stub(Questions.MAIL, Text.class).answer(it -> it);
    gate = cluster.stub(Questions.GATE, Text.class);
  }

  @Test
  void aReplyToTheSecondQuestionIsNotGivenToTheFirst() {
    var run = afterTimeouts("asksTwice", 1);
    reply("yes");

    assertThat(pass(run)).isEqualTo("none yes");
    assertThat(run.status().getRewinds()).isZero();
    assertThat(cluster.count(REPLIES)).isZero();
  }

  @Test
  void aLoopCommitsTheRemindersThatItSent() {
    var run = afterTimeouts("reminds", 3);
    reply("yes");

    assertThat(run.result(String.class)).isEqualTo("3 reminders");
    assertThat(mail.requests()).hasSize(3);
  }

  @Test
  void aSpareCopyGoesToTheLastWaitThatTimedOut() {
    var run = afterTimeouts("reminds", 4);
    reply("yes");
    gate.next().answer(new Text(""));

    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("3 reminders");
    assertThat(cluster.count(REPLIES)).isZero();
  }

  @Test
  void aLaterWaitNeedsNoTimeout() {
    var run = afterTimeouts("waitsOn", 1);
    reply("yes");

    assertThat(run.result(String.class)).isEqualTo("none yes");
  }

  @Test
  void aReplyMayComeBeforeTheLaterWaitBegins() {
    var run = afterTimeouts("isBusyBetween", 1);
    reply("yes");

    assertThat(pass(run)).isEqualTo("none yes");
  }

  @Test
  void aPutThatFollowsATimeoutIsUndoneByASpareCopy() {
    var run = afterTimeouts("putsADefault", 1);
    reply("late");

    gate.next().answer(new Text(""));
    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("late");
    assertThat(cluster.count(REPLIES)).isOne();
  }

  @Test
  void anAbortIsUndoneByASpareCopy() {
    var run = afterTimeouts("givesUp", 1);
    reply("late");

    gate.next().answer(new Text(""));
    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("late");
  }

  @Test
  void copiesTakenBeforeTheTimeoutAreNotSpare() {
    reply("yes");
    var run = afterTimeouts("takesBeforeToo", 1);
    reply("yes");

    assertThat(pass(run)).isEqualTo("yes none yes");
  }

  @Test
  void copiesTakenBeforeTheTimeoutHideNoSpareOne() {
    reply("yes");
    var run = afterTimeouts("takesBeforeToo", 1);
    reply("yes");
    reply("yes");

    gate.next().answer(new Text(""));
    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("yes yes yes");
  }

  @Test
  void aCopyThatWasPutBackIsNotSpare() {
    var run = afterTimeouts("takesOneCopyTwice", 1);
    reply("yes");

    assertThat(pass(run)).isEqualTo("none yes");
  }

  @Test
  void aCopyThatIsTakenTwiceCountsOnce() {
    var run = afterTimeouts("takesOneCopyTwice", 1);
    reply("yes");
    reply("yes");

    gate.next().answer(new Text(""));
    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("yes yes");
  }

  @Test
  void whatACancelledBranchTookIsSpare() {
    var run = afterTimeouts("dropsTheTaker", 1);
    reply("yes");

    gate.next().answer(new Text(""));
    waiveAChange(run);
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @Test
  void aSpareCopyRewindsNoEarlierMatchThatIsStillTrue() {
    var run = afterTimeouts("looksAndDropsTheTaker", 1);
    reply("yes");
    gate.next().answer(new Text(""));
    waiveAChange(run);
    cluster.skip(ofMinutes(1));

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @Test
  void whatACancelledBranchTookBeforeItsOwnTimeoutRewindsNothing() {
    reply("yes");
    var run = afterTimeouts("dropsTheListener", 1);

    assertThat(pass(run)).isEqualTo("dropped");
    assertThat(run.status().getRewinds()).isZero();
    assertThat(cluster.count(REPLIES)).isOne();
  }

  @Test
  void aChoiceThatHasAskedDoesNotGetTheReplyOfALaterWait() {
    var run = cluster.start("hasAChoice", QUESTION);
    cluster.skip(ofMinutes(11));
    reply("yes");
    cluster.put(PRICES, new Text("new"));
    gate.next().answer(new Text(""));

    Outcomes.assertChangedSinceAReply(run);
    assertThat(cluster.count(REPLIES)).isOne();
  }

  @Test
  void aSilentChoiceIsRetriedAndGetsTheTupleThatCameFirst() {
    var run = afterTimeouts("hasAChoice", 1);
    reply("yes");
    cluster.put(PRICES, new Text("new"));

    assertThat(pass(run)).isEqualTo("reply none");
  }

  @Test
  void aTryTakeStaysStrict() {
    var run = afterTimeouts("triesFirst", 0);
    reply("yes");
    cluster.skip(ofMinutes(11));

    assertThat(run.result(String.class)).isEqualTo("yes none");
  }

  @Test
  void aSpareTupleAfterAReplyReachesTheEarlierWaitOnlyByAWaiver() {
    var run = afterTimeouts("asksTwice", 1);
    reply("yes");
    reply("spare");
    gate.next().answer(new Text(""));

    waiveAChange(run);
    assertThat(run.result(String.class)).isEqualTo("yes spare");
    assertThat(mail.requests()).hasSize(2);
  }

  @Test
  void aSilentRetryGivesATupleToTheFirstWait() {
    var run = atTheOldPrice("listensAboutAPrice", 1);
    reply("yes");
    changeThePrice();

    assertThat(pass(run)).isEqualTo("new yes none");
    assertThat(cluster.count(REPLIES)).isZero();
  }

  @Test
  void aRewindToAnEarlierMatchLeavesATupleWithTheWaitThatTookIt() {
    var run = atTheOldPrice("listensAboutAPrice", QUESTION, 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    acceptThePrice(run);
    assertThat(run.result(String.class)).isEqualTo("new none yes");
  }

  @Test
  void aSilentRetryGetsItsTuplesInTheOrderInWhichTheyCame() {
    var run = atTheOldPrice("listensAboutAPrice", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(1));
    reply("spare");

    waiveALateTuple(run);
    cluster.skip(ofMinutes(10));
    assertThat(run.result(String.class)).isEqualTo("new yes spare");
  }

  @Test
  void aTupleThatNoLaterWaitTakesAnyMoreNeedsAWaiver() {
    var run = atTheOldPrice("listensLess", QUESTION, 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    waiveAChange(run);
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @Test
  void aReplyThatFollowsAChangeStaysWithTheSecondQuestion() {
    var run = atTheOldPrice("asksAboutAPrice", 1);
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(11));
    gate.next().answer(new Text(""));

    acceptThePrice(run);
    assertThat(run.result(String.class)).isEqualTo("new none yes");
    assertThat(mail.requests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void aReplyIsInDoubtAfterARetryThatAddsOrRemovesWaits(String checked) {
    cluster.put(PRICES, new Text("old"));
    var run = cluster.start("checksAPrice", new Text(checked));
    cluster.skip(ofMinutes(11));
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(11));

    Outcomes.assertDoubtsAReply(run);
    assertThat(cluster.count(REPLIES)).isOne();
    assertThat(mail.requests()).hasSize(2);
  }

  @Test
  void aRewoundLoopStillCommitsTheRemindersThatItSent() {
    var run = atTheOldPrice("remindsAboutAPrice", 3);
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(31));

    acceptThePrice(run);
    assertThat(run.result(String.class)).isEqualTo("new 3 reminders");
    assertThat(mail.requests()).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"DEED", "QUESTION", "DEED_IN_A_BRANCH"})
  void aLateTupleGoesToTheWaitThatFollowsTheSameCall(Asking asking) {
    var run = rewoundAfterAYes(new Variation(Change.NONE, asking));

    assertThat(run.result(String.class)).isEqualTo("none yes");
    assertThat(mail.requests()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "OTHER_PATTERN, DEED",
    "WAIT_ADDED, DEED",
    "WAIT_REMOVED, DEED",
    "OTHER_PATTERN, QUESTION",
    "WAIT_ADDED, QUESTION",
    "WAIT_REMOVED, QUESTION",
    "NO_TIME_LEFT, DEED",
    "MOVED, DEED",
    "MOVED, QUESTION"
  })
  void aLateTupleThatMayGoToTheEarlierWaitPausesTheWorkflow(Change change, Asking asking) {
    var run = rewoundAfterAYes(new Variation(change, asking));

    assertCannotBeAccepted(run);
    assertThat(mail.requests()).hasSize(2);
    assertThat(cluster.count(REPLIES)).isOne();
  }

  /** The wait that is added takes the tuple, and shows that by a second tuple among the prices. */
  @ParameterizedTest
  @CsvSource({
    "MOVED, yes none, 1",
    "OTHER_PATTERN, yes none, 1",
    "WAIT_ADDED, none none, 2",
    "WAIT_REMOVED, yes none, 1",
    "NO_TIMEOUT, yes none, 1"
  })
  void aTupleThatNobodyAskedForGoesToTheFirstWaitOfTheRetry(
      Change change, String result, int prices) {
    var run = rewoundAfterAYes(new Variation(change, Asking.NOTHING));

    if (change == Change.OTHER_PATTERN) {
      Outcomes.waiveTheSeal(run);
    }
    assertThat(run.result(String.class)).isEqualTo(result);
    assertThat(cluster.count(REPLIES)).isZero();
    assertThat(cluster.count(PRICES)).isEqualTo(prices);
  }

  @Test
  void anEarlierWaitThatHasLostItsTimeoutGetsTheLateTupleOnlyByAWaiver() {
    var run = rewoundAfterAYes(new Variation(Change.NO_TIMEOUT, Asking.DEED));
    reply("no");

    waiveAChange(run);
    assertThat(run.result(String.class)).isEqualTo("yes no");
  }

  @Test
  void aWaiverDoesNotCoverTheNextChange() {
    var run = atTheOldPrice("confirmsAPrice", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    reply("no");
    waiveAChange(run);
    cluster.skip(ofMinutes(1));
    cluster.put(PRICES, new Text("newer"));
    cluster.take(PRICES, new Text("new"), 1);
    gate.next().answer(new Text(""));

    // It is paused at the changed price, or else at the first reply after a retry.
    assertThat(run.paused().getDetail())
        .containsAnyOf(Conflicts.OVER_A_CHANGE, Conflicts.OVER_A_REPLY)
        .doesNotContain("--accept");
    assertThat(cluster.count(REPLIES)).isEqualTo(2);
    run.waive();
    assertThat(pass(run)).isEqualTo("newer yes no");
    assertThat(mail.requests()).hasSize(2);
  }

  @Test
  void aWorkflowGoesOnOnceTheLateTupleIsTakenAway() {
    var run = rewoundAfterAYes(new Variation(Change.WAIT_ADDED, Asking.DEED));
    assertCannotBeAccepted(run);
    cluster.take(REPLIES, new Text("yes"), 1);
    run.waive();

    assertThat(run.result(String.class)).isEqualTo("none none");
    assertThat(cluster.count(PRICES)).isOne();
    assertThat(mail.requests()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVED", "OTHER_PATTERN"})
  void aChangedWaitDoubtsTheReplyToADeedThatItOwes(Change change) {
    var run = atTheOldPrice("varies", new Variation(change, Asking.DEED), 1);
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(11));

    Outcomes.assertDoubtsAReply(run);
    assertThat(cluster.count(REPLIES)).isOne();
    assertThat(mail.requests()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"DEED", "QUESTION", "DEED_IN_A_BRANCH"})
  void aLoopThatIsRewoundAfterItsReplySendsNoFurtherReminder(Asking asking) {
    var run = atTheOldPrice("remindsForEver", new Variation(Change.NONE, asking), 3);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));

    acceptThePrice(run);
    assertThat(run.result(String.class)).isEqualTo("new 3 reminders");
    assertThat(mail.requests()).hasSize(3);
  }

  /** The check that finds the new price is the one that follows the take, before any append. */
  @Test
  void aTakeThatItsHomeHasNotHeardOfIsLateToo() {
    var run = atTheOldPrice("isBusyAboutAPrice", 1);
    changeThePrice();
    reply("yes");
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    acceptThePrice(run);
    assertThat(run.result(String.class)).isEqualTo("new none yes");
    assertThat(mail.requests()).hasSize(1);
  }

  @Test
  void aRewindThatUndoesNoTimeoutPausesNothing() {
    var run = afterTimeouts("collects", 1);
    List.of("a", "b", "c", "d").forEach(this::reply);
    cluster.take(REPLIES, new Text("a"), 1);

    assertThat(pass(run).split(" ")).containsExactlyInAnyOrder("b", "c", "d");
  }

  @Test
  void noNewDeedFollowsATimeoutThatPassedOverALateTuple() {
    var run = atTheOldPrice("pollsUntilADeadline", QUESTION, 3);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    acceptThePrice(run);
    assertThat(run.result(String.class)).isEqualTo("new yes");
    assertThat(mail.requests()).containsExactly(QUESTION);
  }

  @Test
  void aSilentRetryTakesTheLateTupleAndSendsNoDeed() {
    var run = atTheOldPrice("pollsUntilADeadline", 3);
    reply("yes");
    changeThePrice();

    gate.next().answer(new Text(""));
    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("new yes");
    assertThat(mail.requests()).isEmpty();
  }

  @Test
  void aReplyInOneBranchPausesTheRewindOfAnother() {
    var run = atTheOldPrice("pollsBesideAPrice", 3);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));

    assertCannotBeAccepted(run);
    assertThat(mail.requests()).isEmpty();
    run.waive();
    assertThat(run.result(String.class)).isEqualTo("new 1 polls");
    assertThat(mail.requests()).containsExactly(new Text("new"));
  }

  @Test
  void aReplyPassesEqualDeedsOnlyByAWaiver() {
    var run = atTheOldPrice("asksTheSame", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(21));

    assertCannotBeAccepted(run);
    assertThat(mail.requests()).hasSize(2);
    run.waive();
    assertThat(run.result(String.class)).isEqualTo("yes none none");
    assertThat(mail.requests()).hasSize(3);
  }

  @Test
  void aLoopThatLosesATupleFromBeforeItsTimeoutKeepsTheLaterOnes() {
    reply("a");
    var run = afterTimeouts("collects", 1);
    List.of("b", "c", "d").forEach(this::reply);
    cluster.take(REPLIES, new Text("a"), 1);
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    assertThat(run.result(String.class).split(" ")).containsExactlyInAnyOrder("b", "c", "d");
  }

  private Run rewoundAfterAYes(Variation how) {
    var run = atTheOldPrice("varies", how, how.change() == Change.WAIT_REMOVED ? 2 : 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(31));
    return run;
  }

  /** A plain resume only leads to the same pause. */
  private void waiveALateTuple(Run run) {
    Outcomes.assertDoubtsAReply(run);
    run.resume();
    Outcomes.assertDoubtsAReply(run);
    run.waive();
  }

  private void waiveAChange(Run run) {
    assertCannotBeAccepted(run);
    run.resume();
    assertCannotBeAccepted(run);
    run.waive();
  }

  /** It is paused over a change after which its waits would not get what they got. */
  private void assertCannotBeAccepted(Run run) {
    Outcomes.assertChangedSinceAReply(run);
    assertThat(run.paused().getDetail()).doesNotContain("--accept");
  }

  /** The new price reaches the result after a reply, so an operator has to accept it. */
  private void acceptThePrice(Run run) {
    Outcomes.assertChangedSinceAReply(run);
    assertThat(run.paused().getDetail()).containsSubsequence("\"old\"", "\"new\"", "--accept");
    assertThat(cluster.count(REPLIES)).isOne();
    run.accept();
  }

  private Run atTheOldPrice(String type, Record input, int timeouts) {
    cluster.put(PRICES, new Text("old"));
    var run = cluster.start(type, input);
    cluster.skip(ofMinutes(10L * timeouts + 1));
    return run;
  }

  private Run atTheOldPrice(String type, int timeouts) {
    cluster.put(PRICES, new Text("old"));
    return afterTimeouts(type, timeouts);
  }

  private void changeThePrice() {
    cluster.put(PRICES, new Text("new"));
    cluster.take(PRICES, new Text("old"), 1);
    cluster.skip(ofMinutes(1));
  }

  private Run afterTimeouts(String type, int timeouts) {
    var run = cluster.start(type, new Text(""));
    cluster.skip(ofMinutes(10L * timeouts + 1));
    return run;
  }

  private void reply(String text) {
    if (rough) {
      cluster.failOver();
    }
    cluster.put(REPLIES, new Text(text));
    cluster.skip(ofMinutes(1));
  }

  private String pass(Run run) {
    gate.next().answer(new Text(""));
    return run.result(String.class);
  }
}
