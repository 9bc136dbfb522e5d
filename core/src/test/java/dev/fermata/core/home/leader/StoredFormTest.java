package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Purge;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a home writes for a workflow: each large thing once, and no value that keeps growing. */
class StoredFormTest {
  private static final String ID = "w";
  private static final List<Owner> OWNERS =
      List.of(Owner.newBuilder().setNode("ann").build(), Owner.newBuilder().setNode("bob").build());

  private final MeasuredHome replica = new MeasuredHome();
  private long nonce;

  @Test
  void answersThatTrickleInAreWrittenOnce() {
    apply(start(100_000));
    apply(HomeCommand.newBuilder().setAppend(asking(IntStream.range(0, 500), 100)));
    IntStream.range(0, 500).forEach(call -> apply(answer(call, Answer.Kind.ACCEPTED, 0)));
    replica.restart();
    long before = replica.written;
    for (int call = 0; call < 500; call++) {
      apply(answer(call, Answer.Kind.VALUE, 4_000));
      replica.restart();
    }
    assertThat(replica.written - before).isLessThan(500 * 4_000 * 3 / 2);
    assertThat(replica.history(ID).getAnswersList()).hasSize(500);
  }

  @Test
  void theAnswersOfAFanOutShareKeysWheneverTheirWorkflowWasWritten() {
    apply(start(10));
    apply(HomeCommand.newBuilder().setAppend(asking(IntStream.range(0, 20), 10)));
    var bodies = new ArrayList<ByteString>();
    for (int call = 0; call < 20; call++) {
      bodies.add(ByteString.copyFromUtf8(("quote " + call).repeat(300).substring(0, 2_000)));
      var command = answer(call, Answer.Kind.VALUE, 0);
      command.getInputBuilder().getAnswersBuilder(0).setBody(bodies.getLast());
      apply(command);
      if (call % 3 == 0) {
        replica.restart();
      }
    }
    replica.restart();
    assertThat(replica.contents()).filteredOn(entry -> entry.startsWith("58")).hasSize(2);
    assertThat(replica.history(ID).getAnswersList()).extracting(Answer::getBody).isEqualTo(bodies);
  }

  @Test
  void theLimitOnAnswersHoldsAsTheyArrive() {
    apply(start(10));
    apply(HomeCommand.newBuilder().setAppend(asking(IntStream.range(0, 40), 10)));
    for (int call = 0; call < 40; call++) {
      var receipt = replica.home.apply(answer(call, Answer.Kind.VALUE, 1_000_000).build(), 1);
      assertThat(receipt.getReceipt()).isEqualTo(call < 8 ? Receipt.RECORDED : Receipt.TOO_LATE);
      replica.restart();
    }
    assertThat(replica.largest).isEqualTo(1_000_000);
    assertThat(replica.history(ID).getAnswers(8).getKind()).isEqualTo(Answer.Kind.OVER_LIMIT);
  }

  /** Followers take their leader's saves, so it must not matter when a replica saved or loaded. */
  @Test
  void theStoreDependsOnTheCommandsAloneAndIsEmptyAfterThePurge() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var calm = new MeasuredHome();
      var restless = new MeasuredHome();
      for (int step = 0; step < 120; step++) {
        var command = step == 0 ? start(size(random)) : any(random, calm.workflow(ID));
        var response = calm.home.apply(command.build(), step);
        assertThat(restless.home.apply(command.build(), step)).isEqualTo(response);
        switch (random.nextInt(3)) {
          case 0 -> restless.restart();
          case 1 -> restless.home.save();
          default -> {}
        }
      }
      assertThat(restless.history(ID)).as("seed %d", seed).isEqualTo(calm.history(ID));
      assertThat(restless.contents()).as("seed %d", seed).isEqualTo(calm.contents());

      calm.restart();
      calm.home.discard(ID);
      assertThat(calm.contents().stream().filter(entry -> !entry.matches("5[ab].*")))
          .as("a split leaves only the batches that retention will purge, seed %d", seed)
          .isEmpty();

