package dev.fermata.testkit.replies;

import static dev.fermata.testkit.replies.Interviews.STEPS;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.replies.Interviews.Text;
import dev.fermata.testkit.replies.Interviews.Way;
import dev.fermata.testkit.rewinds.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The outside replies to what it was really asked, whenever the rewind comes. */
@ParameterizedClass(name = "{0}, with checkpoints: {1}")
@CsvSource({
  "MESSAGE, false",
  "MESSAGE, true",
  "OWN_CHANNEL, false",
  "OWN_CHANNEL, true",
  "READ, false",
  "RELAY, true"
})
class QuestionOrderTest {
  private final TestCluster cluster;
  private final Way way;
  private Text steps = new Text("");
  private Run run;

  QuestionOrderTest(Way way, boolean checkpoints) {
    this.way = way;
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Interviews.class)
            : TestCluster.of(Interviews.class);
    cluster.stub(Interviews.MAIL, Text.class).answer(it -> it);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ask confirm, hear confirm                  | ask insure, ask confirm, hear insure
          ask confirm, sleep 5, hear confirm         | ask insure, ask confirm, hear insure
          ask confirm, sleep 5, hear confirm         | ask insure, hear insure
          ask confirm, sleep 5, hear confirm         | fork insure, ask confirm, hear insure
          ask confirm, sleep 5, hear confirm         | signal insure, fork confirm, hear insure
          ask confirm, sleep 5, hear confirm         | label insure, ask confirm, hear insure
          label clerk, sleep 5, hear clerk           | ask insure, label clerk, hear insure
          ask ship, ask insure, sleep 5, hear ship   | ask insure, ask ship, hear insure
          label insure, label ship, sleep 5, hear it | label ship, label insure, hear insure
          ask confirm, hear confirm                  | ask confirm, ask insure, hear insure
          ask confirm, hear confirm                  | ask confirm, label insure, hear insure
          ask confirm, hear confirm                  | ask confirm, sleep 5, fork insure, hear insure
          """)
  void aReplyThatComesAfterTheRewindGoesToNoOtherQuestion(String before, String after) {
    start(before);
    changeTo(after);
    assertThat(run.status().getRewinds()).isPositive();
    reply();

    assertOnlyAWaiverGives("insure: yes");
  }

  @Test
  void norDoesOneThatCameBeforeIt() {
    start("ask confirm, hear confirm, sleep 60");
    reply();
    changeTo("ask insure, hear insure");

    Outcomes.assertChangedSinceAReply(run);
    cluster.failOver();
    run.resume();
    Outcomes.assertChangedSinceAReply(run);
    run.waive();
    if (way == Way.MESSAGE || way == Way.RELAY) {
      cluster.skip(ofMinutes(10));
      Outcomes.assertWaits(run); // The waiver has dropped the old yes.
      run.send(Interviews.BUYER, "2", new Text("yes"));
    }
    assertThat(run.result(String.class)).isEqualTo("insure: yes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ask a, label b, signal c, fork d, hear it | ask a, label b, signal c, fork d, hear it, no op
          hear it                                   | ask a, hear it
          """)
  void whatTheOutsideHasNotSeenMayChange(String before, String after) {
    start(before);
    changeTo(after);
    cluster.skip(ofMinutes(10));
    reply();

    assertThat(run.result(String.class)).isEqualTo("it: yes");
  }

  @Test
  void butNotWhatItSaysAfterTheReply() {
    start("ask a, hear it");
    changeTo("ask a, hear it, ask b");
    reply();

    Outcomes.assertChangedSinceAReply(run);
  }

  @Test
  void aRerunThatRepeatsAQuestionGetsItsReplyAfterAWaiver() {
    start("ask a, sleep 5, ask b, hear it");
    changeTo("ask a, sleep 5, ask c, hear it");
    cluster.skip(ofMinutes(10));
    reply();

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(String.class)).isEqualTo("it: yes");
  }

  @Test
  void aRunThatIsBackInOrderGetsItsReplyAfterAWaiver() {
    start("ask a, ask b, hear a");
    changeTo("ask b, ask a, hear b");
    changeTo("ask a, ask b, hear a");
    reply();

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(String.class)).isEqualTo("a: yes");
  }

  private void start(String first) {
    steps = new Text(first);
    cluster.put(STEPS, steps);
    run = cluster.start("interview", new Interviews.Request(way));
    cluster.skip(ofMinutes(1));
  }

  private void changeTo(String next) {
    cluster.put(STEPS, new Text(next));
    cluster.take(STEPS, steps, 1);
    steps = new Text(next);
    cluster.skip(ofMinutes(1));
  }

  private void reply() {
    if (way == Way.MESSAGE || way == Way.RELAY) {
      run.send(Interviews.BUYER, "1", new Text("yes"));
    } else {
      cluster.put(Interviews.REPLIES.at(run.id()), new Text("yes"));
    }
    cluster.skip(ofMinutes(10));
  }

  private void assertOnlyAWaiverGives(String result) {
    Outcomes.assertDoubtsAReply(run);
    cluster.failOver();
    run.resume();
    Outcomes.assertDoubtsAReply(run);
    run.waive();
    assertThat(run.result(String.class)).isEqualTo(result);
  }
}
