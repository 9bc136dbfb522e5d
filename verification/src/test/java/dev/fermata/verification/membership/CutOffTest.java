package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutOffTest {
  private static final List<Query> STOCK =
      List.of(Query.newBuilder().setPattern(Patterns.any(Limits.channel("stock", "i7"))).build());

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void aNodeThatIsCutOffSendsItsReadersElsewhereSoon(String node) {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.cutOff.add(node);

    assertThat(millisToGiveUp(fleet, node)).as("the first read").isLessThan(3_000);
    assertThat(millisToGiveUp(fleet, node)).as("the next").isLessThan(1_500);
    assertThat(read(fleet, fleet.witness())).isInstanceOf(Outcome.Done.class);

    fleet.cutOff.clear();
    assertThat(read(fleet, node)).isInstanceOf(Outcome.Done.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2"})
  void aNodeThatHearsAMajorityWaitsOutASlowElection(String node) {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.kill("n3");
    fleet.dropped = (_, packet) -> packet.hasReplication();
    fleet.scheduler.runFor(3_000);

    var answers = new ArrayList<Outcome<Snapshots.Reading>>();
    fleet.node(node).lane(1).clientService().read(STOCK, 10, null, answers::add);
    fleet.scheduler.runFor(4_000);
    fleet.dropped = (_, _) -> false;

    fleet.awaitThat("it is answered", () -> !answers.isEmpty());
    assertThat(answers.getFirst()).isInstanceOf(Outcome.Done.class);
  }

  private static long millisToGiveUp(Fleet fleet, String node) {
    long began = fleet.scheduler.millis();
    assertThat(read(fleet, node)).isInstanceOf(Outcome.Unknown.class);
    return fleet.scheduler.millis() - began;
  }

  private static Outcome<Snapshots.Reading> read(Fleet fleet, String node) {
    return fleet.await(
        then -> fleet.node(node).lane(1).clientService().read(STOCK, 10, null, then));
  }
}
