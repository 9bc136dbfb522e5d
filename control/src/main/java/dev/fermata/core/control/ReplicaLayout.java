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
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How a draft view's replicas are spread over nodes and zones, and where to place another.
 *
 * <p>Every node gets its share of the replicas. Where each node leads several shards, those are on
 * the same few nodes, and share their packets. Where there are idle machines, shards are scattered
 * instead, so that a short {@linkplain LeadChains chain} leads from any lead to one of them.
 */
final class ReplicaLayout {
  private final ViewBuilder draft;
  private final boolean hasIdleMachines;

  /**
   * With idle machines no node is short of capacity, so evening waits for the end of an upgrade.
   */
  private final boolean evensLoad;

  private final Map<String, int[]> laneLoads = new HashMap<>();
  private final Map<String, Integer> loads = new HashMap<>();
  private final Map<String, Integer> shardCounts = new HashMap<>();

  /** The nodes that could be given a replica now, the lightest first. */
  private final Map<String, List<String>> candidatesByZone = new LinkedHashMap<>();

  ReplicaLayout(ViewBuilder draft) {
    this.draft = draft;
    this.hasIdleMachines = draft.hasIdleMachines();
    this.evensLoad = !hasIdleMachines || !draft.releasesAreMixed();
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

  /** Whether moving a replica of this shard from one node to the other evens the load. */
  boolean improves(int group, String from, String to) {
    return evensLoad && shards(from) > 1 && (isEmpty(to) || load(from) > load(to) + weight(group));
  }

  /** Whether the node has no replica of any shard. */
  boolean isEmpty(String node) {
    return shards(node) == 0;
  }

  private int shards(String node) {
    return shardCounts.getOrDefault(node, 0);
  }

  /** A follower has little to do. So a busy lead that has a machine to itself is worth no copy. */
  private int weight(int group) {
    return hasIdleMachines ? 1 : draft.weight(group);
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
        .flatMap(zone -> lightest(zone, eligible.and(not(others::contains))))
        .min(
            comparingInt((String node) -> crowding(node, others))
                .thenComparingInt(this::load)
                .thenComparingInt(node -> laneLoads(node)[draft.laneOf(group, node)])
                .thenComparingInt(node -> hasIdleMachines ? lot(group, node) : 0));
  }

  /** A number that looks random, and is the same whenever and wherever it is drawn. */
  private static int lot(int group, String node) {
    return new SplittableRandom(((long) group << Integer.SIZE) + node.hashCode()).nextInt();
  }

  private Stream<String> lightest(List<String> zone, Predicate<String> eligible) {
    int least = zone.stream().filter(eligible).findFirst().map(this::load).orElse(0);
    return zone.stream().takeWhile(node -> load(node) <= least).filter(eligible);
  }

  void want(int group, List<String> voters) {
    count(group, -1);
    draft.want(group, voters);
    count(group, 1);
    sortCandidates();
  }

  private void sortCandidates() {
    candidatesByZone.values().forEach(zone -> zone.sort(comparingInt(this::load)));
  }

  private void count(int group, int sign) {
    for (var node : draft.group(group).getWantedList()) {
      loads.merge(node, sign * weight(group), Integer::sum);
      shardCounts.merge(node, group == Groups.CONTROL ? 0 : sign, Integer::sum);
      laneLoads(node)[draft.laneOf(group, node)] += sign * weight(group);
    }
  }

  private int[] laneLoads(String node) {
    return laneLoads.computeIfAbsent(node, _ -> new int[draft.lanes(node)]);
  }
}
