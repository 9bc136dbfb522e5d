package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.MessageLog;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.MessageStatus.State;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Send;
import dev.fermata.core.workflow.Mail;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a home's log makes of a message that meets another command, or a limit. */
class MessageRacesTest {
  private static final ByteString OLD = ByteString.copyFromUtf8("old");
  private static final ByteString NEW = ByteString.copyFromUtf8("new");

  private final MeasuredHome replica = new MeasuredHome();
  private long nonces;

  MessageRacesTest() {
    var command = HomeCommand.newBuilder();
    command.getStartBuilder().setWorkflow("w").setProgram(OLD);
    apply(command);
  }

  @Test
  void aMessageDoesNotStopACommitAndEndsUnread() {
    var attempt = append();
    attempt.getAttemptBuilder().setTerm(1);
    attempt.getContenderBuilder().setWorkflow("w");
    attempt.getEndingBuilder().setCommitted(true);
    send(message("before the attempt"));
    assertThat(isAccepted(attempt)).isTrue();
    assertThat(send(message("during it")).getEnded()).isFalse();

    var decide = HomeCommand.newBuilder();
    var decision = decide.getDecideBuilder().getDecisionBuilder().setAttempt(attempt.getAttempt());
    decision.getPositionBuilder().setTerm(1);
    apply(decide);
    replica.restart();

    assertThat(replica.workflow("w").hasCommitted()).isTrue();
    assertThat(send(message("during it")))
        .returns(State.UNREAD, MessageStatus::getState)
        .returns(true, MessageStatus::getEnded);
    assertThat(send(message("after it")).getState()).isEqualTo(State.TOO_LATE);
  }

  @Test
  void aMessageVoidsTheCheckOfAMigration() {
    send(message("1"));

    assertThat(migrates(0)).isFalse();
    assertThat(migrates(1)).isTrue();
  }

  @Test
  void aMigrationVoidsTheCheckOfAMessage() {
    assertThat(migrates(0)).isTrue();

    assertThat(send(message("1")).getState()).isEqualTo(State.MIGRATED);
    assertThat(send(message("1").setProgram(NEW)).getFresh()).isTrue();
  }

  @Test
  void aWorkerThatGotAMessageUnderAnotherNumberIsFenced() {
    var foreseen = new MessageLog(replica.workflow("w")).asAnswer(message("1").build());
    send(message("overtakes"));
    send(message("1"));

    assertThat(isAccepted(append().addSeen(Answers.seen(foreseen)))).isFalse();
  }

  @Test
  void aTimerDoesNotOvertakeAMessageThatCameInTime() {
    var waiting = append();
    waiting.getProgressBuilder().addIntentsBuilder().setKind(Intent.Kind.TIMER).setCall(NEW);
    assertThat(isAccepted(waiting)).isTrue();
    send(message("1"));
    apply(HomeCommand.newBuilder().setExpire("w"));
    var logged = replica.workflow("w").calls().unseen().stream().map(Answers::seen).toList();

    assertThat(isAccepted(append().addSeen(logged.get(1)))).isFalse();
    assertThat(isAccepted(append().addAllSeen(logged.reversed()))).isFalse();
    assertThat(isAccepted(append().addAllSeen(logged))).isTrue();
  }

  @Test
  void noInputOvertakesAnother() {
    var waiting = append();
    waiting.getProgressBuilder().addIntentsBuilder().setKind(Intent.Kind.TIMER).setCall(NEW);
    assertThat(isAccepted(waiting)).isTrue();
    apply(HomeCommand.newBuilder().setExpire("w"));
    send(message("1"));
    send(message("2").setMailbox("other"));
    var logged = replica.workflow("w").calls().unseen().stream().map(Answers::seen).toList();

    for (var order : List.of(List.of(1), List.of(0, 2), List.of(0, 2, 1), List.of(0, 0, 1, 0))) {
      var append = append().setKeepsLogOrder(true);
      order.forEach(it -> append.addSeen(logged.get(it)));
      assertThat(isAccepted(append)).as("%s", order).isEqualTo(order.size() == 4);
    }
  }

