package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;

import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;

/**
 * Chooses the preferred leaders so that the groups' weights are even over lanes, then over nodes,
 * and then over zones. It moves leads along augmenting paths, as in Harvey, Ladner, Lovász and
 * Tamir's optimal semi-matchings. A group is led from a preferred zone while it has a voter there
 * that can lead. Where there are idle machines, {@link LeadChains} chooses which those are.
 *
 * <p>Each move lowers the sum of the squared loads of lanes, or keeps that sum and lowers the sum
 * for nodes, or keeps both and lowers the leads' cost. So balancing terminates, and a balanced view
 * stays as it is. A node that is down keeps its leads until its replicas are rebuilt, so that a
 * restart does not reshuffle the others.
 */
final class LeaderBalancer {
  /** A lane or a whole node, with the groups that it is to lead. */
  private static final class Bin {
    final List<Integer> groups = new ArrayList<>();
    int load;
  }

  private record LaneId(String node, int lane) {}

  private final ViewBuilder draft;
  private final Map<String, Bin> nodes = new HashMap<>();
  private final Map<LaneId, Bin> lanes = new HashMap<>();

  /** Whether each node that has shards can lead as many as the others. */
  private final boolean divideEvenly;

  private final boolean releasesAreMixed;

  private LeaderBalancer(ViewBuilder draft) {
    this.draft = draft;
    this.releasesAreMixed = draft.releasesAreMixed();
    var shards = draft.groups().subList(1, draft.groups().size());
    long holders = shards.stream().flatMap(it -> it.getWantedList().stream()).distinct().count();
    this.divideEvenly = shards.size() % Math.max(1, holders) == 0;
  }

  /**
   * @param slowdown how much longer work takes on each machine than on the median one
   */
  static void spread(ViewBuilder draft, ToDoubleFunction<String> slowdown) {
    var balancer = new LeaderBalancer(draft);
    balancer.giveEveryGroupOne();
    boolean improved;
    do {
      improved =
          (draft.hasIdleMachines() && balancer.useIdleMachines(slowdown))
              || balancer.lightenAny(balancer::lane)
              || balancer.lightenAny((node, _) -> balancer.node(node));
    } while (improved);
  }

  private void giveEveryGroupOne() {
    var orphans = new ArrayList<Integer>();
    for (int group = 0; group < draft.groups().size(); group++) {
      var info = draft.group(group);
      var leader = info.getPreferredLeader();
      if (info.getWantedList().contains(leader)
          && !draft.node(leader).getDraining()
          && suitsRelease(leader, group)
          && suitsZones(leader, group)) {
        give(group, leader);
      } else {
        orphans.add(group);
      }
    }
    for (int group : orphans) {
      var best =
          comparingInt((String node) -> canLead(node, group) ? 0 : 1)
              .thenComparingInt(node -> lane(node, group).load)
              .thenComparingInt(node -> node(node).load)
              .thenComparing(node -> node(node).groups.contains(Groups.CONTROL))
              .thenComparingInt(this::loadInZoneOf);
      give(group, draft.group(group).getWantedList().stream().min(best).orElseThrow());
    }
  }

  /** Tries each group once, the control group last, and returns whether any lead has moved. */
  private boolean useIdleMachines(ToDoubleFunction<String> slowdown) {
    var chains = new LeadChains(draft, slowdown, node -> node(node).groups, this::canLead);
    boolean moved = false;
    for (int group = draft.groups().size() - 1; group >= 0; group--) {
      for (var handover : chains.bestFor(group)) {
        take(handover.group());
        give(handover.group(), handover.to());
        moved = true;
      }
    }
    return moved;
  }

  /** Tries each group once, and returns whether any lead has moved. */
  private boolean lightenAny(BiFunction<String, Integer, Bin> binOf) {
    boolean moved = false;
    for (int group = 0; group < draft.groups().size(); group++) {
      var from = binOf.apply(draft.group(group).getPreferredLeader(), group);
      int weight = weight(group);
      if (from.load > weight) {
        moved |= passOn(from, weight, from.load - weight - 1, binOf, new HashSet<>(Set.of(from)));
      }
    }
    return moved;
  }

  /**
   * Passes a lead of this weight to a bin whose load is at most {@code maxLoad}. The two may share
   * no group, so it looks for a path on which each bin takes one such lead and passes another on.
   */
  private boolean passOn(
      Bin from, int weight, int maxLoad, BiFunction<String, Integer, Bin> binOf, Set<Bin> visited) {
    for (boolean directly : List.of(true, false)) {
      for (int group : from.groups) {
        for (var voter : draft.group(group).getWantedList()) {
          if (weight(group) != weight || !canLead(voter, group)) {
            continue;
          }
          var to = binOf.apply(voter, group);
          boolean unbalancesLanes = to != lane(voter, group) && !keepsLanesEven(group, voter);
          if (unbalancesLanes || visited.contains(to)) {
            continue;
          }
          if (directly
              ? to.load <= maxLoad
              : visited.add(to) && passOn(to, weight, maxLoad, binOf, visited)) {
            take(group);
            give(group, voter);
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean keepsLanesEven(int group, String to) {
    var from = draft.group(group).getPreferredLeader();
    return lane(to, group).load + weight(group) <= lane(from, group).load;
  }

  /**
   * In halves of a usual shard. The control group is less work than a shard, so its leader takes a
   * full share of shards if they divide evenly. Otherwise it is one of the nodes that lead fewer.
   */
  private int weight(int group) {
    return group == Groups.CONTROL && divideEvenly ? 1 : 2 * draft.weight(group);
  }

  private boolean canLead(String node, int group) {
    return isAvailable(node) && suitsRelease(node, group) && suitsZones(node, group);
  }

  /** During an upgrade, a group is led by the latest release that most of its voters run. */
  private boolean suitsRelease(String node, int group) {
    if (!releasesAreMixed) {
      return true;
    }
    var voters = draft.group(group).getWantedList().stream().map(draft::node).toList();
    return draft.node(node).getMaxFormat() == Formats.ofMost(voters);
  }

  private boolean suitsZones(String node, int group) {
    return draft.isInPreferredZone(node)
        || draft.group(group).getWantedList().stream()
            .noneMatch(
                voter ->
                    draft.isInPreferredZone(voter)
                        && isAvailable(voter)
                        && suitsRelease(voter, group));
  }

  private boolean isAvailable(String node) {
    return draft.node(node).getUp() && !draft.node(node).getDraining();
  }

  private void take(int group) {
    var leader = draft.group(group).getPreferredLeader();
    for (var bin : List.of(node(leader), lane(leader, group))) {
      bin.groups.remove(Integer.valueOf(group));
      bin.load -= weight(group);
    }
  }

  private void give(int group, String leader) {
    for (var bin : List.of(node(leader), lane(leader, group))) {
      bin.groups.add(group);
      bin.load += weight(group);
    }
    draft.prefer(group, leader);
  }

  private int loadInZoneOf(String node) {
    var zone = draft.node(node).getZone();
    return nodes.entrySet().stream()
        .filter(other -> draft.node(other.getKey()).getZone().equals(zone))
        .mapToInt(other -> other.getValue().load)
        .sum();
  }

  private Bin node(String node) {
    return nodes.computeIfAbsent(node, _ -> new Bin());
  }

  private Bin lane(String node, int group) {
    return lanes.computeIfAbsent(new LaneId(node, draft.laneOf(group, node)), _ -> new Bin());
  }
}