      var purge = Purge.newBuilder().setJournalsBefore(9_000).setOutcomesBefore(9_000);
      restless.home.apply(HomeCommand.newBuilder().setCancel(ID).build(), 200);
      restless.restart();
      restless.home.apply(HomeCommand.newBuilder().setPurge(purge).build(), 9_000);
      assertThat(restless.contents()).as("only the purge's cursors are left").hasSize(1);
    }
  }

  private HomeCommand.Builder any(Random random, WorkflowState workflow) {
    int call = random.nextInt(50);
    return switch (random.nextInt(11)) {
      case 0 -> answer(call, Answer.Kind.ACCEPTED, 0);
      case 1, 2, 3 -> answer(call, Answer.Kind.VALUE, size(random));
      case 4 ->
          HomeCommand.newBuilder()
              .setReclaim(
                  Reclaim.newBuilder()
                      .setWorkflow(ID)
                      .setLost(OWNERS.get(call % 2))
                      .setNewOwner(OWNERS.get(1 - call % 2))
                      .setHandovers(workflow.handovers())
                      .setNonce(++nonce));
      case 8, 9 -> failAttempts(random, workflow);
      case 10 -> claimAll(workflow);
      case 5 -> HomeCommand.newBuilder().setExpire(ID);
      default ->
          random.nextInt(8) == 0 || workflow.isPaused()
              ? anyRepair(random, workflow)
              : HomeCommand.newBuilder().setAppend(anyAppend(random, workflow));
    };
  }

  private static HomeCommand.Builder anyRepair(Random random, WorkflowState workflow) {
    var command = HomeCommand.newBuilder();
    switch (random.nextInt(3)) {
      case 0 -> command.getPauseBuilder().setWorkflow(ID).getPausedBuilder().setReason("test");
      case 1 -> command.setResume(ID);
      default ->
          command
              .getMigrateBuilder()
              .setWorkflow(ID)
              .setRevision(workflow.revision())
              .setProgram(key(random.nextInt(3)))
              .getVerdictBuilder()
              .setUntil(Math.max(0, workflow.status().getEvents() - random.nextInt(2)));
    }
    return command;
  }

  /** Reports on the calls that one of the last few requests gave out. */
  private HomeCommand.Builder failAttempts(Random random, WorkflowState workflow) {
    long givenBy = nonce - random.nextInt(3);
    var input = Input.newBuilder().setWorkflow(ID);
    for (var intent : workflow.calls().givenBy(givenBy)) {
      var report = input.addAnswersBuilder().setCall(intent.getCall()).setKind(Answer.Kind.LOST);
      report
          .getAttemptBuilder()
          .setNonce(givenBy)
          .setError("reset")
          .setUnsent(random.nextBoolean());
    }
    return HomeCommand.newBuilder().setInput(input);
  }

  /** Claims the waiting calls. It does not know their generations, and so guesses them. */
  private HomeCommand.Builder claimAll(WorkflowState workflow) {
    var claim = Reclaim.newBuilder().setWorkflow(workflow.id()).setNewOwner(OWNERS.getLast());
    IntStream.range(0, 50)
        .forEach(call -> claim.addDueBuilder().setCall(key(call)).setGeneration(2));
    return HomeCommand.newBuilder().setReclaim(claim.setNonce(++nonce));
  }

  private Append.Builder anyAppend(Random random, WorkflowState workflow) {
    var append = Append.newBuilder().setWorkflow(ID).setWorker(OWNERS.getFirst()).setNonce(++nonce);
    workflow.calls().unseen().forEach(answer -> append.addSeen(Answers.seen(answer)));
    var progress = append.setRevision(workflow.revision()).getProgressBuilder();
    for (int call : random.ints(4, 0, 50).toArray()) {
      var kind = Intent.Kind.forNumber(call % 4);
      progress.addIntents(intent(call, call * 20).setKind(kind).setTimeoutMillis(40));
    }
    progress.addCancels(key(random.nextInt(50)));
    long from = Math.max(0, workflow.status().getEvents() - random.nextInt(3));
    progress.getSegmentBuilder().setFrom(from).setCount(3).setEvents(bytes(size(random)));
    if (random.nextInt(12) == 0) {
      append.setEnding(Ending.newBuilder().setCommitted(true).setResult(bytes(size(random))));
    }
    return append;
  }

  private static int size(Random random) {
    return random.nextInt(random.nextInt(8) == 0 ? 3_000 : 200);
  }

  private void apply(HomeCommand.Builder command) {
    replica.home.apply(command.build(), 1);
  }

  private static HomeCommand.Builder start(int inputBytes) {
    return HomeCommand.newBuilder()
        .setStart(
            Start.newBuilder().setWorkflow(ID).setProgram(key(0)).setInput(bytes(inputBytes)));
  }

  private Append.Builder asking(IntStream calls, int requestBytes) {
    var append = Append.newBuilder().setWorkflow(ID).setWorker(OWNERS.getFirst()).setNonce(++nonce);
    calls.forEach(call -> append.getProgressBuilder().addIntents(intent(call, requestBytes)));
    return append.setRevision(replica.workflow(ID).revision());
  }

  private static Intent.Builder intent(int call, int requestBytes) {
    return Intent.newBuilder().setCall(key(call)).setRequest(bytes(requestBytes));
  }

  private static HomeCommand.Builder answer(int call, Answer.Kind kind, int bodyBytes) {
    var answer = Answer.newBuilder().setCall(key(call)).setKind(kind).setBody(bytes(bodyBytes));
    return HomeCommand.newBuilder().setInput(Input.newBuilder().setWorkflow(ID).addAnswers(answer));
  }

  private static ByteString key(int call) {
    return ByteString.copyFromUtf8("call " + call);
  }

  private static ByteString bytes(int size) {
    return ByteString.copyFrom(new byte[size]);
  }
}
