package dev.fermata.testkit.waits;

import static dev.fermata.testkit.waits.Questions.PRICES;
import static dev.fermata.testkit.waits.Questions.REPLIES;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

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

/** A wait that has timed out claims that nothing is left beyond what the workflow takes later. */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class TimedOutWaitsTest {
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

    assertThat(pass(run)).isEqualTo("late");
    assertThat(cluster.count(REPLIES)).isOne();
  }

  @Test
  void anAbortIsUndoneByASpareCopy() {
    var run = afterTimeouts("givesUp", 1);
    reply("late");

    assertThat(pass(run)).isEqualTo("late");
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

    assertThat(pass(run)).isEqualTo("yes yes yes");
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

    assertThat(pass(run)).isEqualTo("yes yes");
  }

  @Test
  void whatACancelledBranchTookIsSpare() {
    var run = afterTimeouts("dropsTheTaker", 1);
    reply("yes");

    assertThat(pass(run)).isEqualTo("yes");
  }

  @Test
  void aSpareCopyRewindsNoEarlierMatchThatIsStillTrue() {
    var run = afterTimeouts("looksAndDropsTheTaker", 1);
    reply("yes");
    gate.next().answer(new Text(""));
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
  void aChoiceGetsItsSpareAlternativeAndNotTheOneThatCameLate() {
    var run = afterTimeouts("hasAChoice", 1);
    reply("yes");
    cluster.put(PRICES, new Text("new"));

    assertThat(pass(run)).isEqualTo("price yes");
  }

  @Test
  void aTryTakeStaysStrict() {
    var run = afterTimeouts("triesFirst", 0);
    reply("yes");
    cluster.skip(ofMinutes(11));

    assertThat(run.result(String.class)).isEqualTo("yes none");
  }

  @Test
  void theEarlierWaitGetsTheSpareTupleAndNotTheOneThatWasTaken() {
    var run = afterTimeouts("asksTwice", 1);
    reply("yes");
    reply("spare");

    assertThat(pass(run)).isEqualTo("spare yes");
  }

  @Test
  void aRewindToAnEarlierMatchLeavesATupleWithTheWaitThatTookIt() {
    var run = atTheOldPrice("listensAboutAPrice", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    assertThat(run.result(String.class)).isEqualTo("new none yes");
  }

  @Test
  void aRestartedWaitGetsAnyOtherTupleAsASpareOne() {
    var run = atTheOldPrice("listensAboutAPrice", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(1));
    reply("spare");

    cluster.skip(ofMinutes(10));
    assertThat(run.result(String.class)).isEqualTo("new spare yes");
  }

  @Test
  void aTupleThatNoLaterWaitTakesAnyMoreNeedsAWaiver() {
    var run = atTheOldPrice("listensLess", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @Test
  void aRestartedWaitIgnoresTheReplyToADeedThatItOwes() {
    var run = atTheOldPrice("asksAboutAPrice", 1);
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(11));

    assertThat(pass(run)).isEqualTo("new none yes");
    assertThat(mail.requests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void aWaitIsKnownThoughARewindAddsOrRemovesOthersBeforeIt(String checked) {
    cluster.put(PRICES, new Text("old"));
    var run = cluster.start("checksAPrice", new Text(checked));
    cluster.skip(ofMinutes(11));
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(11));

    assertThat(pass(run)).isEqualTo("new none yes");
    assertThat(mail.requests()).hasSize(2);
  }

  @Test
  void aRewoundLoopStillCommitsTheRemindersThatItSent() {
    var run = atTheOldPrice("remindsAboutAPrice", 3);
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(31));

    assertThat(run.result(String.class)).isEqualTo("new 3 reminders");
    assertThat(mail.requests()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, DEED",
    "MOVED, DEED",
    "NONE, QUESTION",
    "MOVED, QUESTION",
    "NONE, DEED_IN_A_BRANCH",
    "MOVED, NOTHING"
  })
  void aLateTupleGoesToTheWaitThatFollowsTheSameCall(Change change, Asking asking) {
    var run = rewoundAfterAYes(new Variation(change, asking));

    assertThat(run.result(String.class)).isEqualTo("none yes");
    assertThat(mail.requests()).hasSize(asking == Asking.NOTHING ? 0 : 2);
  }

  @ParameterizedTest
  @CsvSource({
    "OTHER_PATTERN, DEED",
    "WAIT_ADDED, DEED",
    "WAIT_REMOVED, DEED",
    "OTHER_PATTERN, QUESTION",
    "OTHER_PATTERN, NOTHING",
    "WAIT_ADDED, NOTHING",
    "WAIT_REMOVED, NOTHING",
    "WAIT_ADDED, QUESTION",
    "WAIT_REMOVED, QUESTION",
    "NO_TIME_LEFT, DEED",
    "NO_TIMEOUT, NOTHING"
  })
  void aLateTupleThatMayGoToTheEarlierWaitPausesTheWorkflow(Change change, Asking asking) {
    var run = rewoundAfterAYes(new Variation(change, asking));

    Outcomes.assertDoubtsAReply(run);
    assertThat(cluster.count(REPLIES)).isOne();
  }

  @Test
  void anEarlierWaitThatHasLostItsTimeoutGetsTheLateTupleOnlyByAWaiver() {
    var run = rewoundAfterAYes(new Variation(Change.NO_TIMEOUT, Asking.DEED));
    reply("no");

    waiveALateTuple(run);
    assertThat(run.result(String.class)).isEqualTo("yes no");
  }

  @Test
  void whatAWaiverHasDecidedOutlastsTheNextRewind() {
    var run = atTheOldPrice("confirmsAPrice", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    reply("no");
    waiveALateTuple(run);
    cluster.skip(ofMinutes(1));
    cluster.put(PRICES, new Text("newer"));
    cluster.take(PRICES, new Text("new"), 1);
    gate.next().answer(new Text(""));

    assertThat(pass(run)).isEqualTo("newer yes no");
  }

  @Test
  void aWorkflowGoesOnOnceTheLateTupleIsTakenAway() {
    var run = rewoundAfterAYes(new Variation(Change.WAIT_ADDED, Asking.NOTHING));
    cluster.take(REPLIES, new Text("yes"), 1);
    run.waive();

    assertThat(run.result(String.class)).isEqualTo("none none");
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVED", "OTHER_PATTERN"})
  void aChangedWaitIgnoresTheReplyToADeedThatItOwes(Change change) {
    var run = atTheOldPrice("varies", new Variation(change, Asking.DEED), 1);
    changeThePrice();
    reply("yes");
    cluster.skip(ofMinutes(11));

    if (change == Change.MOVED) {
      assertThat(pass(run)).isEqualTo("none yes");
    } else {
      Outcomes.assertDoubtsAReply(run);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DEED", "QUESTION", "DEED_IN_A_BRANCH"})
  void aLoopThatIsRewoundAfterItsReplySendsNoFurtherReminder(Asking asking) {
    var run = atTheOldPrice("remindsForEver", new Variation(Change.NONE, asking), 3);
    reply("yes");
    changeThePrice();

    assertThat(pass(run)).isEqualTo("new 3 reminders");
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

    assertThat(run.result(String.class)).isEqualTo("new none yes");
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
    var run = atTheOldPrice("pollsUntilADeadline", 3);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(11));

    assertThat(mail.requests()).isEmpty();
    run.resume();
    assertThat(run.paused().getDetail()).contains("you never replied");
    assertThat(mail.requests()).isEmpty();
    run.waive();
    cluster.skip(ofMinutes(1));
    assertThat(mail.requests()).hasSize(1);
    assertThat(cluster.count(REPLIES)).isOne();
  }

  @Test
  void aLoopThatPollsIsNotPausedByAnotherBranchsRewind() {
    var run = atTheOldPrice("pollsBesideAPrice", 3);
    reply("yes");
    changeThePrice();

    assertThat(pass(run)).isEqualTo("new 4 polls");
  }

  @Test
  void aReplyStaysBehindAsManyEqualDeedsAsWereSentBeforeIt() {
    var run = atTheOldPrice("asksTheSame", 1);
    reply("yes");
    changeThePrice();
    gate.next().answer(new Text(""));
    cluster.skip(ofMinutes(21));

    assertThat(run.result(String.class)).isEqualTo("none yes none");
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
    assertThat(run.status().getPaused().getReason()).isEqualTo("conflict");
    run.resume();
    Outcomes.assertDoubtsAReply(run);
    run.waive();
  }

  private Run atTheOldPrice(String type, Variation how, int timeouts) {
    cluster.put(PRICES, new Text("old"));
    var run = cluster.start(type, how);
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
