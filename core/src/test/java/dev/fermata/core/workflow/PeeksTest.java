package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.fermata.core.schema.Position;
import dev.fermata.core.workflow.trial.TracedReplay;
import org.junit.jupiter.api.Test;

class PeeksTest {

  private static final Program PROGRAM = ExecutionHarness.load(Looker.class);

  private final FakeSpace space = new FakeSpace().with("items", 7, 1);
  private final ExecutionHarness harness = new ExecutionHarness(PROGRAM, "looks", space);

  @Test
  void aPeekSeesACommitThatAnOrdinaryReadWouldMissAndClaimsNothing() {
    space.lags = true;

    assertThat(harness.result()).isEqualTo("7");
    assertThat(harness.execution.claims()).isEmpty();
  }

  /** A worker may guess a match. A peek behind a wrong guess would be made too early, for good. */
  @Test
  void theMatchesBeforeAPeekAreCheckedBeforeItReads() {
    var execution = new ExecutionHarness(PROGRAM, "looksAtTheSignal", space).execution;
    var guess = new FakeSpace().with("signals", 1, 1);
    execution.found(guess.find(((Pause.Reading) execution.run(0)).find()));

    assertThat(execution.run(0)).isInstanceOf(Pause.Yielded.class);
    assertThat(execution.needsCheck()).isTrue();
    execution.checked(Position.getDefaultInstance());
    assertThat(execution.drain().getIntentsList()).isEmpty();
    assertThat(((Pause.Reading) execution.run(0)).find().getPeek()).isTrue();
  }

  /**
   * A page of the present may show a commit and lack an earlier one, so its order proves nothing.
   */
  @Test
  void anOrderedPeekReadsASnapshot() {
    var execution = new ExecutionHarness(PROGRAM, "looksForTheFirst", space).execution;

    assertThat(((Pause.Reading) execution.run(0)).find().hasSnapshot()).isTrue();
  }

  @Test
  void anInspectionShowsWhatEachPeekSaw() {
    harness.finish();

    assertThat(TracedReplay.of(PROGRAM, harness.history(), 10).summary().journal())
        .extracting(it -> it.need().verb() + " " + it.need().subject(), it -> it.outcome())
        .containsExactly(
            tuple("peek {n = 8} on items/", "no match"),
            tuple("peek any tuple on items/", "{\"n\":7}"));
  }
}
