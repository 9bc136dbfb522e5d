package dev.fermata.core.home.leader;

import static dev.fermata.core.schema.Intent.Kind.KEYED;
import static dev.fermata.core.schema.Intent.Kind.ONCE;
import static dev.fermata.core.schema.Intent.Kind.TIMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Limits;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Logs of earlier releases in which a rewind asks for a call again. What the release confirmed must
 * stand when this build applies the log.
 */
class OldAppendsTest {
  private static final String ID = "w";
  private static final ByteString CALL = ByteString.copyFromUtf8("call");

  private final Home home = new Home(new WritingAheadTest.CountingStore());
  private long revision;
  private long time = 1;

  @BeforeEach
  void start() {
    apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow(ID).setProgram(CALL)));
    revision = workflow().revision();
  }

  @Test
  void aCancelledTimerOfFormat6FiresAtItsFirstDeadline() {
    var timer = Intent.newBuilder().setCall(CALL).setKind(TIMER).setTimeoutMillis(1_000);
    intend(timer);
    append(Append.newBuilder().setProgress(Progress.newBuilder().addCancels(CALL)));
    time = 600;
    intend(timer);
    expireAt(1_001);

    commitOn(answer(Answer.Kind.TIMED_OUT));
  }

  @Test
  void anOpenCallsNewTimeoutRunsFromItsStart() {
    intend(call(KEYED, 1_000));
    time = 600;
    intend(call(KEYED, 2_000).setReopen(true));
    expireAt(2_001);

    commitOn(answer(Answer.Kind.TIMED_OUT).setTimeoutMillis(2_000));
  }

  @Test
  void anAcceptedOnceCallThatTimedOutTakesItsReply() {
    intend(call(ONCE, 1_000));
    record(answer(Answer.Kind.ACCEPTED));
    expireAt(1_001);
    intend(call(ONCE, 9_000).setReopen(true));
    record(answer(Answer.Kind.VALUE));

    commitOn(answer(Answer.Kind.VALUE));
  }

  @Test
  void oneThatWasNotAcceptedIsLost() {
    intend(call(ONCE, 1_000));
    expireAt(1_001);
    intend(call(ONCE, 9_000).setReopen(true));

    commitOn(answer(Answer.Kind.LOST));
  }

  @Test
  void aKeyedOneWaitsForTheRestOfItsLongerTimeout() {
    intend(call(KEYED, 1_000));
    expireAt(1_001);
    intend(call(KEYED, 2_000).setReopen(true));
    expireAt(2_001);

    commitOn(answer(Answer.Kind.TIMED_OUT).setTimeoutMillis(2_000));
  }

  @Test
  void aLongerTimeoutMayBeOverToo() {
    intend(call(KEYED, 1_000));
    expireAt(5_000);
    intend(call(KEYED, 2_000).setReopen(true));

    commitOn(answer(Answer.Kind.TIMED_OUT).setTimeoutMillis(2_000));
  }

  @Test
  void aCancelledCallIsSentAgainAtOnceWhateverItsRetryAfter() {
    intend(call(KEYED, 0));
    var busy = answer(Answer.Kind.FAILED).setStatus(503);
    busy.getAttemptBuilder().setNonce(revision).setRetryAfterMillis(60_000);
    record(busy);
    append(Append.newBuilder().setProgress(Progress.newBuilder().addCancels(CALL)));
    intend(call(KEYED, 0).setReopen(true));

    assertThat(workflow().calls().givenBy(revision)).hasSize(1);
  }

  @Test
  void anAbortAtTheOldLimitOfARewoundWorkflowStands() {
    fetch("before", 1 << 20);
    append(Append.newBuilder().setRewinds(1).setRenewsLimits(true));
    var fitting = fetch("fits", Limits.MAX_ANSWER_BYTES);
    append(Append.newBuilder().addSeen(Answers.seen(fitting.build())));

    commitOn(fetch("over", 1).clearBody().setKind(Answer.Kind.OVER_LIMIT));
  }

  @Test
  void soDoesOneThatAMemoHasLedTo() {
    var memo = Intent.newBuilder().setKind(Intent.Kind.MEMO).setRequest(CALL);
    intend(memo.setCall(CALL));
    intend(memo.setCall(ByteString.copyFromUtf8("\0notes\0\0 never count")));
    var fitting = fetch("fits", Limits.MAX_ANSWER_BYTES - CALL.size());
    append(Append.newBuilder().addSeen(Answers.seen(fitting.build())));

    commitOn(fetch("over", 1).clearBody().setKind(Answer.Kind.OVER_LIMIT));
  }

  private Answer.Builder fetch(String name, int bytes) {
    var key = ByteString.copyFromUtf8(name);
    intend(call(KEYED, 0).setCall(key));
    var answer = Answer.newBuilder().setCall(key).setBody(ByteString.copyFrom(new byte[bytes]));
    record(answer);
    return answer;
  }

  private WorkflowState workflow() {
    return Objects.requireNonNull(home.workflows.find(ID));
  }

  private void commitOn(Answer.Builder answer) {
    var last = Append.newBuilder().addSeen(Answers.seen(answer.build()));
    last.getEndingBuilder().setCommitted(true);
    append(last);
  }

  private void intend(Intent.Builder intent) {
    append(Append.newBuilder().setProgress(Progress.newBuilder().addIntents(intent)));
  }

  private void append(Append.Builder append) {
    append.setWorkflow(ID).setRevision(revision++).setNonce(revision);
    var response = apply(HomeCommand.newBuilder().setAppend(append));
    assertThat(response.getAppended().getAccepted()).as("append %d", revision).isTrue();
  }

  private void record(Answer.Builder answer) {
    apply(HomeCommand.newBuilder().setInput(Input.newBuilder().setWorkflow(ID).addAnswers(answer)));
  }

  private void expireAt(long millis) {
    time = millis;
    apply(HomeCommand.newBuilder().setExpire(ID));
  }

  private HomeResponse apply(HomeCommand.Builder command) {
    return home.apply(command.build(), time);
  }

  private static Answer.Builder answer(Answer.Kind kind) {
    return Answer.newBuilder().setCall(CALL).setKind(kind);
  }

  private static Intent.Builder call(Intent.Kind kind, long timeoutMillis) {
    var call = Intent.newBuilder().setCall(CALL).setKind(kind).setService("shop");
    return call.setTimeoutMillis(timeoutMillis).setKeepsTimeout(true);
  }
}
