package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;
import static java.util.function.Predicate.not;

import dev.fermata.core.rpc.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** How a draft's replicas lie across nodes and zones, and where one more would lie best. */
final class ReplicaLayout {
  private final ViewBuilder draft;
  private final Map<String, Integer> loads = new HashMap<>();

  /** The nodes that could be given a replica now, the lightest first. */
  private final Map<String, List<String>> candidatesByZone = new LinkedHashMap<>();

  ReplicaLayout(ViewBuilder draft) {
    this.draft = draft;
    draft.groups().forEach(group -> count(group.getWantedList(), 1));
    for (var node : draft.nodes()) {
      if (node.getUp() && ViewBuilder.takesReplicas(node)) {
        candidatesByZone.computeIfAbsent(node.getZone(), _ -> new ArrayList<>()).add(node.getId());
      }
    }
    sortCandidates();
  }

  /** How many voters a group should have. */
  int size(int group) {
    if (group != Groups.CONTROL) {
      return draft.replicasPerShard();
    }
    // A lost node is no reason to have five, but its loss is none to fall below three, or a shard.
    long present =
        draft.nodes().stream()
            .filter(node -> ViewBuilder.takesReplicas(node) && !node.getLost())
            .count();
    int least = Math.max(draft.replicasPerShard(), draft.nodesThatTakeReplicas() >= 3 ? 3 : 1);
    return present >= 5 ? 5 : least;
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

  /**
   * The best node to join these: zones come first, and then an even load. Positions wait while the
   * leader plans, so this looks at each zone's lightest nodes and not at every node.
   */
  Optional<String> bestBeside(List<String> others, Predicate<String> eligible) {
    return candidatesByZone.values().stream()
        .flatMap(zone -> zone.stream().filter(eligible.and(not(others::contains))).limit(1))
        .min(comparingInt((String node) -> crowding(node, others)).thenComparingInt(this::load));
  }

  void want(int group, List<String> voters) {
    count(draft.group(group).getWantedList(), -1);
    count(voters, 1);
    draft.want(group, voters);
    sortCandidates();
  }

  private void sortCandidates() {
    candidatesByZone.values().forEach(zone -> zone.sort(comparingInt(this::load)));
  }

  private void count(List<String> nodes, int change) {
    nodes.forEach(node -> loads.merge(node, change, Integer::sum));
  }
}
