package dev.fermata.core.cluster;

import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.List;

/** What an operator should change in how a running cluster is set up. */
public final class SetupWarnings {
  private SetupWarnings() {}

  /** Whole sentences, or nothing if the set-up is sound. */
  public static List<String> of(View view) {
    if (view.getNodesCount() < 2) {
      return List.of();
    }
    if (view.getReplicasPerShard() == 1) {
      return List.of(
          "This cluster has several nodes and one replica of each shard, which new clusters may not have. A node that reboots waits for 'fermata unsafe-trust-disk', and no node can be added. Back the cluster up and restore it with three replicas, or drain all nodes but one, and take them out of its --seeds.");
    }
    if (view.getGroupsList().stream().anyMatch(GroupInfo::getAwaitsStore)) {
      return List.of(
          "A move cannot end until the token store has recorded it. The nodes' logs say what is wrong with the store. If it has no mark, run 'fermata mark-token-store URL'.");
    }
    var stores = view.getNodesList().stream().filter(it -> it.getStorage() && it.getUp()).toList();
    var without = stores.stream().filter(it -> !it.getTokenStore()).map(NodeInfo::getId).toList();
    if (without.isEmpty()) {
      return List.of();
    }
    return List.of(
        without.size() == stores.size()
            ? "This cluster has no token store, so it waits for an operator whenever most replicas of a shard have rebooted. To add one, run 'fermata mark-token-store URL', and restart each node with --token-store URL."
            : "Some nodes have a token store, but not %s. Restart those with the same --token-store, since the store does not learn of the moves that they lead."
                .formatted(String.join(", ", without)));
  }
}
