package dev.fermata.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.admission.MemoryBudget.Use;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestMemoryTest {
  @ParameterizedTest
  @CsvSource({"400, 1", "1600, 4", "3072, 2", "3200, 8", "65536, 4"})
  void theLimitsOfAllLanesFitTheirCeilings(long heapMebibytes, int lanes) {
    var budget = new MemoryBudget(heapMebibytes << 20);
    var lane = new RequestMemory(budget, lanes);

    for (var use : List.of(Use.UNFINISHED_BODIES, Use.UNFINISHED_BODIES_OF_STRANGERS)) {
      assertThat(lanes * lane.bodyBytes(use)).isLessThanOrEqualTo(budget.ceiling(use));
    }
    assertThat(lanes * lane.heldBytes() / 2 * 3)
        .isLessThanOrEqualTo(budget.ceiling(Use.UNREAD_RESPONSES));
    assertThat((long) lanes * lane.connectionsOfStrangers() * RequestMemory.CONNECTION_BYTES)
        .isLessThanOrEqualTo(budget.ceiling(Use.CONNECTIONS_OF_STRANGERS));
  }
}
