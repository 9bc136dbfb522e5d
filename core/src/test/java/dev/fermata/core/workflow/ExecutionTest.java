package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExecutionTest {
  private static final Program PROGRAM = ExecutionHarness.load(LongPrograms.class);

  private final FakeSpace space = new FakeSpace();

  @ParameterizedTest
  @CsvSource({"privately, 40000", "privately, 400000", "onTheSpace, 40000", "onTheSpace, 400000"})
  void aLongHistoryResumesFromOneSmallCheckpoint(String type, int matches) {
    var stage =
        new ExecutionHarness(PROGRAM, type, new Item(matches + 999), space.with("a", 1, 1_000_000));
    stage.settle();
    var history = stage.history();
    var resumed = new ExecutionHarness(PROGRAM, history, space);
    resumed.answer(stage.sent.getFirst());

    assertThat(history.getUntil()).isEqualTo(matches + 999);
    assertThat(history.getCheckpoint().getState().size()).isLessThan(2_000);
    assertThat(resumed.execution.replayed()).isLessThanOrEqualTo(1_000);
    assertThat(resumed.result()).isEqualTo(stage.result());
    assertThat(resumed.sent).isEmpty();
    assertThat(space.finds).isLessThanOrEqualTo(1);
  }

  @Test
  void manyDifferentTuplesAreFetchedInFewPages() {
    IntStream.range(0, 50_000).forEach(n -> space.with("a", n, 1));
    var stage = new ExecutionHarness(PROGRAM, "onTheSpace", new Item(40_000), space);

    assertThat(stage.result()).isEqualTo("" + 39_999L * 40_000 / 2);
    assertThat(space.finds).isLessThan(60);
    assertThat(stage.warnings).isEmpty();
    assertThat(new ExecutionHarness(PROGRAM, stage.history(25_500, 25_500), space).result())
        .isEqualTo(stage.result());
  }

  @Test
  void heavyStepsMakeForShortSlicesAndFrequentCheckpoints() {
    var stage = new ExecutionHarness(PROGRAM, "laboriously", new Item(50), space);

    assertThat(stage.finish().getCommitted()).isTrue();
    assertThat(stage.checkpoints).hasSizeGreaterThan(10);
  }

  @Test
  void forksNestDeeperThanAnyStack() {
    var stage = new ExecutionHarness(PROGRAM, "deeply", new Item(9_000), space);

    assertThat(stage.result()).isEqualTo("9000");
    assertThat(new ExecutionHarness(PROGRAM, stage.history(1_000, 1_500), space).result())
        .isEqualTo("9000");
  }

  @Test
  void aRewindKeepsAnswersTheirOrderAndChanceButNeverAppliesAnAnswerToOtherTerms() {
    var stage =
        new ExecutionHarness(PROGRAM, "asksOnWhatItSaw", new Item(0), space.with("a", 1, 1));
    stage.settle();
    stage.answer(stage.sent.getFirst());
    stage.settle();
    List.copyOf(stage.open.values()).reversed().forEach(stage::answer);
    var first = stage.result();

    space.with("a", 1, 0).with("a", 2, 1);
    stage.wallMillis += 5_000;
    assertThat(stage.rewindIfStale()).isTrue();

    assertThat(first).startsWith("[100,[103,102,101],").endsWith(",1]");
    assertThat(stage.result()).isEqualTo(first.replace(",1]", ",2]").replace(":01Z", ":06Z"));
    assertThat(stage.sent).hasSize(8).extracting(Intent::getCall).doesNotHaveDuplicates();
    assertThat(new ExecutionHarness(PROGRAM, stage.history(), space).result())
        .isEqualTo(stage.result());
  }

  @Test
  void noCallLeavesOnAnUncheckedView() {
    var stage = new ExecutionHarness(PROGRAM, "onTheSpace", new Item(1), space.with("a", 1, 1));
    var reading = (Pause.Reading) stage.execution.run(0);
    assertThat(stage.execution.run(0)).isEqualTo(reading);
    stage.execution.found(space.find(reading.find()));

    assertThat(stage.execution.run(0)).isEqualTo(new Pause.Waiting(List.of()));
    assertThat(stage.execution.needsCheck()).isTrue();
    assertThat(stage.execution.mustAppend()).isTrue();

    space.with("a", 1, 0);
    stage.rewindIfStale();
    stage.settle();
    assertThat(stage.sent).isEmpty();
  }

  @Test
  void aBlockedTakeIsNoObservationAndItsTimerIsStartedAgainAfterARewind() {
    var stage = new ExecutionHarness(PROGRAM, "waitsAWhile", new Item(0), space);
    var blockedOn = ((Pause.Waiting) stage.settle()).blockedOn();
    assertThat(blockedOn).hasSize(1).allMatch(space::holds);
    assertThat(stage.execution.claims()).isEmpty();
    assertThat(stage.length()).isZero();

    space.with("a", 1, 1);
    assertThat(blockedOn).noneMatch(space::holds);
    stage.execution.readAgain();
    assertThat(stage.result()).isEqualTo("{\"n\":1}");

    space.with("a", 1, 0);
    stage.cancelOpenCalls();
    stage.rewindIfStale();
    assertThat(stage.result()).isEqualTo("null");
    var timer = stage.sent.getFirst();
    assertThat(stage.sent).containsExactly(timer, timer.toBuilder().setReopen(true).build());
    assertThat(stage.execution.claims())
        .singleElement()
        .matches(claim -> claim.hasMax() && claim.getMax() == 0);
  }

  @Test
  void aTimedTakeThatNeedNotWaitStartsNoTimer() {
    var stage = new ExecutionHarness(PROGRAM, "waitsAWhile", new Item(0), space.with("a", 1, 1));
    stage.finish();
    assertThat(stage.sent).isEmpty();
  }

  @Test
  void aBranchThatPollsDoesNotKeepAnAnswerFromItsSibling() {
    var stage = new ExecutionHarness(PROGRAM, "pollsForASibling", new Item(0), space);
    stage.afterDrain = progress -> progress.getIntentsList().forEach(stage::answer);
    assertThat(stage.result()).isEqualTo("1000");
  }

  @Test
  void whatFollowsTheCommitSharesTheFateOfItsBranch() {
    var ending =
        new ExecutionHarness(PROGRAM.resumingAtEveryWait(), "commitActions", new Item(0), space)
            .finish();

    assertThat(ending.getCommitActions().getCallsList())
        .singleElement()
        .matches(call -> call.getRequest().toStringUtf8().equals("{\"n\":2}"))
        .matches(call -> call.getKind() == Intent.Kind.KEYED);
    assertThat(ending.getResult().toStringUtf8())
        .contains(ending.getCommitActions().getWorkflows(0).getWorkflow());
  }
}
