package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.SharedTypes.Item;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that came before an upgrade, when no conversation was stored and no tuple was dated. */
class OldRepliesTest {
  private static final Program PROGRAM = ExecutionHarness.load(Signatures.class);

  private final FakeSpace space = new FakeSpace().with("a", 900, 1);
  private ExecutionHarness run;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRewoundRunNeitherCommitsNorPaysOnItsLastReply(int payment) {
    startAndAsk("waitsForAYes", payment);
    space.with("b", 1, 1).putAt = space.putAt.toBuilder().setCounter(5).build();
    run.execution.readAgain();
    run.settle();

    upgradeAndWake(true);
    var ending = run.finish();

    assertThat(ending.getPause()).isTrue();
    assertThat(ending.getDetail()).contains("an earlier release has rewound it");
    assertThat(run.sent).isEmpty();
  }

  @Test
  void oneThatWasRewoundBeforeAnyReplyGoesOn() {
    startAndAsk("looksForAYes", 0);
    space.with("b", 1, 1);

    upgradeAndWake(true);

    assertThat(run.result()).isEqualTo("900");
  }

  @Test
  void aYesThatHasNoPositionBuysAtNoOtherPrice() {
    startAndAsk("looksForAYes", 0);
    space.with("b", 1, 1);
    upgradeAndWake(false);
    run.settle();
    space.with("a", 900, 0).with("a", 90_000, 1);

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.ruling.hasPause()).as("%s", run.ruling).isTrue();
  }

  private void startAndAsk(String type, int payment) {
    run = new ExecutionHarness(PROGRAM, type, new Item(payment), space);
    run.settle();
    run.answer(run.sent.getLast());
    run.settle();
  }

  private void upgradeAndWake(boolean wasRewound) {
    var timer = run.sent.getLast();
    var history = run.history().toBuilder().clearConversation().setHasRewinds(wasRewound);
    history.getStartBuilder().setKeepsTranscript(true);
    run = new ExecutionHarness(PROGRAM, history.build(), space);
    run.answer(timer);
  }
}
