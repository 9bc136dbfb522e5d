package dev.fermata.core.customs;

import static dev.fermata.core.customs.Rules.require;
import static java.util.stream.Collectors.toSet;

import dev.fermata.core.control.Views;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;

/** The shape of a request to the control group, and of a view. */
final class ControlRules {
  private ControlRules() {}

  static void check(ControlRequest request, int shards) {
    switch (request.getKindCase()) {
      // Counting backwards would hand a position out twice.
      case POSITIONS -> require(request.getPositions() > 0, "it asks for no positions");
      case MOVED -> {
        int group = request.getMoved().getGroup();
        require(group >= 0 && group <= shards, "it names a group that does not exist");
      }
      case HEARTBEAT ->
          require(!request.getHeartbeat().getNode().getId().isEmpty(), "it has no id");
      default -> {}
    }
  }

  /** A view is saved as it comes, so a bad one would be there again after a restart. */
  static void check(View offered, View own) {
    if (offered.getVersion() <= own.getVersion()) {
      return;
    }
    require(!offered.getCluster().isEmpty(), "a view names no cluster");
    require(offered.getGroupsCount() > 1, "a view has no shards");
    require(
        !Views.isFounded(own)
            || !own.getCluster().equals(offered.getCluster())
            || own.getGroupsCount() == offered.getGroupsCount(),
        "a view changes the number of shards");
    var nodes = offered.getNodesList().stream().map(NodeInfo::getId).collect(toSet());
    require(nodes.size() == offered.getNodesCount(), "a view lists a node twice");
    for (var group : offered.getGroupsList()) {
      require(group.getFoundersCount() > 0 && group.getWantedCount() > 0, "a group has no members");
      require(nodes.containsAll(group.getReplicasList()), "a replica is on no node of its view");
      require(group.getReplicasList().containsAll(group.getWantedList()), "a voter has no replica");
    }
  }
}
