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
import java.util.stream.Stream;

/**
 * How a draft view's replicas are spread over nodes and zones, and where to place another.
 *
 * <p>Every node gets its share of the replicas. But where there are more nodes than replicas, some
 * stay empty in any case. There a node is <i>filled</i> with as many replicas as a shard has before
 * an empty one gets any. Every follower then leads another shard. So when it is elected, its JVM
 * has compiled a leader's code, and it has connections to the other leaders.
 */
final class ReplicaLayout {
  private final ViewBuilder draft;

  /** How many replicas of shards fill a node. */
  private final int full;

  private final Map<String, int[]> laneLoads = new HashMap<>();
  private final Map<String, Integer> loads = new HashMap<>();
  private final Map<String, Integer> shardCounts = new HashMap<>();

  /** The nodes that could be given a replica now, the best place for a shard first. */
  private final Map<String, List<String>> candidatesByZone = new LinkedHashMap<>();

  ReplicaLayout(ViewBuilder draft) {
    this.draft = draft;
    int shards = draft.groups().size() - 1;
    int replicas = draft.replicasPerShard();
    // With fewer shards than replicas, some followers lead nothing wherever they are.
    boolean fills = shards >= replicas && draft.nodesThatTakeReplicas() > shards * replicas;
    this.full = fills ? replicas : 1;
    for (int group = 0; group < draft.groups().size(); group++) {
      count(group, 1);
    }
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
    // Five voters need five nodes that are not lost. Lost nodes still count towards the minimum,
    // which is three voters, or as many as a shard has.
    long present =
        draft.nodes().stream()
            .filter(node -> ViewBuilder.takesReplicas(node) && !node.getLost())
            .count();
    int least = Math.max(draft.replicasPerShard(), draft.nodesThatTakeReplicas() >= 3 ? 3 : 1);
    return present >= 5 ? 5 : least;
  }

  /** The weight of the replicas that a node will have once all moves are done. */
  int load(String node) {
    return loads.getOrDefault(node, 0);
  }

  /**
   * Whether to move a replica of this shard from one node to the other: to even the load, or to
   * fill one node with what another that is partly filled has.
   */
  boolean improves(int group, String from, String to) {
    if (shards(from) > full) {
      return shards(to) < full || load(from) > load(to) + draft.weight(group);
    }
    return shards(from) <= shards(to) && shards(to) < full;
  }

  boolean isFilled(String node) {
    return shards(node) >= full;
  }

  private int shards(String node) {
    return shardCounts.getOrDefault(node, 0);
  }

  /** Lower for a better place. A shard goes first to the fullest node that is not yet filled. */
  private int cost(int group, String node) {
    boolean partlyFilled = shards(node) > 0 && shards(node) < full;
    return group != Groups.CONTROL && partlyFilled ? -shards(node) : load(node);
  }

  /** How many of the other nodes are in this node's zone. */
  int crowding(String node, List<String> others) {
    var zone = draft.node(node).getZone();
    if (zone.isEmpty()) {
      return 0;
    }
    return (int) others.stream().filter(other -> draft.node(other).getZone().equals(zone)).count();
  }

  /**
   * The best node to join the others in a group: distinct zones come first, then an even load on
   * nodes, and then on their lanes. To keep planning quick, it considers only each zone's lightest
   * nodes. A node that is short of room is the last resort.
   */
  Optional<String> bestBeside(int group, List<String> others, Predicate<String> eligible) {
    return bestOf(group, others, eligible.and(draft::hasRoom))
        .or(() -> bestOf(group, others, eligible));
  }

  private Optional<String> bestOf(int group, List<String> others, Predicate<String> eligible) {
    return candidatesByZone.values().stream()
        .flatMap(zone -> cheapest(group, zone, eligible.and(not(others::contains))))
        .min(
            comparingInt((String node) -> crowding(node, others))
                .thenComparingInt(node -> cost(group, node))
                .thenComparingInt(node -> laneLoads(node)[draft.laneOf(group, node)]));
  }

  private Stream<String> cheapest(int group, List<String> zone, Predicate<String> eligible) {
    var sorted =
        group == Groups.CONTROL ? zone.stream().sorted(comparingInt(this::load)).toList() : zone;
    int least =
        sorted.stream().filter(eligible).findFirst().map(node -> cost(group, node)).orElse(0);
    return sorted.stream().takeWhile(node -> cost(group, node) <= least).filter(eligible);
  }

  void want(int group, List<String> voters) {
    count(group, -1);
    draft.want(group, voters);
    count(group, 1);
    sortCandidates();
  }

  private void sortCandidates() {
    candidatesByZone
        .values()
        .forEach(zone -> zone.sort(comparingInt(node -> cost(Groups.ofShard(0), node))));
  }

  private void count(int group, int sign) {
    for (var node : draft.group(group).getWantedList()) {
      loads.merge(node, sign * draft.weight(group), Integer::sum);
      shardCounts.merge(node, group == Groups.CONTROL ? 0 : sign, Integer::sum);
      laneLoads(node)[draft.laneOf(group, node)] += sign * draft.weight(group);
    }
  }

  private int[] laneLoads(String node) {
    return laneLoads.computeIfAbsent(node, _ -> new int[draft.lanes(node)]);
  }
}
