package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Position;
import java.util.Collections;
import java.util.Comparator;
import org.junit.jupiter.api.Test;

/** Inputs that come within one step of a worker. */
class RacingInputsTest {
  private static final Program PROGRAM = ExecutionHarness.load(Racers.class);

  private final FakeSpace space = new FakeSpace();
  private ExecutionHarness run;

  @Test
  void aTimerPassesNoTupleThatAnOrdinaryReadMisses() {
    start("racesASleep");
    space.with("a", 1, 1).lags = true;
    fireTheTimer();

    assertThat(run.result()).isEqualTo("\"tuple\"");
  }

  @Test
  void aLaterMessageDoesNotPassTheLastReadOfATimeout() {
    start("racesATimeout");
    fireTheTimer();
    run.reloadAfterOneEvent();
    sendYes();

    assertThat(run.result()).isEqualTo("\"timeout\"");
  }

  @Test
  void aMessageBindsNoRunToATimeoutThatTheCheckUndoes() {
    start("tellsOfATuple");
    fireTheTimer();
    sendYes();
    runUpToTheCheck();
    space.with("a", 1, 1);

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.result()).isEqualTo("\"yes\"");
  }

  @Test
  void norToACallThatFollowedALoadAndNeverLeft() {
    space.with("a", 1, 1);
    start("tellsAfterASleep");
    fireTheTimer();
    run.reloadAfterOneEvent();
    fireTheTimer();
    sendYes();
    runUpToTheCheck();
    space.with("a", 1, 0).with("a", 2, 1);

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.result()).isEqualTo("\"yes\"");
  }

  @Test
  void aLaterTupleDoesNotPassAMessageThatIsBehindAnOldTimer() {
    space.with("a", 1, 1);
    start("racesBesideASleep");
    fireTheTimer();
    run.settle();
    space.with("a", 1, 0).with("a", 2, 1);
    assertThat(run.rewindIfStale()).isTrue();
    sendYes();
    space.with("b", 1, 1).putAt = at(3);

    assertThat(run.result()).isEqualTo("\"message\"");
  }

  @Test
  void aTimerThatAnEarlierReleaseHasFiredPrecedesANewTuple() {
    start("racesASleep");
    run.answer(run.sent.getLast());
    space.with("a", 1, 1).putAt = at(3);

    assertThat(run.result()).isEqualTo("\"timer\"");
  }

  @Test
  void aTuplePassesNoMessageThatIsBehindATimerWithNoKnownPosition() {
    space.with("a", 1, 1);
    start("racesBesideASleep");
    var fired = Answer.newBuilder().setCall(run.sent.getLast().getCall());
    fired.getCameAtBuilder().setTerm(-1);
    run.deliver(fired.setKind(Answer.Kind.TIMED_OUT).build());
    sendYes();
    space.with("b", 1, 1).putAt = at(3);

    assertThat(run.result()).isEqualTo("\"message\"");
  }

  @Test
  void aMessageWithAPositionGoesByThatAlone() {
    space.with("a", 1, 1);
    start("racesBesideASleep");
    sendYes(at(4));
    fireTheTimer();
    space.with("b", 1, 1).putAt = at(3);

    assertThat(run.result()).isEqualTo("\"tuple\"");
  }

  @Test
  void aRewindKeepsNoTupleAheadOfAMessageThatWasOnItsWay() {
    space.with("a", 1, 1);
    start("racesBesideASleep");
    space.with("b", 1, 1).putAt = at(3);
    run.execution.readAgain();
    runUpToTheCheck();
    space.with("a", 1, 0).with("a", 2, 1);
    assertThat(run.rewindIfStale()).isTrue();
    sendYes();

    assertThat(run.result()).isEqualTo("\"message\"");
  }

  private void start(String type) {
    run = new ExecutionHarness(PROGRAM, type, new Racers.Text(""), space);
    run.settle();
  }

  private void runUpToTheCheck() {
    while (run.execution.run(run.wallMillis) instanceof Pause.Reading reading) {
      run.execution.found(space.find(reading.find()));
    }
  }

  private void fireTheTimer() {
    var timer = Collections.min(run.open.values(), Comparator.comparing(Intent::getTimeoutMillis));
    var fired = Answer.newBuilder().setCall(timer.getCall()).setCameAt(at(1));
    run.deliver(fired.setKind(Answer.Kind.TIMED_OUT).build());
  }

  private void sendYes() {
    sendYes(at(2));
  }

  private void sendYes(Position cameAt) {
    var message = Answer.newBuilder().setCall(Mail.keyOf(ByteString.EMPTY, "replies", "1"));
    message.setCameAt(cameAt).getEnvelopeBuilder().setMailbox("replies").setId("1");
    run.deliver(message.setBody(ByteString.copyFromUtf8("{\"text\":\"yes\"}")).build());
  }

  private static Position at(long counter) {
    return Position.newBuilder().setCounter(counter).build();
  }
}
