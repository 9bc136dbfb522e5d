package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A cluster with spare nodes is upgraded by the manual, and begins to replace a node meanwhile. A
 * node that reports the next format plays a later build.
 */
class SlowUpgradeTest {
  private static final int NEXT = Formats.NEWEST + 1;
  private static final int LONGER_THAN_A_REBUILD_WAITS_MILLIS = 60_000;

  @ParameterizedTest
  @CsvSource({"4, n1", "4, n2", "4, n3", "4, n4", "6, n2", "6, n3", "6, n4", "6, n5"})
  void aNodeWhoseUpgradeTakesLongLeavesEveryGroupItsVoters(int nodes, String slow) {
    var fleet = Fleet.founded(1, nodes, 4, 3);

    for (var node : idsOf(nodes)) {
      upgrade(fleet, node, node.equals(slow) ? LONGER_THAN_A_REBUILD_WAITS_MILLIS : 0);
      awaitThreeVotersEach(fleet);
    }

    fleet.awaitThat("the format is on", () -> Formats.isOn(NEXT, fleet.view()));
  }

  @ParameterizedTest
  @CsvSource({"4, 2, n1", "4, 2, n3", "4, 3, n2", "4, 3, n4", "6, 2, n1", "6, 4, n2", "6, 4, n5"})
  void aNodeThatDiesForGoodIsReplaced(int nodes, int upgraded, String dead) {
    var fleet = Fleet.founded(1, nodes, 4, 3);
    var ids = idsOf(nodes);
    ids.subList(0, upgraded).forEach(node -> upgrade(fleet, node, 0));

    fleet.kill(dead);
    fleet.scheduler.runFor(LONGER_THAN_A_REBUILD_WAITS_MILLIS);

    // Most voters of a raised group must be of the new release, which takes two such nodes.
    if (upgraded == 2 && ids.indexOf(dead) < upgraded) {
      restartUpgraded(fleet, ids.get(upgraded++), 0);
    }
    awaitThreeVotersEach(fleet);
    for (var node : ids.subList(upgraded, nodes)) {
      if (!node.equals(dead)) {
        upgrade(fleet, node, 0);
      }
    }
    assertThat(fleet.overview().shards()).allMatch(shard -> shard.format() == NEXT);
  }

  private static void restartUpgraded(Fleet fleet, String node, int awayMillis) {
    fleet.kill(node);
    fleet.scheduler.runFor(awayMillis);
    fleet.machines.get(node).info = MemoryNode.info(node).toBuilder().setMaxFormat(NEXT).build();
    fleet.start(node);
  }

  private static void upgrade(Fleet fleet, String node, int awayMillis) {
    restartUpgraded(fleet, node, awayMillis);
    fleet.awaitThat(
        node + " has settled",
        () -> fleet.<List<String>>await(fleet.admin(node)::whyNotSettled).isEmpty());
  }

  private static void awaitThreeVotersEach(Fleet fleet) {
    fleet.awaitThat(
        "every group has three voters that are up",
        () -> {
          var view = fleet.view();
          var up =
              view.getNodesList().stream().filter(NodeInfo::getUp).map(NodeInfo::getId).toList();
          return view.getGroupsList().stream().allMatch(group -> votersAmong(up, group) >= 3);
        });
  }

  private static long votersAmong(List<String> nodes, GroupInfo group) {
    return group.getReplicasList().stream()
        .filter(node -> nodes.contains(node) && !group.getJoiningList().contains(node))
        .count();
  }

  private static List<String> idsOf(int nodes) {
    return IntStream.rangeClosed(1, nodes).mapToObj(i -> "n" + i).toList();
  }
}
