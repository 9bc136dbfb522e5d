package dev.fermata.core.view;

import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Slowness;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.ViewOrBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Queries on a view. */
public final class Views {

  public static final long INITIAL_VERSION = 1;

  public static final String ONE_REPLICA_TAKES_NO_NODE =
      "a cluster with one replica of each shard takes no further node. To grow it, back it up, and restore that on three or more blank nodes";

  private Views() {}

  public static boolean isBootstrapped(View view) {
    return view.getVersion() >= INITIAL_VERSION;
  }

  /** Whether the group's members have never changed since bootstrap. */
  public static boolean hasInitialMembers(GroupInfo group) {
    return group.getSince() == INITIAL_VERSION;
  }

  /** Whether a move has begun since bootstrap, or since resharding added the group. */
  public static boolean hasEverMoved(GroupInfo group) {
    return group.getSince() > Math.max(INITIAL_VERSION, group.getBootstrapVersion());
  }

  /**
   * Whether some initial member of a new shard has yet to create its replica. None runs until then.
   */
  public static boolean isBeingCreated(GroupInfo group) {
    return group.getUncreatedCount() > 0;
  }

  /** Whether this start of a node is the one that may create its replica of a new shard. */
  public static boolean namesProcess(GroupInfo group, String node, long start) {
    return group.containsBootstrapStarts(node) && group.getBootstrapStartsOrThrow(node) == start;
  }

  public static Optional<NodeInfo> node(View view, String id) {
    return view.getNodesList().stream().filter(node -> node.getId().equals(id)).findFirst();
  }

  public static boolean isUp(View view, String id) {
    return node(view, id).filter(NodeInfo::getUp).isPresent();
  }

  /** The voters of a group that have been down for long, and that no move is replacing. */
  public static List<String> lostVoters(View view, int group) {
    return view.getGroups(group).getWantedList().stream()
        .filter(voter -> node(view, voter).filter(NodeInfo::getLost).isPresent())
        .toList();
  }

  /** Whether the node is up, and neither slow nor being drained. Only such a node should lead. */
  public static boolean isInService(NodeInfo node) {
    return node.getUp() && !node.hasSlow() && !node.getDraining();
  }

  /** Whether the node is draining and has no replica left, so that it takes no work at all. */
  public static boolean isRetired(View view, String id) {
    return node(view, id).filter(NodeInfo::getDraining).isPresent() && groupsOn(view, id).isEmpty();
  }

  /** Whether the node should lead and run workflows, as far as its zone goes. */
  public static boolean isInPreferredZone(ViewOrBuilder view, NodeInfo node) {
    return view.getPreferredZonesCount() == 0
        || view.getPreferredZonesList().contains(node.getZone());
  }

  /** The reason in words for an operator. */
  public static String describe(Slowness slow) {
    int value = slow.getValue();
    int usual = slow.getUsual();
    return switch (slow.getIndicator()) {
      case LAG -> "its threads lag by %d ms, and its peers' by %d".formatted(value, usual);
      case SYNC -> "its disk takes %d ms to sync, and its peers' %d".formatted(value, usual);
      case ROUND_TRIP -> "its round trips take %d ms, and its peers' %d".formatted(value, usual);
      case STEAL ->
          "its host takes %d%% of its time, and its peers' %d%%".formatted(value / 10, usual / 10);
      case LOSS ->
          "its connections lose %d packets in 1,000, and its peers' %d".formatted(value, usual);
      case INDICATOR_UNSPECIFIED, UNRECOGNIZED -> "for a reason that this version does not know";
    };
  }

  /** How many groups, from the given one on, prefer this node as their leader. */
  public static int leadsFrom(View view, String node, int firstGroup) {
    return (int)
        view.getGroupsList().stream()
            .skip(firstGroup)
            .filter(group -> group.getPreferredLeader().equals(node))
            .count();
  }

  /** The groups of which a node has a replica, or is getting one. */
  public static List<Integer> groupsOn(View view, String node) {
    return IntStream.range(0, view.getGroupsCount())
        .filter(group -> view.getGroups(group).getReplicasList().contains(node))
        .boxed()
        .toList();
  }
}
