package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;

import dev.fermata.core.rpc.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Spreads the preferred leaders evenly over nodes, and then over zones, and changes as few as it
 * can. A node that is down keeps its leads until its replicas are rebuilt, so that a restart does
 * not reshuffle the others.
 */
final class LeaderBalancer {
  private final ViewBuilder draft;
  private final Map<String, List<Integer>> groupsLedBy = new HashMap<>();

  private LeaderBalancer(ViewBuilder draft) {
    this.draft = draft;
  }

  static void spread(ViewBuilder draft) {
    var leaderBalancer = new LeaderBalancer(draft);
    leaderBalancer.giveEveryGroupOne();
    boolean improved;
    do {
      improved = draft.nodes().stream().anyMatch(node -> leaderBalancer.lighten(node.getId()));
    } while (improved);
  }

  private void giveEveryGroupOne() {
    var orphans = new ArrayList<Integer>();
    for (int group = 0; group < draft.groups().size(); group++) {
      var info = draft.group(group);
      var leader = info.getPreferredLeader();
      boolean keeps = info.getWantedList().contains(leader) && !draft.node(leader).getDraining();
      (keeps ? ledBy(leader) : orphans).add(group);
    }
    for (int group : orphans) {
      var voters = draft.group(group).getWantedList();
      var best =
          comparingInt((String node) -> canLead(node) ? 0 : 1)
              .thenComparingInt(this::count)
              .thenComparing(this::isLastAmongEquals)
              .thenComparingInt(this::countInZoneOf);
      give(group, voters.stream().min(best).orElseThrow());
    }
  }

  /**
   * Passes one of a node's leads to a node with at least two fewer. They may share no group, so it
   * looks for a chain in which each takes one lead and passes another on.
   */
  private boolean lighten(String node) {
    return count(node) > 1 && passOn(node, count(node) - 2, new HashSet<>(Set.of(node)));
  }

  private boolean passOn(String node, int toAtMost, Set<String> visited) {
    for (int group : ledBy(node)) {
      for (var voter : draft.group(group).getWantedList()) {
        if (canLead(voter) && count(voter) <= toAtMost) {
          pass(group, node, voter);
          return true;
        }
      }
    }
    for (int group : ledBy(node)) {
      for (var voter : draft.group(group).getWantedList()) {
        if (canLead(voter) && visited.add(voter) && passOn(voter, toAtMost, visited)) {
          pass(group, node, voter);
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Breaks a tie. Handing out positions is less work than a shard, so the control leader takes its
   * full share if the shards divide evenly. If some nodes must lead fewer anyway, it is one of
   * them.
   */
  private boolean isLastAmongEquals(String node) {
    boolean even = (draft.groups().size() - 1) % Math.max(1, draft.nodesThatTakeReplicas()) == 0;
    return ledBy(node).contains(Groups.CONTROL) != even;
  }

  private boolean canLead(String node) {
    return draft.node(node).getUp() && !draft.node(node).getDraining();
  }

  private void pass(int group, String from, String to) {
    ledBy(from).remove(Integer.valueOf(group));
    give(group, to);
  }

  private void give(int group, String node) {
    ledBy(node).add(group);
    draft.prefer(group, node);
  }

  private int count(String node) {
    return ledBy(node).size();
  }

  private int countInZoneOf(String node) {
    var zone = draft.node(node).getZone();
    return groupsLedBy.keySet().stream()
        .filter(leader -> draft.node(leader).getZone().equals(zone))
        .mapToInt(this::count)
        .sum();
  }

  private List<Integer> ledBy(String node) {
    return groupsLedBy.computeIfAbsent(node, _ -> new ArrayList<>());
  }
}
