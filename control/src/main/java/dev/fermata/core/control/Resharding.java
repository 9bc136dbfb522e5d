package dev.fermata.core.control;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control group's part in raising the number of shards: it adds all the new groups at once, on
 * the lightest nodes. Each shard's own leader then splits it, when the view shows that it is next.
 *
 * <p>A new group begins in two phases. Its initial members first create blank replicas on disk, and
 * these run only once all have been reported. So every voter is proven from the start, and until
 * then a member that dies is simply replaced. If no node can replace it, the group begins without
 * its replica. See journal/resharding.md.
 */
final class Resharding {
  private static final Logger LOG = LoggerFactory.getLogger(Resharding.class);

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
    return addShards(draft, shards, starts);
  }

  /**
   * Whether enough nodes are up for new shards, but too few have been heard from lately, as after
   * an election. The others will soon be heard, or be down.
   */
  static boolean awaitsAHeartbeat(ViewBuilder draft, int shards, Map<String, Long> starts) {
    var up =
        draft.nodes().stream().filter(it -> it.getUp() && ViewBuilder.takesReplicas(it)).toList();
    long heard = up.stream().filter(it -> starts.containsKey(it.getId())).count();
    int needed = draft.replicasPerShard();
    return shards >= draft.groups().size() && heard < needed && up.size() >= needed;
  }

  /** Carries out an operator's choice of a number or a policy. Returns a refusal, or null. */
  static @Nullable String choose(
      ViewBuilder draft, ControlRequest request, Map<String, Long> starts) {
    var refusal = request.hasReshard() ? begin(draft, request.getReshard(), starts) : null;
    if (refusal == null) {
      draft.setAutoSplit(request.hasAutoSplit() ? request.getAutoSplit() : null);
    }
    return refusal;
  }

  /** Adds shards to a standby. They need no split, since their archive brings their keys. */
  static @Nullable String growRestore(ViewBuilder draft, int shards, Map<String, Long> starts) {
    if (!draft.isRestoring() || shards > ShardMap.MAX_SHARDS) {
      return "The cluster is not being restored, or cannot have so many shards.";
    }
    var refusal = addShards(draft, shards, starts);
    draft.noteServingShards(ShardMap.MAX_SHARDS);
    return refusal;
  }

  private static @Nullable String addShards(
      ViewBuilder draft, int shards, Map<String, Long> starts) {
    while (draft.groups().size() - 1 < shards) {
      var initialMembers = initialMembers(draft, draft.groups().size(), List.of(), starts);
      if (draft.isRestoring()) {
        // A promotion must not fail for a node that is away. It counts as one whose process has
        // ended.
        draft.group(Groups.ofShard(0)).getWantedList().stream()
            .filter(node -> !initialMembers.containsKey(node))
            .limit(draft.replicasPerShard() - initialMembers.size())
            .toList()
            .forEach(node -> initialMembers.put(node, 0L));
      }
      if (initialMembers.size() < draft.replicasPerShard()) {
        return "A new shard needs %d nodes that are up and take replicas, and there are %d."
            .formatted(draft.replicasPerShard(), initialMembers.size());
      }
      draft.addShard(initialMembers);
    }
    return null;
  }

  /**
   * Chooses a new shard's initial members again, if the process of one has ended before all had
   * created their replicas.
   */
  static void replaceEndedProcesses(ViewBuilder draft, Map<String, Long> starts) {
    for (int group = 0; group < draft.groups().size(); group++) {
      var info = draft.group(group);
      var members = info.getInitialMembersList();
      if (Views.isBeingCreated(info)
          && members.stream().anyMatch(node -> hasEnded(draft, info, node, starts))) {
        var staying = members.stream().filter(starts::containsKey).toList();
        var chosen = initialMembers(draft, group, staying, starts);
        if (chosen.size() == draft.replicasPerShard()) {
          LOG.info(
              "Group {} begins on {} instead, since a process on {} has ended",
              group,
              chosen.keySet(),
              members);
          draft.restartCreation(group, chosen);
        } else {
          stopWaitingForLostMembers(draft, group, chosen);
        }
      }
    }
  }

  /**
   * Lets a majority begin a group if its other members are lost. Those stay voters, and each
   * creates its replica when it returns: see {@code GroupInfo.absentees}.
   */
  private static void stopWaitingForLostMembers(
      ViewBuilder draft, int group, Map<String, Long> present) {
    var info = draft.group(group);
    var absent =
        info.getInitialMembersList().stream()
            .filter(node -> !present.containsKey(node))
            .limit(draft.replicasPerShard() - present.size())
            .toList();
    if (present.size() <= absent.size()
        || !absent.stream().allMatch(node -> draft.node(node).getLost())) {
      return;
    }
    if (!present.entrySet().stream()
        .allMatch(it -> Views.namesProcess(info, it.getKey(), it.getValue()))) {
      var members = new LinkedHashMap<>(present);
      absent.forEach(node -> members.put(node, 0L));
      draft.restartCreation(group, members);
    }
    for (var node : absent) {
      if (draft.group(group).getUncreatedList().contains(node)) {
        LOG.info("Group {} begins without a replica on {}, which is lost", group, node);
        draft.stopWaitingFor(group, node);
      }
    }
  }

  private static boolean hasEnded(
      ViewBuilder draft, GroupInfo info, String node, Map<String, Long> starts) {
    var start = starts.get(node);
    return start == null ? !draft.node(node).getUp() : !Views.namesProcess(info, node, start);
  }

  /** Adds the best nodes to those that stay, as far as there are any, each with its start id. */
  private static Map<String, Long> initialMembers(
      ViewBuilder draft, int group, List<String> staying, Map<String, Long> starts) {
    var layout = new ReplicaLayout(draft);
    var nodes = new ArrayList<>(staying);
    for (int i = nodes.size(); i < draft.replicasPerShard(); i++) {
      layout.bestBeside(group, nodes, starts::containsKey).ifPresent(nodes::add);
    }
    var initialMembers = new LinkedHashMap<String, Long>();
    nodes.forEach(node -> initialMembers.put(node, starts.getOrDefault(node, 0L)));
    return initialMembers;
  }
}
