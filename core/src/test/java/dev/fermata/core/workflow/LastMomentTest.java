package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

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
}
