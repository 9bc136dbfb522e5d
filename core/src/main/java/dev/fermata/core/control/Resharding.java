package dev.fermata.core.control;

import dev.fermata.core.rpc.ShardMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The control group's part in raising the number of shards: it adds all the new groups at once, on
 * the lightest nodes. Each shard's own leader then splits it, when the view shows that it is next.
 */
final class Resharding {
  private Resharding() {}

  /**
   * Adds the new shards to the draft. Returns the reason for a refusal, or null.
   *
   * @param starts the start id of each node's current process, as far as the leader has heard
   */
  static @Nullable String begin(ViewBuilder draft, int shards, Map<String, Long> starts) {
    int present = draft.groups().size() - 1;
    if (shards < present || shards > ShardMap.MAX_SHARDS) {
      return "The cluster has %d shards, or is on its way there. That can only be raised, up to %d."
          .formatted(present, ShardMap.MAX_SHARDS);
    }
    var obstacle = draft.whyNoResharding();
    if (shards > present && obstacle != null) {
      return obstacle;
    }
    while (draft.groups().size() - 1 < shards) {
      var initialMembers = initialMembers(draft, starts);
      if (initialMembers.size() < draft.replicasPerShard()) {
        return "A new shard needs %d nodes that are up and take replicas, and there are %d."
            .formatted(draft.replicasPerShard(), initialMembers.size());
      }
      draft.addShard(initialMembers);
    }
    return null;
  }

  private static Map<String, Long> initialMembers(ViewBuilder draft, Map<String, Long> starts) {
    var layout = new ReplicaLayout(draft);
    List<String> nodes = new ArrayList<>();
    for (int i = 0; i < draft.replicasPerShard(); i++) {
      layout.bestBeside(draft.groups().size(), nodes, starts::containsKey).ifPresent(nodes::add);
    }
    var initialMembers = new LinkedHashMap<String, Long>();
    nodes.forEach(node -> initialMembers.put(node, starts.getOrDefault(node, 0L)));
    return initialMembers;
  }
}
