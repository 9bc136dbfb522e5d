package dev.fermata.core.rpc.validation;

import static dev.fermata.core.rpc.validation.Rules.require;
import static java.util.stream.Collectors.toSet;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Increment;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.CounterQuorum;
import dev.fermata.core.view.Positions;
import dev.fermata.core.view.Views;

/** Validates requests to the control group, and views. */
final class ControlRules {
  private ControlRules() {}

  static void check(ControlRequest request, int shards) {
    switch (request.getKindCase()) {
      case MOVED -> {
        int group = request.getMoved().getGroup();
        require(group >= 0 && group <= shards, "it names a group that does not exist");
      }
      case CREATED ->
          Rules.checkShard(Groups.shardOfGroup(request.getCreated().getGroup()), shards);

      case PERMITS -> {
        Rules.checkShard(request.getPermits().getShard(), shards);
        require(request.getPermits().getInFlight() >= 0, "a number of calls is negative");
      }
      case AUTO_SPLIT -> require(request.getAutoSplit().getTarget() == 0, "a policy has a target");
      case HEARTBEAT -> check(request.getHeartbeat().getNode());
      default -> {}
    }
  }

  private static void check(NodeInfo node) {
    require(!node.getId().isEmpty(), "a node has no id");
    require(node.getLanes() <= Lanes.MAX, "a node has too many lanes");
  }

  /** A counter that wrapped would hand a position out twice. */
  static void check(Increment increment) {
    require(increment.getTicks() >= 0 && isTick(increment.getAtLeast()), "a tick is out of range");
    require(
        !increment.getProxied()
            || (increment.getTicks() > 0 && increment.getTicks() <= Positions.MAX_PROXIED_TICKS),
        "a proxy is asked for too many ticks, or none");
  }

  static void check(Offer offer) {
    int voters = offer.getChosen() ? CounterQuorum.MAX_VOTERS : offer.getIncarnationsCount();
    require(
        !offer.hasReached()
            || (offer.getVoter() >= 0
                && offer.getVoter() < voters
                && voters <= CounterQuorum.MAX_VOTERS),
        "an offer comes from no voter");
    require(isTick(offer.getReached()), "a tick is out of range");
  }

  private static boolean isTick(Position counter) {
    long tick = counter.getCounter();
    return counter.getTerm() >= 0
        && tick >= 0
        && tick < Long.MAX_VALUE / CounterQuorum.MAX_VOTERS / 2;
  }

  /** Validates a view. A view is saved unchanged, so a bad one would survive a restart. */
  static void check(View offered, View own) {
    if (offered.getVersion() <= own.getVersion()) {
      return;
    }
    require(!offered.getCluster().isEmpty(), "a view names no cluster");
    var map = ShardMap.of(offered);
    require(
        offered.getPendingShards() >= 0 && map.initial() >= 1 && map.initial() <= map.count(),
        "a view has no shards");
    require(
        !Views.isBootstrapped(own)
            || !own.getCluster().equals(offered.getCluster())
            || (ShardMap.of(own).initial() == ShardMap.of(offered).initial()
                && Groups.shardCount(own) <= Groups.shardCount(offered)
                && own.getGroupsCount() <= offered.getGroupsCount()),
        "a view changes the number of shards other than by resharding");
    offered.getNodesList().forEach(ControlRules::check);
    var nodes = offered.getNodesList().stream().map(NodeInfo::getId).collect(toSet());
    require(nodes.size() == offered.getNodesCount(), "a view lists a node twice");
    for (var group : offered.getGroupsList()) {
      require(
          group.getInitialMembersCount() > 0 && group.getWantedCount() > 0,
          "a group has no members");
      require(nodes.containsAll(group.getReplicasList()), "a replica is on no node of its view");
      require(group.getReplicasList().containsAll(group.getWantedList()), "a voter has no replica");
    }
  }
}
