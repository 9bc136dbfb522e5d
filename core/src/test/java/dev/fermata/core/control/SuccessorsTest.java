package dev.fermata.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.view.Successors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuccessorsTest {
  private static final int LANES = 3;
  private static final int SHARDS = 8;

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void theSurvivorsShareTheShardsEvenlyAndLeaveNoLaneWithoutOne(String dead) {
    var nodes =
        Stream.of("n1", "n2", "n3")
            .map(id -> NodeInfo.newBuilder().setId(id).setStorage(true).setLanes(LANES).build())
            .toList();
    var view = InitialView.of("cluster", nodes, SHARDS, 3);
    var leads = new HashMap<String, Integer>();
    var usedLanes = new HashSet<List<Object>>();
    for (int shard = 0; shard < SHARDS; shard++) {
      int group = Groups.ofShard(shard);
      var leader = view.getGroups(group).getPreferredLeader();
      leader = leader.equals(dead) ? Successors.of(view, group, dead).orElseThrow() : leader;
      leads.merge(leader, 1, Integer::sum);
      usedLanes.add(List.of(leader, Lanes.ofGroup(group, LANES)));
    }

    assertThat(leads.values()).containsExactly(4, 4);
    assertThat(usedLanes).hasSize(2 * LANES);
  }
}
