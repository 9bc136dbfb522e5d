package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call has used up its two attempts, and the appends, as in format 8, say nothing of that. */
class OldFailuresTest {
  private static final ByteString CALL = ByteString.copyFromUtf8("sixteen bytes ok");

  private final MeasuredHome replica = new MeasuredHome();
  private long nonces;
  private long time;

  OldFailuresTest() {
    var command = HomeCommand.newBuilder();
    command.getStartBuilder().setWorkflow("w").setProgram(CALL);
    apply(command);

    var calling = Append.newBuilder();
    var intent = calling.getProgressBuilder().addIntentsBuilder().setCall(CALL);
    intent.setKind(Intent.Kind.KEYED).setService("bank").getRetryBuilder().setAttempts(2);
    append(calling);
    record(Input.newBuilder(), failedAttempt());

    var reclaim = HomeCommand.newBuilder();
    var due = reclaim.getReclaimBuilder().setWorkflow("w").setNonce(++nonces).addDueBuilder();
    due.setCall(CALL).setGeneration(2);
    assertThat(apply(reclaim).getSends().getIntentsCount()).isOne();
  }

  /**
   * A failure that is no attempt's report leaves the state that format 8 stored for one that is.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryRewindsToBeforeTheFailure(boolean wasStored) {
    record(Input.newBuilder(), wasStored ? failure() : failedAttempt());
    failOnIt();

    assertThat(retry().getStatus().getEvents()).isOne();
    assertThat(replica.workflow("w").calls().unseen())
        .extracting(Answer::getKind)
        .containsExactly(Answer.Kind.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAPostThatTakesItsPlace(boolean wasStored) {
    record(Input.newBuilder(), wasStored ? failure() : failedAttempt());
    failOnIt();

    record(post().setOutranksFailure(true), Answer.newBuilder().setCall(CALL));

    assertThat(replica.workflow("w").status().getEvents()).isOne();
  }

  @Test
  void aPostedFailureStaysFinal() {
    record(post(), failure());
    failOnIt();

    assertThat(retry().getRefusal()).isEqualTo(HomeResponse.Refusal.NOTHING_TO_RETRY);
  }

  private static Input.Builder post() {
    return Input.newBuilder().setPosted(true).setKeepsReceipt(true);
  }

  private static Answer.Builder failure() {
    return Answer.newBuilder().setCall(CALL).setKind(Answer.Kind.FAILED).setStatus(503);
  }

  private Answer.Builder failedAttempt() {
    var report = failure();
    report.getAttemptBuilder().setNonce(nonces);
    return report;
  }

  private void failOnIt() {
    var events = Events.newBuilder();
    events.addEventsBuilder().setVerb(Event.Verb.NOW);
    events.addEventsBuilder().setVerb(Event.Verb.CALL).setDigest(CALL.hashCode());
    events.addEventsBuilder().setVerb(Event.Verb.JOIN);
    var failing = Append.newBuilder();
    failing.addSeen(Answers.seen(replica.workflow("w").calls().unseen().getFirst()));
    var segment = failing.getProgressBuilder().getSegmentBuilder();
    segment.setCount(3).setEvents(events.build().toByteString());
    append(failing);

    var pause = HomeCommand.newBuilder();
    pause.getPauseBuilder().setWorkflow("w").getPausedBuilder().setReason("failed");
    apply(pause);
    replica.restart();
  }

  private HomeResponse retry() {
    return apply(HomeCommand.newBuilder().setResume("w").setRetry("").setRetriesOldFailures(true));
  }

  private void record(Input.Builder input, Answer.Builder answer) {
    apply(HomeCommand.newBuilder().setInput(input.setWorkflow("w").addAnswers(answer)));
  }

  private void append(Append.Builder append) {
    append.setWorkflow("w").setNonce(++nonces).setRevision(replica.workflow("w").revision());
    var command = HomeCommand.newBuilder().setAppend(append);
    assertThat(apply(command).getAppended().getAccepted()).isTrue();
  }

  private HomeResponse apply(HomeCommand.Builder command) {
    time += 60_000;
    return replica.home.apply(command.build(), time);
  }
}
