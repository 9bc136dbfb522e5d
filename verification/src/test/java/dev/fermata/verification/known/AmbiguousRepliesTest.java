package dev.fermata.verification.known;

import static dev.fermata.verification.known.Ambiguities.BUYER;
import static dev.fermata.verification.known.Ambiguities.PRICES;
import static dev.fermata.verification.known.Ambiguities.REPLIES;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Ambiguities.Price;
import dev.fermata.verification.known.Ambiguities.Text;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replies that a rewind could give to the wrong wait, or in the wrong order. */
class AmbiguousRepliesTest {
  private static final Text YES = new Text("yes");

  private final TestCluster cluster = TestCluster.of(Ambiguities.class);
  private final Stub<Text, Text> desk = cluster.stub(Ambiguities.HOLD, Text.class);
  private final Stub<Text, Text> mail = cluster.stub(Ambiguities.MAIL, Text.class);
  private int cents;

  @Test
  @Assumption(
      that = "A tuple holds still for as long as a workflow sleeps on it",
      failsWith = "it still runs")
  void aWorkflowThatSleepsAfterAChangingPriceEnds() {
    var run = start("coolsOff", "");
    for (int minute = 0; minute < 60; minute++) {
      raiseThePrice();
    }

    assertThat(run.isRunning() && !run.status().hasPaused()).as("it still runs").isFalse();
  }

  @Test
  void aReplyWhosePatternDoesNotNameTheWorkflowKeepsItsQuestion() {
    var run = start("asksMoreAtANewPrice", "ann");
    cluster.put(REPLIES.at("ann"), YES);
    raiseThePrice();
    desk.next().answer(YES);

    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
    assertThat(mail.requests()).containsExactly(new Text("confirm?"));
  }

  @Test
  void aWaitThatHadTimedOutDoesNotGetTheReplyToALaterQuestion() {
    var run = start("listensBeforeItAsks", "");
    cluster.skip(ofMinutes(6));
    raiseThePrice();
    desk.next().answer(YES);
    cluster.skip(ofMinutes(1));
    cluster.put(REPLIES.at(""), YES);

    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_REPLY);
  }

  @Test
  void aLoopThatPollsUntilADeadlineKeepsItsReplyOnceThatHasPassed() {
    var run = start("pollsUntilADeadline", "");
    cluster.skip(ofMinutes(6));
    run.send(BUYER, "1", YES);
    raiseThePrice();
    desk.next().answer(YES);
    cluster.skip(ofMinutes(20));

    assertThat(run.status().getPaused().getDetail()).as("why it is paused").isEmpty();
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @Test
  void threeEqualTuplesThatComeDuringAConflictDecideNoRace() {
    var run = start("racesForTwoBids", "");
    raiseThePrice();
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    bidSoThatBobWins();
    run.waive();

    assertThat(run.paused().getDetail()).contains("a tuple on replies");
  }

  @Test
  void threeEqualTuplesWhoseOrderDecidesARacePause() {
    mail.failWith(503, 2);
    var run = start("racesForTwoBids", "");
    assertThat(run.paused().getReason()).isEqualTo("failed");
    bidSoThatBobWins();
    run.retry(Ambiguities.MAIL);

    assertThat(run.paused().getDetail()).contains("Several equal tuples came on replies");
  }

  /** A shard knows only when the first and the last of Ann's bids came. */
  private void bidSoThatBobWins() {
    for (var name : List.of("ann", "bob", "bob", "ann", "ann")) {
      cluster.put(REPLIES.at(name), YES);
    }
  }

  private Run start(String type, String input) {
    mail.answer(it -> it);
    cluster.put(PRICES, new Price(cents));
    var run = cluster.start(type, new Text(input));
    cluster.skip(ofMinutes(1).dividedBy(2));
    return run;
  }

  private void raiseThePrice() {
    cluster.put(PRICES, new Price(cents + 1));
    cluster.take(PRICES, new Price(cents++), 1);
    cluster.skip(ofMinutes(1));
  }
}
