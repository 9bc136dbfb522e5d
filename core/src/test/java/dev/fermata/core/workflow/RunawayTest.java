package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunawayTest {
  private static final Program PROGRAM = ExecutionHarness.load(Runaways.class);

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          endlessLoop             | halted    | endless loop
          endlessWaits            | halted    | 2000000 waits
          endlessWork             | halted    | units of computing
          endlessPuts             | halted    | bytes of tuples and read conditions
          endlessReading          | halted    | matched tuples in its journal
          endlessClock            | halted    | readings of the clock
          recursion               | halted    | nest too deeply
          forkFlood               | halted    | 10000 branches
          oversizedTuple          | failed    | A tuple may have 1048576 bytes at most
          tupleThatContainsItself | failed    | Does it contain itself?
          tupleThatRepeatsItself  | failed    | too large for JSON
          tooManyCopies           | failed    | 2^53
          misspeltField           | failed    | Item has no field "m". It has [n].
          failureThatNobodyJoins  | failed    | service/fail was answered with status 503
          joinOfACancelledBranch  | failed    | joins a branch that was cancelled
          deadlock                | deadlock  | branch 1 waits at
          entangled               | entangled | Branch 1 was cancelled, but branch 0
          """)
  void endsWithNothingCommittedAndSaysWhere(String type, String reason, String detail) {
    var ending = new ExecutionHarness(PROGRAM, type, new FakeSpace().with("a", 1, 1)).finish();

    assertThat(ending.getCommitted()).isFalse();
    assertThat(ending.getReason()).as(ending.getDetail()).isEqualTo(reason);
    assertThat(ending.getDetail()).contains(detail).containsPattern("Runaways.java:\\d+");
  }

  @Test
  void aResultMustBeJson() {
    assertThat(new ExecutionHarness(PROGRAM, "resultThatIsNotJson", new FakeSpace()).result())
        .startsWith("failed")
        .contains("StringBuilder cannot travel as JSON");
  }

  @Test
  void aRefusedCheckpointIsOnlyAWarning() {
    var stage = new ExecutionHarness(PROGRAM.resumingAtEveryWait(), "unsavable", new FakeSpace());

    assertThat(stage.result()).isEqualTo("2");
    assertThat(stage.checkpoints).isEmpty();
    assertThat(stage.warnings.getFirst()).containsPattern("Runaways.java:\\d+");
  }

  @Test
  void aJarIsRefusedWithEveryProblem() {
    assertThatThrownBy(() -> Program.load(ByteString.copyFromUtf8("no JAR")))
        .isInstanceOf(Program.Refused.class);
    assertThatThrownBy(() -> Program.load(Program.pack(List.of(SharedTypes.class))))
        .hasMessageContaining("no workflow");
    assertThatThrownBy(() -> Program.load(Program.pack(List.of(Misdeclared.class))))
        .hasMessageContainingAll(
            "notStatic: a workflow must be static", "transaction: another workflow has this name");
  }
}
