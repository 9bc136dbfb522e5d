package dev.fermata.testkit.messages;

import static dev.fermata.testkit.messages.Desk.BELL;
import static dev.fermata.testkit.messages.Desk.NOTES;
import static dev.fermata.testkit.messages.Desk.PRICES;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Sent;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.messages.Desk.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class MessagesTest {
  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Text, Text> mail;
  private final Stub<Text, Text> gate;

  MessagesTest(boolean rough) {
    this.rough = rough;
    cluster = rough ? TestCluster.resumingAtEveryWait(Desk.class) : TestCluster.of(Desk.class);
    mail = cluster.stub(Desk.MAIL, Text.class).answer(it -> it);
    gate = cluster.stub(Desk.GATE, Text.class);
    cluster.put(PRICES, new Text("old"));
  }

  @Test
  void eachMessageIsTakenOnceAndARepeatGetsTheSameAnswer() {
    var run = start("collects");

    assertThat(note(run, "1", "a").reply().text()).isEqualTo("a");
    assertThat(note(run, "2", "").refusal()).isEqualTo("say \"something\"");
    assertThat(note(run, "1", "a").reply().text()).isEqualTo("a");
    assertThatThrownBy(() -> note(run, "1", "b")).hasMessageContaining("another message");
    assertThat(note(run, "3", "b.").reply().text()).isEqualTo("ab.");
    assertThat(run.result(String.class)).isEqualTo("ab.");

    cluster.skip(ofSeconds(30));
    assertThat(note(run, "3", "b.").reply().text()).isEqualTo("ab.");
    assertThatThrownBy(() -> note(run, "4", "c")).hasMessageContaining("was not recorded");
  }

  @Test
  void messagesWaitInOrderUntilTheWorkflowLooks() {
    var run = start("opensAtTheBell");
    for (var id : "z y x a b c d e f g h i".split(" ", -1)) {
      assertThat(note(run, id, "same").isAnswered()).isFalse();
    }

    assertThat(ring(run)).isEqualTo("z y x a b c d e f g h i");
  }

  @Test
  void aChoiceHearsOfMessagesTuplesTimersAndBranchesInTheirOrder() {
    var run = start("chooses");
    note(run, "1", "note");
    cluster.skip(ofMinutes(11));
    cluster.put(Desk.OFFERS, new Text("offer"));
    cluster.skip(ofSeconds(5));
    gate.next().answer(new Text("approved"));

    assertThat(ring(run)).isEqualTo("note silence offer approved");
  }

  @Test
  void aRewindKeepsAMessagesPlaceAmongTheAnswers() {
    var run = start("chooses");
    note(run, "1", "before");
    gate.next().answer(new Text("approved"));
    note(run, "2", "after");
    changeThePrice();

    assertThat(ring(run)).isEqualTo("before approved");
    assertThat(run.status().getRewinds()).isOne();
  }

  @Test
  void aBranchHasEndedOnceItReturnsThrowsOrIsCancelled() {
    var run = start("watchesBranches");

    assertThat(run.result(String.class)).isEqualTo("[true, false, true] broken");
    assertThat(run.status().hasFailedBranches()).isFalse();
  }

  @Test
  void aPauseKeepsTheMessagesAndRepliesForWhenTheOldTupleIsBack() {
    var run = start("collectsAtAPrice");
    note(run, "1", "a").reply();
    note(run, "2", "").refusal();
    changeThePrice();
    var last = note(run, "3", "b.");
    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);

    cluster.put(PRICES, new Text("old"));
    run.resume();
    assertThat(last.reply().text()).isEqualTo("ab.");
    assertThat(run.result(String.class)).isEqualTo("old ab.");
  }

  @Test
  void noReplyRestsOnAMatchThatIsAlreadyFalse() {
    var run = start("quotes");
    changeThePrice();
    var first = note(run, "1", "");

    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
    assertThat(first.isAnswered()).isFalse();
    run.waive();
    assertThat(note(run, "2", "").reply().text()).isEqualTo("new");
    assertThat(ring(run)).isEqualTo("new");
  }

  @Test
  void aRewindThatChangesAReplyIsAConflictAndTheFirstReplyStands() {
    var run = start("quotes");
    var sent = note(run, "1", "");
    assertThat(sent.reply().text()).isEqualTo("old");
    changeThePrice();
    run.send(BELL, "ring", new Text(""));

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(run.paused().getDetail())
        .contains(Conflicts.OVER_A_CHANGE)
        .doesNotContain("--accept");
    run.waive();
    assertThat(note(run, "2", "").reply().text()).isEqualTo("new");
    assertThat(ringAgain(run)).isEqualTo("new");
    assertThat(sent.reply().text()).isEqualTo("old");
  }

  @Test
  void oneWaiverDoesAlsoIfNewMessagesHaveComeDuringThePause() {
    var run = start("quotes");
    assertThat(note(run, "1", "").reply().text()).isEqualTo("old");
    changeThePrice();
    run.send(BELL, "ring", new Text(""));
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    var second = note(run, "2", "");

    run.waive();

    assertThat(second.reply().text()).isEqualTo("new");
    assertThat(ringAgain(run)).isEqualTo("new");
  }

  @Test
  void whatACancelledBranchTookStaysTakenAndUnanswered() {
    var run = start("dropsTheListener");
    var taken = note(run, "1", "");
    note(run, "2", "");
    var unread = note(run, "3", "");

    assertThat(ring(run)).isEqualTo("2");
    assertThatThrownBy(taken::reply).hasMessageContaining("has read this message");
    assertThatThrownBy(unread::reply).hasMessageContaining("without reading");
  }

  @Test
  void aMessageThatComesAfterTheReturnEndsUnread() {
    var books = cluster.stub(Desk.VOTE, Text.class);
    var run = start("needsAVote");
    note(run, "1", "");
    var vote = books.next();
    var late = note(run, "2", "");
    cluster.skip(ofSeconds(5));
    cluster.failOver();
    vote.answer(new Text(""));

    assertThat(run.result(String.class)).isEqualTo("1");
    assertThatThrownBy(late::reply).hasMessageContaining("without reading");
  }

  @Test
  void aMailboxThatNoClientCouldBeCheckedAgainstIsRefused() {
    assertThatThrownBy(() -> TestCluster.of(LoudDesk.class, NumberDesk.class, VagueDesk.class))
        .hasMessageContaining("another mailbox 'notes' takes another record")
        .hasMessageContaining("as literals")
        .hasMessageContaining("a mailbox's name is a letter");
  }

  @Test
  void onlyAMessageThatWasReceivedCanBeAnsweredAndOnlyOnce() {
    var run = start("repliesTwice");
    note(run, "1", "").reply();

    assertThat(run.result(String.class))
        .isEqualTo("The message '1' is answered already. No message 'made-up' has been received.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"deeds", "questions"})
  void aRewindGivesNoMessageToAWaitThatHadTimedOutBeforeItCame(String how) {
    var run = rewoundAfterAYes(how);

    assertThat(run.result(String.class)).isEqualTo("none yes");
    assertThat(mail.requests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewords", "insists", "complains"})
  void aMessageThatMayBeForEitherWaitPausesTheWorkflow(String how) {
    var run = rewoundAfterAYes(how);

    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
    assertThat(mail.requests()).doesNotContain(new Text("you said none"));
    run.waive();
    note(run, "2", "sure");
    assertThat(ringAgain(run)).as("the old yes counts for neither wait").isEqualTo("sure none");
  }

  @Test
  void theSecondApproversYesDoesNotBecomeTheFirstOnes() {
    var run = start("escalates");
    cluster.skip(ofMinutes(11));
    note(run, "1", "yes");
    changeThePrice();

    assertThat(ring(run)).isEqualTo("none yes none");
  }

  @Test
  void aRewindShowsNoEarlierLabelSoAYesIsThatOfTheApproverWhoIsShown() {
    var run = start("escalates");
    cluster.skip(ofMinutes(11));
    changeThePrice();
    cluster.skip(ofMinutes(11));
    assertThat(run.labels().get("approver")).containsExactly("fay");
    note(run, "1", "yes");

    cluster.skip(ofMinutes(30));
    assertThat(ring(run)).isEqualTo("none none yes");
    assertThat(run.status().getRewinds()).isOne();
  }

  @Test
  void aMigrationKeepsMessagesAndReplies() {
    var run = start("collects");
    var further = start("collects");
    note(run, "1", "a").reply();
    note(further, "1", "a").reply();
    note(further, "2", "b").reply();
    cluster.redeploy(LoudDesk.class);
    run.migrate();

    assertThat(note(run, "2", "b").reply().text()).isEqualTo("ab!");
    assertThatThrownBy(further::migrate).hasMessageContaining("not migrated");
  }

  @Test
  void aMigrationIsRefusedIfTheNewCodeCannotReadAWaitingMessage() {
    var withMail = start("opensAtTheBell");
    var without = start("opensAtTheBell");
    note(withMail, "1", "seven");
    cluster.redeploy(NumberDesk.class);

    assertThatThrownBy(withMail::migrate).hasMessageContaining("cannot read the message notes/1");
    without.migrate();
    assertThatThrownBy(() -> note(without, "1", "seven")).hasMessageContaining("not recorded");
    without.send(NumberDesk.NOTES, "1", new NumberDesk.Figure(7));
    assertThat(ring(without)).isEqualTo("number 7");
  }

  private Run rewoundAfterAYes(String how) {
    var run = cluster.start("asksTwice", new Text(how));
    cluster.skip(ofMinutes(11));
    note(run, "1", "yes");
    changeThePrice();
    run.send(BELL, "ring", new Text(""));
    return run;
  }

  private Run start(String type) {
    var run = cluster.start(type, new Text(""));
    cluster.skip(ofSeconds(5));
    return run;
  }

  private Sent<Text> note(Run run, String id, String text) {
    var sent = run.send(NOTES, id, new Text(text));
    if (rough) {
      cluster.failOver();
    }
    return sent;
  }

  private String ring(Run run) {
    run.send(BELL, "ring", new Text(""));
    return run.result(String.class);
  }

  private String ringAgain(Run run) {
    run.send(BELL, "again", new Text(""));
    return run.result(String.class);
  }

  private void changeThePrice() {
    cluster.put(PRICES, new Text("new"));
    cluster.take(PRICES, new Text("old"), 1);
  }
}
