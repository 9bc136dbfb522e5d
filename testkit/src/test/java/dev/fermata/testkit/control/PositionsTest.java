package dev.fermata.testkit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.control.Control;
import dev.fermata.core.control.Positions;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.memory.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PositionsTest {
  private final Stage stage = new Stage();
  private final Positions positions = new Positions(stage.router, stage.loop);
  private final List<String> got = new ArrayList<>();

  @Test
  void aLatecomerNeitherJoinsARequestThatHasLeftNorWaitsForIt() {
    ask("a");
    ask("b");
    stage.settle();
    ask("late");
    stage.settle();
    assertThat(stage.asked).extracting(a -> a.request().getPositions()).containsExactly(2, 1);

    answer(0, 10);
    assertThat(got).containsExactly("a 10", "b 11");
    answer(1, 12);
    assertThat(got).endsWith("late 12");
  }

  @Test
  void thoseAtLeisureWaitForTheRequestThatIsOutOrForSomebodyInAHurry() {
    askAtLeisure("first");
    askAtLeisure("b");
    askAtLeisure("c");
    assertThat(stage.asked).hasSize(1);

    answer(0, 10);
    assertThat(got).containsExactly("first 10");
    askAtLeisure("d");
    ask("hurried");
    stage.settle();
    assertThat(stage.asked).extracting(a -> a.request().getPositions()).containsExactly(1, 2, 2);
  }

  @Test
  void whileTheLeaderIsSilentAskersGatherIntoOneRequest() {
    for (int i = 0; i < 100; i++) {
      ask("asker");
      stage.settle();
    }
    int inFlight = stage.asked.size();
    assertThat(inFlight).isLessThan(20);

    answer(0, 1);
    assertThat(stage.asked.getLast().request().getPositions()).isEqualTo(100 - inFlight);
  }

  @Test
  void theLeaderAnswersOnlyAfterAConfirmationThatBeganAfterTheRequest() {
    var log = new ScriptedLog<ControlCommand, View>();
    new Control(log, new MemoryStore(), stage.router, stage.loop, 20_000).lead(7);
    ask("a");
    stage.settle();
    ask("b");
    stage.settle();
    assertThat(got).isEmpty();

    log.confirmations.getFirst().run();
    stage.settle();
    assertThat(got).containsExactly("a 1");
  }

  private void ask(String name) {
    positions.next(position -> got.add(name + " " + position.getCounter()));
  }

  private void askAtLeisure(String name) {
    positions.nextAtLeisure(position -> got.add(name + " " + position.getCounter()));
    stage.settle();
  }

  private void answer(int request, long first) {
    var position = Position.newBuilder().setTerm(1).setCounter(first);
    stage.answer(request, ControlResponse.newBuilder().setFirst(position));
  }
}
