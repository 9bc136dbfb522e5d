package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.core.schema.Position;
import org.junit.jupiter.api.Test;

/**
 * A sandbox drains its progress before the worker checks it. That check dates the outputs of the
 * drain and no earlier ones, since a reply to those would then pass for an old tuple.
 */
class DatedOutputsTest {
  static final class Asker {
    record Nothing() {}

    record Item(int n) {}

    @Workflow
    static void asksTwice(Flow flow, Nothing input) {
      var ask = Operation.of("mail", "ask", Item.class).question();
      var price = flow.read(Channels.named("prices", Item.class).at(""));
      flow.call(ask, price);
      flow.call(ask, new Item(0));
    }

    private Asker() {}
  }

  private static final Program PROGRAM = ExecutionHarness.load(Asker.class);
  private static final Position EARLY = Position.newBuilder().setTerm(9).setCounter(100).build();
  private static final Position LATE = Position.newBuilder().setTerm(9).setCounter(200).build();

  @Test
  void aLaterCheckLeavesTheDateOfARunThatIsRestoredAtEachDrain() {
    var harness = askedAndCheckedEarly(PROGRAM.resumingAtEveryWait());
    harness.answer(harness.sent.getLast());
    harness.execution.run(0);
    assertThat(harness.execution.drain().hasCheckpoint()).isTrue();

    harness.execution.checkedAfterTheDrain(LATE);

    assertThat(dateOfTheQuestion(harness.execution)).isEqualTo(EARLY);
  }

  @Test
  void soDoesACheckOfARunThatHasGoneOnWithoutADrain() {
    var harness = askedAndCheckedEarly(PROGRAM);
    harness.answer(harness.sent.getLast());
    harness.execution.run(0);

    harness.execution.checkedAfterTheDrain(LATE);

    assertThat(dateOfTheQuestion(harness.execution)).isEqualTo(EARLY);
  }

  @Test
  void soDoesACheckOfARunThatHasJustBeenLoaded() {
    var harness = askedAndCheckedEarly(PROGRAM);
    harness.settle();
    var loaded = Execution.resume(PROGRAM, harness.history());
    loaded.run(0);

    loaded.checkedAfterTheDrain(LATE);

    assertThat(dateOfTheQuestion(loaded)).isEqualTo(EARLY);
  }

  private static ExecutionHarness askedAndCheckedEarly(Program program) {
    var harness = new ExecutionHarness(program, "asksTwice", new FakeSpace().with("prices", 9, 1));
    harness.settle();
    harness.execution.checkedAfterTheDrain(EARLY);
    assertThat(dateOfTheQuestion(harness.execution)).isEqualTo(EARLY);
    return harness;
  }

  private static Position dateOfTheQuestion(Execution execution) {
    return execution.unsent().getConversation().getSayings(0).getAfter();
  }
}
