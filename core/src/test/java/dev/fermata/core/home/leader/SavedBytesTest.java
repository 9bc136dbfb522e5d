package dev.fermata.core.home.leader;

import static dev.fermata.core.schema.Intent.Kind.KEYED;
import static dev.fermata.core.schema.Intent.Kind.MEMO;
import static dev.fermata.core.schema.Intent.Kind.ONCE;
import static dev.fermata.core.schema.Intent.Kind.TIMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.leader.WritingAheadTest.CountingStore;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.CallQueue;
import dev.fermata.core.home.state.CallReports;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Followers take their leader's saves, so a home's responses and saved bytes must depend on its
 * commands alone. One home here keeps all in memory, and the other is reloaded after each command.
 */
class SavedBytesTest {
  private static final int SEEDS = 600;
  private static final int COMMANDS = 120;

  /** More than fit in one page. */
  private static final int CALLS = 24;

  @Test
  void reloadingAWorkflowChangesNothing() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Trial(seed).run();
    }
  }

  private static final class Trial {
    static final String ID = "w";

    final CountingStore keptStore = new CountingStore();
    final CountingStore reloadedStore = new CountingStore();
    final Home kept = new Home(keptStore);
    final int seed;
    final SplittableRandom random;
    final int calls;
    long time = 1;
    long nonce = 1;

    Trial(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      calls = pick(3, 8, 17, 17, CALLS); // With 17, a second page often stays unchanged.
    }

    void run() {
      var start =
          Start.newBuilder()
              .setWorkflow(ID)
              .setProgram(key(0))
              .setInput(ByteString.copyFromUtf8("{}"));
      start.setEncoding(Encoder.VERSION).getRunBuilder().setSeries(pick("", "series"));
      apply(HomeCommand.newBuilder().setStart(start).setDeferIndexing(true).build());
      for (int i = 1; i <= COMMANDS; i++) {
        time += random.nextInt(100);
        apply(command().build());
        if (i % 20 == 0) {
          kept.save();
          assertThat(contents(keptStore)).as("seed %d", seed).isEqualTo(contents(reloadedStore));
        }
      }
    }

    void apply(HomeCommand command) {
      var reloaded = new Home(reloadedStore);
      assertThat(reloaded.apply(command, time))
          .as("seed %d", seed)
          .isEqualTo(kept.apply(command, time));
      reloaded.save();
      var open = CallReports.of(workflow().calls(), CALLS);
      assertThat(kept.workflows.callQueue().count("shop", CallQueue.Section.ACCEPTED))
          .as("seed %d", seed)
          .isBetween(0L, open.stream().filter(it -> it.getStage() == Stage.ACCEPTED).count());
    }

    HomeCommand.Builder command() {
      var command = HomeCommand.newBuilder();
      return switch (random.nextInt(13)) {
        case 0, 1, 2 -> command.setAppend(append());
        case 3, 4, 5, 6 -> command.setInput(input());
        case 7, 8 -> command.setReclaim(reclaim());
        case 9 -> command.setExpire(ID);
        case 10 -> command.setResume(ID).setWaive(random.nextBoolean());
        case 11 -> command.setMigrate(migration());
        default ->
            command.setResolveCalls(ResolveCalls.newBuilder().setWorkflow(ID).setDiscard(oneIn(3)));
      };
    }

    Append.Builder append() {
      var append = Append.newBuilder().setWorkflow(ID).setRevision(workflow().revision());
      append.setNonce(++nonce).setWorker(owner()).setWallMillis(time).setSeenInOrder(true);
      var unseen = new ArrayList<>(workflow().calls().unseen());
      Collections.shuffle(unseen, random);
      unseen.stream().filter(_ -> !oneIn(4)).map(Answers::seen).forEach(append::addSeen);
      var progress = append.setParked(random.nextBoolean()).getProgressBuilder();
      boolean first = workflow().isNew();
      for (int i = 0, count = first ? Math.min(calls, 17) : random.nextInt(6); i < count; i++) {
        var intent = intent(first ? i : random.nextInt(calls));
        progress.addIntents(intent);
        progress
            .addFactsBuilder()
            .setCall(intent.getCall())
            .setQuestion(intent.getQuestion())
            .setIdentity(nonce)
            .setAfter(pick(ByteString.EMPTY, anyKey()));
      }
      progress.addCancels(anyKey()).addEvictions(anyKey());
      if (oneIn(10)) {
        progress.addOwed(anyKey());
        append.getPausedBuilder().setReason("conflict");
      } else if (oneIn(20)) {
        var later = intent(CALLS).setKind(Intent.Kind.KEYED);
        append
            .getEndingBuilder()
            .setCommitted(random.nextBoolean())
            .getCommitActionsBuilder()
            .addCalls(later);
      }
      return append;
    }

    Intent.Builder intent(int call) {
      var kind = List.of(KEYED, ONCE, KEYED, TIMER, MEMO).get(call % 5);
      return Intent.newBuilder()
          .setCall(key(call))
          .setKind(kind)
          .setQuestion(call % 3 == 2)
          .setService("shop")
          .setOperation("sell")
          .setRequest(bytes(call % 4 == 0 ? 600 : 10))
          .setOnCancel(call % 2 == 0 ? "undo" : "")
          .setTimeoutMillis(pick(0, 300, 3_000))
          .setKeepsTimeout(true)
          .setKeyLifetimeMillis(500)
          .setReopen(random.nextBoolean());
    }

    Input.Builder input() {
      var kind =
          pick(Answer.Kind.VALUE, Answer.Kind.ACCEPTED, Answer.Kind.FAILED, Answer.Kind.LOST);
      var answer = Answer.newBuilder().setCall(pick(anyKey(), anyKey(), key(CALLS))).setKind(kind);
      if (kind == Answer.Kind.VALUE || kind == Answer.Kind.FAILED) {
        answer
            .setBody(bytes(pick(10, 600)))
            .setStatus(kind == Answer.Kind.VALUE ? 0 : pick(409, 503));
      }
      if (kind == Answer.Kind.LOST || (kind == Answer.Kind.FAILED && !oneIn(4))) {
        var attempt = answer.getAttemptBuilder().setNonce(nonce - random.nextInt(2));
        attempt.setUnsent(oneIn(2)).setRetryAfterMillis(pick(0, 200)).setTokenRejected(oneIn(5));
      }
      return Input.newBuilder()
          .setWorkflow(ID)
          .addAnswers(answer)
          .setPosted(oneIn(2))
          .setKeepsReceipt(oneIn(2));
    }

    Reclaim.Builder reclaim() {
      var reclaim = Reclaim.newBuilder().setWorkflow(ID).setNewOwner(owner()).setNonce(++nonce);
      for (var section : CallQueue.Section.values()) {
        if (oneIn(2)) {
          kept.workflows
              .callQueue()
              .scan(section, "shop", 0, item -> reclaim.addDue(item.call()).getDueCount() < 4);
        }
      }
      return reclaim
          .setLost(owner())
          .setHandovers(workflow().handovers())
          .setWallMillis(time)
          .setMaxBytes(pick(0, 100));
    }

    Migrate.Builder migration() {
      var migrate = Migrate.newBuilder().setWorkflow(ID).setProgram(anyKey());
      var verdict = migrate.setRevision(workflow().revision()).getVerdictBuilder();
      verdict.setIdle(oneIn(2)).addDroppedCalls(anyKey());
      verdict
          .addNewTermsBuilder()
          .setCall(anyKey())
          .setKind(pick(KEYED, ONCE))
          .setTimeoutMillis(300);
      return migrate;
    }

    WorkflowState workflow() {
      return Objects.requireNonNull(kept.workflows.find(ID));
    }

    Owner owner() {
      return Owner.newBuilder().setNode(pick("n1", "n2")).build();
    }

    ByteString anyKey() {
      return key(random.nextInt(calls));
    }

    boolean oneIn(int cases) {
      return random.nextInt(cases) == 0;
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }

  private static ByteString key(int call) {
    return ByteString.copyFromUtf8("call %11d".formatted(call));
  }

  private static ByteString bytes(int size) {
    return ByteString.copyFromUtf8("x".repeat(size));
  }

  /** Records are parsed, so that a failure shows which field differs. */
  private static Map<String, Object> contents(CountingStore store) {
    var contents = new TreeMap<String, Object>();
    var hex = HexFormat.of();
    store.entries.forEach(
        (key, value) ->
            contents.put(
                hex.formatHex(key),
                WorkflowTable.isRecord(key)
                    ? Stored.parse(WorkflowRecord.parser(), value)
                    : hex.formatHex(value)));
    return contents;
  }
}
