package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.trial.MigrationCheck;
import org.junit.jupiter.api.Test;

class PatchesInASliceTest {
  @Test
  void aPatchThatTheOldProgramHasStaysTrueAlthoughNoAppendHasNamedIt() {
    var program = ExecutionHarness.load(PatchedFork.class);
    var run = new ExecutionHarness(program, "forks", new Item(0), new FakeSpace());
    run.settle();
    run.answer(run.sent.getFirst());
    run.reloadAfterOneEvent();

    var question = MigrationQuestion.newBuilder().setHistory(run.history());
    var old = MigrationCheck.of(program, question.clone().setBaselineOnly(true).build());
    var verdict = MigrationCheck.of(program, question.setBaseline(old.getBaseline()).build());
    var migrated = run.history().toBuilder().addAllUnsentMemos(verdict.getMemosList()).build();

    assertThat(verdict.getDifference()).isEmpty();
    assertThat(new ExecutionHarness(program, migrated, new FakeSpace()).result()).isEqualTo("true");
  }
}
