package dev.fermata.testkit.peeks;

import static dev.fermata.testkit.peeks.Onlookers.NAMES;
import static dev.fermata.testkit.peeks.Onlookers.NOTES;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.fermata.api.Message;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.peeks.Onlookers.Nothing;
import dev.fermata.testkit.peeks.Onlookers.Text;
import dev.fermata.testkit.peeks.Onlookers.Times;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class ReceivedAtTest {
  private static final Text YES = new Text("yes");

  private final TestCluster cluster;

  ReceivedAtTest(boolean checkpoints) {
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Onlookers.class)
            : TestCluster.of(Onlookers.class);
  }

  @Test
  void itIsWhenTheMessageFirstCameAndNotWhenItWasTaken() {
    var run = cluster.start("slowReader", new Nothing());
    cluster.skip(ofHours(2));
    run.send(NOTES, "1", YES);
    cluster.skip(ofHours(3));
    run.send(NOTES, "1", YES);
    run.send(NOTES, "2", YES);
    cluster.skip(ofDays(1));
    cluster.failOver();

    assertThat(hours(run.result(Times.class))).containsExactly(2L, 5L);
    run.recording().replaysWith(Onlookers.class);
  }

  @Test
  void itIsTheSameAfterARewind() {
    var desk = cluster.stub(Onlookers.ASK, Text.class);
    cluster.put(NAMES, new Text("old"));
    var run = cluster.start("renamed", new Nothing());
    cluster.skip(ofHours(2));
    run.send(NOTES, "1", YES);
    var call = desk.next();
    cluster.skip(ofDays(5));
    cluster.take(NAMES, new Text("old"), 1);
    cluster.put(NAMES, new Text("new"));
    call.answer(YES);

    assertThat(hours(run.result(Times.class))).containsExactly(2L);
    assertThat(desk.requests()).hasSize(1);
  }

  @Test
  void aMessageThatWasNeverTakenHasNoTime() {
    var run = cluster.start("madeUp", new Nothing());

    assertThat(run.ending().getDetail()).contains("No message '1' has been received.");
  }

  /** Programs of earlier releases deconstruct and print it, so it keeps its three components. */
  @Test
  void outsideAWorkflowAMessageIsAPlainRecord() {
    var message = new Message<Text, Text>("notes", "1", YES);

    assertThat(message).hasToString("Message[mailbox=notes, id=1, body=Text[text=yes]]");
    assertThatIllegalStateException().isThrownBy(message::receivedAt);
  }

  private static List<Long> hours(Times times) {
    return times.received().stream()
        .map(it -> Duration.between(times.began(), it).plusMinutes(1).toHours())
        .toList();
  }
}
