package dev.fermata.testkit.messages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Mailbox;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.messages.Rewound.Text;
import dev.fermata.testkit.rewinds.Outcomes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan changes after a message that came after a timeout. No other wait may get that message. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CatchingUpTest {
  private final TestCluster cluster;
  private final Stub<Text, Text> mail;

  CatchingUpTest(boolean checkpoints) {
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Rewound.class)
            : TestCluster.of(Rewound.class);
    mail = cluster.stub(Rewound.MAIL, Text.class).answer(it -> it);
  }

  @Test
  void aNewDeedBeforeAnOldMessagePausesItUntilAWaiver() {
    var run =
        rewound("sleep 50, deed old; left 30, wait", "sleep 50, deed old; deed new; left 30, wait");
    assertPausedOverThePlan(run);
    assertThat(requests()).containsExactly("old");
    run.waive();
    send(run, Rewound.LEFT, "next");
    skip(120);

    assertThat(requests()).containsExactly("old", "new");
    assertThat(finish(run)).isEqualTo("next last");
  }

  @Test
  void aTimelyReplyOnAnotherMailboxGoesToItsOwnWait() {
    var run =
        rewound(
            "left 30, wait; ask a, right 10", "left 30, wait; ask b, right 10, ask c, right 90");
    assertPausedOverThePlan(run);
    run.waive();
    send(run, Rewound.LEFT, "next");
    skip(1);
    assertThat(requests()).containsExactly("a", "b");

    send(run, Rewound.RIGHT, "to-b");
    skip(180);

    assertThat(finish(run)).isEqualTo("next last to-b none");
  }

  @Test
  void aReplyOnAnotherMailboxThatMayBeForEitherWaitPausesIt() {
    var run =
        rewound(
            "left 30, wait; ask a, right 10, ask c, right 40",
            "left 30, wait; ask b, right 10, ask c, right 40");
    assertThat(run.status().hasPaused()).as("before any wait has timed out").isTrue();

    assertPausedOverThePlan(run);
    send(run, Rewound.RIGHT, "to-a-or-c");
    skip(180);

    run.resume();
    assertPausedOverThePlan(run);
    assertThat(requests()).containsExactly("a", "c");

    run.waive();
    send(run, Rewound.LEFT, "next");
    send(run, Rewound.LEFT, "last");
    send(run, Rewound.BELL, "again");
    skip(49);
    assertThat(run.isRunning() && !run.status().hasPaused()).as("its last wait goes on").isTrue();
    skip(2);
    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(Text.class).text()).isEqualTo("next last none none");
    assertThat(requests()).containsExactly("a", "c", "b");
  }

  @Test
  void withTheSameQuestionsItCommitsAtOnce() {
    var plan = "left 30, wait; ask a, right 10, ask c, right ";
    var run = rewound(plan + 40, plan + "040");

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(Text.class).text()).isEqualTo("none late none none");
  }

  /** Nothing had followed the question, so only its absence tells the two runs apart. */
  @Test
  void aMessageThatMayAnswerADroppedQuestionPausesIt() {
    var plan = new Text("ask a, sleep 10, deed never");
    cluster.put(Rewound.PLANS, plan);
    var run = cluster.start("follow", new Text(""));
    skip(1);
    cluster.put(Rewound.PLANS, new Text("wait"));
    cluster.take(Rewound.PLANS, plan, 1);
    skip(10);
    assertThat(run.status().hasPaused()).isFalse();

    send(run, Rewound.LEFT, "to-a");

    Outcomes.assertDoubtsAReply(run);
    assertThat(requests()).containsExactly("a");
  }

  /** The first plan gets a message after 35 minutes. Its commit finds that the plan has changed. */
  private Run rewound(String plan, String newPlan) {
    cluster.put(Rewound.PLANS, new Text(plan));
    var run = cluster.start("follow", new Text(""));
    skip(35);
    send(run, Rewound.LEFT, "late");
    skip(25);
    cluster.put(Rewound.PLANS, new Text(newPlan));
    cluster.take(Rewound.PLANS, new Text(plan), 1);
    assertThat(run.status().hasPaused()).as("before its commit").isFalse();
    send(run, Rewound.BELL, "ring");
    skip(1);
    return run;
  }

  private static void assertPausedOverThePlan(Run run) {
    assertThat(run.paused().getDetail()).contains("The match on plans", Conflicts.OVER_A_CHANGE);
  }

  /** A waiver has dropped the old messages, so the last wait and the bell need new ones. */
  private static String finish(Run run) {
    send(run, Rewound.LEFT, "last");
    send(run, Rewound.BELL, "again");
    return run.result(Text.class).text();
  }

  private static void send(Run run, Mailbox<Text, Text> mailbox, String id) {
    run.send(mailbox, id, new Text(""));
  }

  private void skip(int minutes) {
    cluster.skip(Duration.ofMinutes(minutes));
  }

  private List<String> requests() {
    return mail.requests().stream().map(Text::text).toList();
  }
}
