package dev.fermata.core.rpc;

import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes that this one measures its connections to, according to one view.
 *
 * @param groupPeers the nodes that share a group with this one
 * @param sampled those nodes, and enough others with replicas
 * @param outliers the slow nodes, except those of a zone whose several nodes are all slow
 */
record SampledPeers(
    String self, Set<String> groupPeers, Set<String> sampled, Set<String> outliers) {
  /** With this many peers, the lower median is that of a healthy peer even if two are slow. */
  static final int ENOUGH = 4;

  static final SampledPeers NONE = new SampledPeers("", Set.of(), Set.of(), Set.of());

  static SampledPeers of(String self, View view) {
    var groupPeers = new LinkedHashSet<String>();
    for (var group : view.getGroupsList()) {
      if (group.getReplicasList().contains(self)) {
        groupPeers.addAll(group.getReplicasList());
      }
    }
    groupPeers.remove(self);
    var outliers =
        view.getNodesList().stream()
            .filter(node -> node.hasSlow() && !isWholeZoneSlow(node.getZone(), view))
            .map(NodeInfo::getId)
            .collect(Collectors.toSet());
    return new SampledPeers(self, groupPeers, withSuccessors(groupPeers, self, view), outliers);
  }

  /**
   * Whether a lasting rise in the round trip may be a longer route between two zones. That is false
   * for an outlier, which would otherwise return to service while it is still slow.
   */
  boolean mayBeFurther(String node) {
    return !outliers.contains(node) && !outliers.contains(self);
  }

  /** Adds the nodes that follow this one in the view, so that none is pinged by all. */
  private static Set<String> withSuccessors(Set<String> groupPeers, String self, View view) {
    var nodes = view.getNodesList();
    int own = nodes.stream().map(NodeInfo::getId).toList().indexOf(self);
    var sampled = new LinkedHashSet<>(groupPeers);
    // In a large cluster, a node without replicas talks to the control leader alone.
    var holders = Groups.hasIdleMachines(view) ? Groups.nodesWithShards(view) : null;
    for (int step = 1; step < nodes.size() && sampled.size() < ENOUGH; step++) {
      var next = nodes.get((own + step) % nodes.size());
      if (next.getUp()
          && next.getStorage()
          && (holders == null || holders.contains(next.getId()))) {
        sampled.add(next.getId());
      }
    }
    return sampled;
  }

  private static boolean isWholeZoneSlow(String zone, View view) {
    var nodes =
        view.getNodesList().stream()
            .filter(node -> node.getUp() && node.getZone().equals(zone))
            .toList();
    return nodes.size() > 1 && nodes.stream().allMatch(NodeInfo::hasSlow);
  }
}
