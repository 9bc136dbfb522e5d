package dev.fermata.core.cluster;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges whether the cluster has got over its last restart or failure, so that one more node may be
 * stopped without harm to clients. A node that is merely ready can vote, but has yet to run a
 * leader's work, and would be too slow for the leads of the next one.
 *
 * <p>It goes by the view and by the answers to heartbeats, so any node can tell, without asking
 * others. One lane feeds it, and any may read it.
 */
final class Settling {
  private record Unrest(List<String> reasons, long seenAtMillis) {}

  private final long settleMillis;
  private volatile Unrest unrest = new Unrest(List.of("this node has just started"), 0);

  /**
   * @param settleMillis how long all must have been in place
   */
  Settling(long settleMillis) {
    this.settleMillis = settleMillis;
  }

  /**
   * Call it at every tick.
   *
   * @param actingLeaders by group, each leader that is not the preferred one
   */
  void observe(View view, Map<Integer, String> actingLeaders, boolean inTouch, long nowMillis) {
    var reasons = inTouch ? reasonsIn(view, actingLeaders) : List.of("this node is out of touch");
    // The tick that ends the unrest still counts as part of it.
    if (!reasons.isEmpty() || !unrest.reasons.isEmpty()) {
      unrest = new Unrest(reasons, nowMillis);
    }
  }

  /** Empty if the cluster has settled. */
  List<String> whyNot(long nowMillis) {
    var latest = unrest;
    long left = latest.seenAtMillis + settleMillis - nowMillis;
    return latest.reasons.isEmpty() && left > 0
        ? List.of("all is in place, and must stay so for %d ms more".formatted(left))
        : latest.reasons;
  }

  private static List<String> reasonsIn(View view, Map<Integer, String> actingLeaders) {
    var reasons = new ArrayList<String>();
    Set<String> voters =
        view.getGroupsList().stream().flatMap(Settling::votersOf).collect(Collectors.toSet());
    for (NodeInfo node : view.getNodesList()) {
      if (!voters.contains(node.getId())) {
        continue;
      }
      if (!node.getUp()) {
        reasons.add(node.getId() + " is down");
      } else if (node.getWarming()) {
        reasons.add(node.getId() + " is warming up");
      } else if (node.getLacksData()) {
        reasons.add(node.getId() + " has a replica that is still being filled or proven");
      } else if (node.hasSlow()) {
        reasons.add(node.getId() + " is set aside as slow");
      }
    }
    for (int group = 0; reasons.isEmpty() && group < view.getGroupsCount(); group++) {
      var info = view.getGroups(group);
      var leader = actingLeaders.getOrDefault(group, info.getPreferredLeader());
      if (!info.getMoving() && !leader.equals(info.getPreferredLeader())) {
        reasons.add(
            "%s has yet to get the lead of %s back"
                .formatted(info.getPreferredLeader(), Groups.name(group)));
      }
    }
    return List.copyOf(reasons);
  }

  static Stream<String> votersOf(GroupInfo group) {
    return group.getReplicasList().stream().filter(node -> !group.getJoiningList().contains(node));
  }
}
