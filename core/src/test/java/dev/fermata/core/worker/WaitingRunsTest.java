package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.worker.ActiveRuns.Waiting;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingRunsTest {
  @Test
  void namespacesGetRoomInTurn() {
    var runs = new ActiveRuns(new MemoryBudget(1 << 30));
    var shops = Namespace.named("shop").stored("po");
    var ended = Namespace.named("desk").stored("po");
    Stream.of("a", "b", "c", ended, shops)
        .forEach(id -> runs.enqueue(new Waiting(id, 1, false, 0)));
    runs.dequeue(ended);

    assertThat(Stream.generate(runs::admitNext).takeWhile(Objects::nonNull))
        .map(Waiting::workflow)
        .containsExactly("a", shops, "b", "c");
    assertThat(runs.admits("d")).isTrue();
  }
}
