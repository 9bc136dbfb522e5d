package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;

import dev.fermata.core.route.Groups;
import dev.fermata.core.schema.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** How a draft's replicas lie across nodes and zones, and where one more would lie best. */
final class Layout {
  private final Draft draft;
  private final Map<String, Integer> loads = new HashMap<>();

  Layout(Draft draft) {
    this.draft = draft;
    draft.groups().forEach(group -> count(group.getWantedList(), 1));
  }

  /** How many voters a group should have. */
  int size(int group) {
    if (group != Groups.CONTROL) {
      return draft.replicasPerShard();
    }
    int nodes = draft.nodesThatTakeReplicas();
    return nodes >= 5 ? 5 : nodes >= 3 ? 3 : 1;
  }

  /** How many replicas a node will have once all moves are done. */
  int load(String node) {
    return loads.getOrDefault(node, 0);
  }

  /** How many of the others would be lost with this node's zone. */
  int crowding(String node, List<String> others) {
    var zone = draft.node(node).getZone();
    if (zone.isEmpty()) {
      return 0;
    }
    return (int) others.stream().filter(other -> draft.node(other).getZone().equals(zone)).count();
  }

  /** The best node to join these: zones come first, and then an even load. */
  Optional<String> bestBeside(List<String> others, Predicate<String> eligible) {
    return draft.nodes().stream()
        .filter(node -> node.getUp() && Draft.takesReplicas(node))
        .map(NodeInfo::getId)
        .filter(node -> !others.contains(node) && eligible.test(node))
        .min(comparingInt((String node) -> crowding(node, others)).thenComparingInt(this::load));
  }

  void want(int group, List<String> voters) {
    count(draft.group(group).getWantedList(), -1);
    count(voters, 1);
    draft.want(group, voters);
  }

  private void count(List<String> nodes, int change) {
    nodes.forEach(node -> loads.merge(node, change, Integer::sum));
  }
}
