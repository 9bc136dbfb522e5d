package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.shard.Shard;
import dev.fermata.memory.MemoryNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaCountTest {
  private final Fleet fleet = new Fleet(1, 4, Shard.Settings.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void noClusterIsFoundedWithAnEvenNumber(int replicas) {
    var peers = fleet.machines.keySet().stream().map(id -> MemoryNode.info(id).getPeer()).toList();

    Outcome<String> outcome =
        fleet.await(then -> fleet.admin("n1").bootstrap(peers, 1, replicas, null, then));

    assertThat(outcome)
        .isEqualTo(
            new Outcome.Refused<String>(Outcome.Why.INVALID, "a shard has 1, 3 or 5 replicas"));
  }
}