  @Test
  void messagesCannotStarveAMigration() {
    var pause = HomeCommand.newBuilder();
    pause.getPauseBuilder().setWorkflow("w").setPaused(Phase.MIGRATING);
    apply(pause);

    assertThat(send(message("1")).getState()).isEqualTo(State.MIGRATING);
    assertThat(migrates(0)).isTrue();
  }

  @Test
  void aRestoredWorkflowIsPausedInPlaceOfItsReply() {
    var reply = append();
    var intent = reply.getProgressBuilder().addIntentsBuilder().setKind(Intent.Kind.REPLY);
    intent.setCall(NEW).setReplyTo(send(message("1")).getKey());
    replica.home.restored(Piece.newBuilder().setRestoredWallMillis(1).build(), 0);

    assertThat(isAccepted(reply)).isFalse();
    assertThat(replica.workflow("w").status().getPaused().getReason()).isEqualTo("restored");
    assertThat(send(message("1")).getState()).isEqualTo(State.UNREAD);
  }

  @Test
  void aFullMailboxHasRoomAgainOnceAMessageIsTaken() {
    for (int i = 0; i < Mail.MAX_UNREAD; i++) {
      assertThat(send(message("m" + i)).getFresh()).isTrue();
    }
    assertThat(send(message("more")).getState()).isEqualTo(State.FULL);
    assertThat(send(message("m0")).getState()).isEqualTo(State.UNREAD);
    assertThat(send(message("more").setMailbox("other")).getFresh()).isTrue();

    take(1);
    replica.restart();

    assertThat(send(message("m0")).getState()).isEqualTo(State.READ);
    assertThat(send(message("more")).getFresh()).isTrue();
    assertThat(send(message("still more")).getState()).isEqualTo(State.FULL);
  }

  @Test
  void aWorkflowHasOnlySoManyMessages() {
    for (int i = 0; i < Mail.MAX_MESSAGES; i++) {
      assertThat(send(message("m" + i).setMailbox("box" + i % 10)).getFresh()).isTrue();
    }

    assertThat(send(message("more")).getState()).isEqualTo(State.EXHAUSTED);
  }

  @Test
  void aWorkflowHasOnlySoManyBytesOfMessages() {
    var body = ByteString.copyFrom(new byte[Mail.MAX_MESSAGE_BYTES]);
    for (int i = 0; i < Mail.MAX_TOTAL_BYTES / body.size(); i++) {
      assertThat(send(message("m" + i).setBody(body)).getFresh()).isTrue();
    }
    assertThat(send(message("more")).getState()).isEqualTo(State.FULL);
    take(Mail.MAX_TOTAL_BYTES / body.size());
    replica.restart();

    assertThat(send(message("more")).getState()).isEqualTo(State.EXHAUSTED);
  }

  private static Send.Builder message(String id) {
    var send = Send.newBuilder().setWorkflow("w").setMailbox("box").setId(id).setProgram(OLD);
    return send.setBody(ByteString.copyFromUtf8("{}"));
  }

  private MessageStatus send(Send.Builder message) {
    return apply(HomeCommand.newBuilder().setSend(message)).getMessage();
  }

  private void take(int messages) {
    var taking = append();
    taking.getProgressBuilder().addTakenBuilder().setMailbox("box").setMessages(messages);
    assertThat(isAccepted(taking)).isTrue();
  }

  private Append.Builder append() {
    long revision = replica.workflow("w").revision();
    return Append.newBuilder().setWorkflow("w").setNonce(++nonces).setRevision(revision);
  }

  private boolean isAccepted(Append.Builder append) {
    return apply(HomeCommand.newBuilder().setAppend(append)).getAppended().getAccepted();
  }

  private boolean migrates(int checkedMessages) {
    var command = HomeCommand.newBuilder();
    var migrate = command.getMigrateBuilder().setWorkflow("w").setProgram(NEW);
    migrate
        .setRevision(replica.workflow("w").revision())
        .getVerdictBuilder()
        .setMessages(checkedMessages);
    return apply(command).getMigrated();
  }

  private HomeResponse apply(HomeCommand.Builder command) {
    return replica.home.apply(command.build(), 1);
  }
}
