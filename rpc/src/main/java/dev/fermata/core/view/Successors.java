package dev.fermata.core.view;

import static java.util.Comparator.comparingInt;

import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names the voter that should lead a group once its leader has died or stopped. An election alone
 * tends to give all of a node's groups to whichever survivor notices last.
 *
 * <p>The choice depends on the view alone, so all replicas make the same one without a message. It
 * shares one node's leads evenly over the other nodes, and then over their lanes.
 */
public final class Successors {
  private record LaneId(String node, int lane) {}

  private final View view;
  private final Map<String, NodeInfo> nodes = new HashMap<>();
  private final Map<String, Integer> nodeLoads = new HashMap<>();
  private final Map<LaneId, Integer> laneLoads = new HashMap<>();

  private Successors(View view) {
    this.view = view;
    view.getNodesList().forEach(node -> nodes.put(node.getId(), node));
    for (int group = 0; group < view.getGroupsCount(); group++) {
      give(group, view.getGroups(group).getPreferredLeader());
    }
  }

  /** The successor of this leader of a group. It is empty if no other voter is fit to lead. */
  public static Optional<String> of(View view, int group, String leader) {
    var plan = new Successors(view);
    var preferred = view.getGroups(group).getPreferredLeader();
    if (!preferred.equals(leader)) {
      return plan.candidates(group, leader).filter(preferred::equals).findAny();
    }
    // Nodes that are out of service have passed their leads on already.
    plan.leadsOf(node -> !node.equals(leader) && !Views.isInService(plan.info(node)))
        .forEachOrdered(plan::passOn);
    plan.leadsOf(leader::equals).takeWhile(other -> other != group).forEachOrdered(plan::passOn);
    return plan.choose(group, leader);
  }

  /**
   * The groups that prefer one of these leaders, the heaviest first. Of equal ones, that which can
   * go to the emptiest lane is first, or the others might fill that lane's node.
   */
  private Stream<Integer> leadsOf(Predicate<String> leaders) {
    return IntStream.range(0, view.getGroupsCount())
        .filter(group -> leaders.test(view.getGroups(group).getPreferredLeader()))
        .boxed()
        .sorted(comparingInt((Integer group) -> -weight(group)).thenComparingInt(this::leastLoad));
  }

  /** The load of the emptiest lane that could take this group from its preferred leader. */
  private int leastLoad(int group) {
    return candidates(group, view.getGroups(group).getPreferredLeader())
        .mapToInt(node -> laneLoads.getOrDefault(laneOf(group, node), 0))
        .min()
        .orElse(0);
  }

  private void passOn(int group) {
    choose(group, view.getGroups(group).getPreferredLeader()).ifPresent(node -> give(group, node));
  }

  private Optional<String> choose(int group, String leader) {
    return candidates(group, leader)
        .min(
            comparingInt((String node) -> Views.isInPreferredZone(view, info(node)) ? 0 : 1)
                .thenComparingInt(node -> nodeLoads.getOrDefault(node, 0))
                .thenComparingInt(node -> laneLoads.getOrDefault(laneOf(group, node), 0)));
  }

  /** During an upgrade, only the release that most voters run may lead. */
  private Stream<String> candidates(int group, String leader) {
    var members = view.getGroups(group);
    var voters = members.getWantedList().stream().map(this::info).toList();
    return members.getWantedList().stream()
        .filter(node -> info(node).getMaxFormat() == Formats.ofMost(voters))
        .filter(node -> !node.equals(leader) && !members.getJoiningList().contains(node))
        .filter(node -> Views.isInService(info(node)) && !info(node).getWarming());
  }

  private void give(int group, String node) {
    nodeLoads.merge(node, weight(group), Integer::sum);
    laneLoads.merge(laneOf(group, node), weight(group), Integer::sum);
  }

  /** The control group is little work beside a shard. */
  private int weight(int group) {
    return group == Groups.CONTROL ? 0 : Math.max(1, view.getGroups(group).getWeight());
  }

  private LaneId laneOf(int group, String node) {
    return new LaneId(node, Lanes.ofGroup(group, Math.max(1, info(node).getLanes())));
  }

  private NodeInfo info(String node) {
    return nodes.getOrDefault(node, NodeInfo.getDefaultInstance());
  }
}
