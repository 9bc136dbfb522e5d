package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Positions do not wait for any one member of the control group. All times are virtual. */
class CounterTest {
  private static final long MAX_WAIT_MILLIS = 20;

  private Position latest = Position.getDefaultInstance();

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void eachMemberInTurnIsCutOffReturnsAndRestarts(int nodes) {
    var fleet = Fleet.founded(1, nodes, 4, 3);
    for (var member : fleet.view().getGroups(Groups.CONTROL).getReplicasList()) {
      var others = fleet.machines.keySet().stream().filter(id -> !id.equals(member)).toList();
      take(fleet, others, 500);
      fleet.cutOff.add(member);
      take(fleet, others, 3_000);
      fleet.cutOff.clear();
      take(fleet, others, 3_000);
      fleet.kill(member);
      take(fleet, others, 1_000);
      fleet.start(member);
      take(fleet, others, 3_000);
    }
  }

  private void take(Fleet fleet, List<String> askers, long millis) {
    long end = fleet.scheduler.millis() + millis;
    for (int i = 0; fleet.scheduler.millis() < end; i++) {
      long askedAt = fleet.scheduler.millis();
      Position position =
          fleet.await(fleet.node(askers.get(i % askers.size())).lane(1).positions()::next);
      assertThat(fleet.scheduler.millis() - askedAt).isLessThanOrEqualTo(MAX_WAIT_MILLIS);
      assertThat(SerialOrder.isBefore(latest, position)).isTrue();
      latest = position;
    }
  }
}
