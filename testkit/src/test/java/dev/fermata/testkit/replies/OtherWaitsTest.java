package dev.fermata.testkit.replies;

import static dev.fermata.testkit.replies.Interviews.STEPS;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.replies.Interviews.Text;
import dev.fermata.testkit.rewinds.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule of replies, for matches that do not wait, and for waits that a run has no time for. */
class OtherWaitsTest {
  private static final Text YES = new Text("yes");

  private final TestCluster cluster = TestCluster.of(Interviews.class);
  private final Stub<Text, Text> mail = cluster.stub(Interviews.MAIL, Text.class);
  private Text steps;
  private Run run;

  @Test
  void aHarmlessChangeLeavesAMessageToTheWaitThatIsOpen() {
    mail.answer(it -> it);
    start("ask a, sleep 5, try early, thank them, hear late");
    changeTo(steps.text() + ", no op");
    run.send(Interviews.BUYER, "1", YES);

    assertThat(run.result(String.class)).isEqualTo("late: yes");
  }

  @Test
  void butNotAfterAnAddedQuestion() {
    mail.answer(it -> it);
    start("ask confirm, hear confirm");
    changeTo("ask confirm, sleep 5, ask insure, try insure");
    run.send(Interviews.BUYER, "1", YES);

    Outcomes.assertDoubtsAReply(run);
  }

  @Test
  void aQuestionCountsThoughItsRunHadNoTimeToListen() {
    start("unwatch now, ask confirm, clock says");
    changeTo("ask insure, hear insure");
    run.send(Interviews.BUYER, "1", YES);
    mail.answer(it -> it).next().answer(YES);

    Outcomes.assertDoubtsAReply(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"poll", "fetch"})
  void aSpareReplyUndoesNoTimeoutOfAnotherQuestion(String verb) {
    mail.answer(it -> it);
    start("ask confirm, " + verb + " confirm");
    changeTo("ask insure, " + verb + " insure, sleep 60");
    cluster.skip(ofMinutes(30));
    cluster.put(Interviews.REPLIES.at(verb.equals("poll") ? run.id() : "desk"), YES);

    Outcomes.assertDoubtsAReply(run);
    run.waive();
    assertThat(run.result(String.class)).isEqualTo("insure: yes");
  }

  private void start(String first) {
    steps = new Text(first);
    cluster.put(STEPS, steps);
    run = cluster.start("interview", new Interviews.Request(Interviews.Way.MESSAGE));
    cluster.skip(ofMinutes(10));
  }

  private void changeTo(String next) {
    cluster.put(STEPS, new Text(next));
    cluster.take(STEPS, steps, 1);
    cluster.skip(ofMinutes(1));
  }
}
