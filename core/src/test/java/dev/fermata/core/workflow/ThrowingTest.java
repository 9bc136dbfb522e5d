package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.trial.TracedReplay;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing that a program throws gets past the interpreter, and none of it is taken for a bug. */
class ThrowingTest {
  private static final Program PROGRAM = ExecutionHarness.load(Throwers.class);

  static IntStream kinds() {
    return IntStream.range(0, Throwers.KINDS);
  }

  private static ExecutionHarness start(String type, int kind) {
    return new ExecutionHarness(PROGRAM, type, new Item(kind), new FakeSpace());
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void failsTheWorkflow(int kind) {
    for (var type : List.of("inTheRoot", "inABranch", "inAJoin", "inTheResult", "inTheInput")) {
      var harness = start(type, kind);
      assertThat(harness.result()).as(type).startsWith("failed: ");
      assertThat(TracedReplay.of(PROGRAM, harness.history(), 10).summary()).isNotNull();
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void refusesAnInput(int kind) {
    assertThat(PROGRAM.problemWith("inTheInput", Encoder.encode(new Item(kind))))
        .hasValueSatisfying(problem -> assertThat(problem).startsWith("input is refused: "));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void passesOverATuple(int kind) {
    var space = new FakeSpace().with("picky", kind, 1).with("picky", -1, 1);

    assertThat(new ExecutionHarness(PROGRAM, "inATuple", space).result()).isEqualTo("-1");
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void costsOnlyTheCheckpointThatIsSaved(int kind) {
    var harness = start("inASave", kind);

    assertThat(harness.result()).isEqualTo("1");
    assertThat(harness.warnings.getFirst()).startsWith("Cannot save: ");
  }

  @Test
  void costsOnlyTheCheckpointThatIsRestored() {
    var harness = new ExecutionHarness(PROGRAM, "inARestore", new FakeSpace().with("a", 5, 1));
    harness.settle();
    assertThat(harness.checkpoints).isNotEmpty();
    assertThatThrownBy(() -> Execution.resume(PROGRAM, harness.history()))
        .isInstanceOf(Execution.DamagedCheckpoint.class);

    assertThat(harness.execution.rewind(harness.length() - 1, null))
        .as("it must be loaded")
        .isNull();
    harness.execution.reloadCheckpoint();
    assertThat(harness.result()).isEqualTo("6");
  }

  @Test
  void refusesTheProgram() {
    assertThatThrownBy(() -> Program.load(Program.pack(List.of(ThrowingInitializer.class))))
        .isInstanceOf(Program.Refused.class)
        .hasMessageContaining("unreachable");
  }

  @Test
  void aBrokenInvariantGetsThroughEvenFromBeneathTheProgram() {
    // The replay of a renamed draw is the one place where the journal is written beneath it.
    var history = new ExecutionHarness(PROGRAM, "draws", new FakeSpace()).history().toBuilder();
    var usual = Keys.derive(history.getStart().getSecret(), 0, "random", ByteString.EMPTY);
    var events = Events.newBuilder();
    events.addEventsBuilder().setVerb(Event.Verb.RENAME).setDigest(usual.hashCode()).setName(usual);
    history.setUntil(1).addSegmentsBuilder().setCount(1).setEvents(events.build().toByteString());
    var harness = new ExecutionHarness(PROGRAM, history.build(), new FakeSpace());
    harness.execution.journal().beforeEach((_, _) -> Invariants.invariant(false, "broken"));

    assertThatThrownBy(harness::finish).isInstanceOf(Invariants.Broken.class);
  }
}
