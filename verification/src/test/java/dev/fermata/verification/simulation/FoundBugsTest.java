package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.commit.Attempts;
import dev.fermata.core.commit.Coordinator;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.CommitActions;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Inquiry;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Ping;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Start;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryStore;
import dev.fermata.memory.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Bugs that the simulation has found, each pinned by its own steps. A seed cannot pin a bug, since
 * its run changes whenever the code does. See journal/bugs.md.
 */
class FoundBugsTest {
  private static final ByteString CALL = ByteString.copyFromUtf8("sixteen bytes...");
  private static final Owner FIRST = Owner.newBuilder().setNode("n1").setStart(1).build();
  private static final Owner SECOND = Owner.newBuilder().setNode("n2").setStart(2).build();

  private final MemoryStore store = new MemoryStore();
  private Home home = new Home(store);

  @Test
  void aLateReportOfABrokenConnectionLeavesTheCallWithItsNewOwner() {
    append(Append.newBuilder().setProgress(Progress.newBuilder().addIntents(keyedCall())));
    assertThat(reclaim(Reclaim.newBuilder().setLost(FIRST).setNewOwner(SECOND).setNonce(2)))
        .hasSize(1);

    var late = Input.newBuilder().setWorkflow("w");
    late.addAnswersBuilder()
        .setCall(CALL)
        .setKind(Answer.Kind.LOST)
        .getAttemptBuilder()
        .setNonce(1);
    apply(HomeCommand.newBuilder().setInput(late));

    assertThat(reclaim(Reclaim.newBuilder().setLost(FIRST).setNewOwner(SECOND).setNonce(2)))
        .hasSize(1);
  }

  @Test
  void anAppendThatWasRefusedStaysRefusedWhenItsAnswerArrives() {
    append(Append.newBuilder().setProgress(Progress.newBuilder().addIntents(keyedCall())));
    var early = Answers.seen(Answer.newBuilder().setCall(CALL).build());
    var append = Append.newBuilder().setWorkflow("w").setRevision(2).setNonce(2).addSeen(early);
    var command = HomeCommand.newBuilder().setAppend(append);
    assertThat(apply(command).getAppended().getAccepted()).isFalse();

    answer(Answer.Kind.VALUE);
    assertThat(apply(command).getAppended().getAccepted()).isFalse();
  }

  @Test
  void anAnswerThatComesAfterItsWorkflowHasFinishedIsSaved() {
    var commitActions = CommitActions.newBuilder().addCalls(keyedCall());
    append(
        Append.newBuilder()
            .setEnding(Ending.newBuilder().setCommitted(true).setCommitActions(commitActions)));
    answer(Answer.Kind.ACCEPTED);
    home.save();
    assertThat(answer(Answer.Kind.VALUE)).isEqualTo(Receipt.RECORDED);

    home.save();
    home = new Home(store);
    assertThat(answer(Answer.Kind.VALUE)).isEqualTo(Receipt.REPEATED);
  }

  @Test
  void aPongForAnEarlierStartSaysNothingOfWhoIsThere() {
    var scheduler = new Scheduler(1);
    var router = lonelyRouter(scheduler);
    assertThat(router.pinger().isGone(SECOND, 0)).isFalse();

    var pong = Ping.newBuilder().setMillis(Long.MAX_VALUE).setAsker(-1).setStart(-2);
    router.receive("n2", Packet.newBuilder().setPong(pong).build());
    assertThat(router.pinger().isGone(SECOND, 0)).isFalse();
  }

  @Test
  void aNodeThatWasSilentLongAgoIsPingedBeforeItIsGivenUpOn() {
    var scheduler = new Scheduler(1);
    var pinger = lonelyRouter(scheduler).pinger();
    assertThat(scheduler.runUntil(() -> pinger.isGone(SECOND, 0), 10_000)).isTrue();

    scheduler.runFor(60_000);
    assertThat(pinger.isGone(SECOND, 0)).isFalse();
  }

  /** Seeds reach this mistake only once in some thousands of runs. */
  @Test
  void aDeposedHomeSaysNothingOfItsSuccessorsAttempts() {
    var router = lonelyRouter(new Scheduler(1));
    var deposed = new Coordinator(0, 2, new Attempts(store), router, _ -> {}, _ -> {});
    var inquiry = Inquiry.newBuilder().addAttempts(AttemptId.newBuilder().setTerm(3).setCounter(1));
    assertThat(deposed.answer(inquiry.build()).getDecisionsList()).isEmpty();
  }

  private static Router lonelyRouter(Scheduler scheduler) {
    var socket = new MemoryNetwork(scheduler).plugIn("n1", "n1:7101", Lanes.ONE, () -> "");
    return new Router(FIRST, Lanes.ONE, 0, scheduler.newLoop(), socket);
  }

  private static Intent.Builder keyedCall() {
    return Intent.newBuilder().setCall(CALL).setKind(Intent.Kind.KEYED);
  }

  private void append(Append.Builder append) {
    apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("w")));
    append.setWorkflow("w").setRevision(1).setNonce(1).setWorker(FIRST);
    assertThat(apply(HomeCommand.newBuilder().setAppend(append)).getAppended().getAccepted())
        .isTrue();
  }

  private List<Intent> reclaim(Reclaim.Builder reclaim) {
    return apply(HomeCommand.newBuilder().setReclaim(reclaim.setWorkflow("w")))
        .getSends()
        .getIntentsList();
  }

  private Receipt answer(Answer.Kind kind) {
    var input =
        Input.newBuilder()
            .setWorkflow("w")
            .addAnswers(Answer.newBuilder().setCall(CALL).setKind(kind));
    return apply(HomeCommand.newBuilder().setInput(input)).getReceipt();
  }

  private HomeResponse apply(HomeCommand.Builder command) {
    return home.apply(command.build(), 0);
  }
}
