package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.workflow.SharedTypes.Item;
import org.junit.jupiter.api.Test;

class LastMomentTest {
  @Test
  void aReplyThatTheReadAfterTheTimerHasFoundStaysWithItsWait() {
    var space = new FakeSpace().with("a", 1, 1);
    var program = ExecutionHarness.load(TwoTimedTakes.class);
    var stage = new ExecutionHarness(program, "asksTwice", new Item(0), space);
    stage.settle();
    stage.answer(stage.sent.getFirst());
    stage.settle();
    space.with("b", 7, 1); // The timer fires before any watch does.
    assertThat(stage.result()).isEqualTo("\"true false\"");

    space.with("a", 1, 0).with("a", 2, 1);

    assertThat(stage.rewindIfStale()).isTrue();
    assertThat(stage.result()).isEqualTo("\"true false\"");
  }

  @Test
  void aSliceThatEndsJustBeforeAReadingOfTheClockMakesNoHarmlessChangeARetry() {
    var space = new FakeSpace().with("a", 1, 1);
    var program = ExecutionHarness.load(FirmDeadline.class);
    var stage = new ExecutionHarness(program, "asks", new Item(0), space);
    stage.settle();
    stage.answer(stage.open.values().iterator().next());
    var run = stage.execution;
    run.run(stage.wallMillis, () -> run.journal().position() > stage.length());

    space.with("a", 1, 0).with("a", 2, 1);

    assertThat(stage.rewindIfStale()).isTrue();
    assertThat(stage.ruling.getKindCase()).isEqualTo(Ruling.KindCase.GO_ON);
  }

  @Test
  void aRetryThatHasCaughtUpButNotAppendedStillLeavesALateReplyInDoubt() {
    var space = new FakeSpace().with("a", 1, 1);
    var program = ExecutionHarness.load(TwoTimedTakes.class);
    var stage = new ExecutionHarness(program, "listensFirst", new Item(0), space);
    stage.settle();
    stage.answer(stage.sent.getLast());
    stage.settle();
    stage.answer(stage.sent.getLast());
    stage.settle();
    space.with("a", 1, 0).with("a", 2, 1);
    stage.rewindIfStale();
    stage.settle();
    stage.answer(stage.sent.getLast());
    while (stage.execution.run(stage.wallMillis) instanceof Pause.Reading reading) {
      stage.execution.found(space.find(reading.find()));
    }
    assertThat(stage.execution.isSealed()).isTrue();

    space.with("a", 2, 0).with("a", 3, 1);
    stage.rewindIfStale();
    stage.settle();
    space.with("b", 7, 1).putAt = Position.newBuilder().setCounter(1).build();
    stage.execution.readAgain();

    assertThat(stage.result()).startsWith("conflict").contains("a tuple on b");
  }
}
