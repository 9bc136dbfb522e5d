package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;

import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Builds a cluster's first view. */
public final class InitialView {
  private InitialView() {}

  /** Needs at least {@code replicas} nodes with storage. */
  public static View of(String cluster, List<NodeInfo> nodes, int shards, int replicas) {
    var blank = View.newBuilder().setCluster(cluster).setReplicasPerShard(replicas);
    blank.setFormat(Formats.readByAll(nodes)).setRequiredFormat(blank.getFormat());
    nodes.forEach(node -> blank.addNodes(node.toBuilder().setUp(true)));
    IntStream.rangeClosed(0, shards).forEach(_ -> blank.addGroups(GroupInfo.getDefaultInstance()));

    var draft = new ViewBuilder(blank.build());
    var layout = new ReplicaLayout(draft);
    // Shards come first, so that they can fall on the same sets of nodes again and again: see
    // ReplicaLayout. They are dealt lane by lane, so that keeping the nodes even keeps each of
    // their lanes even too.
    var holder = nodes.stream().filter(ViewBuilder::takesReplicas).findFirst().orElseThrow();
    var order =
        IntStream.range(0, shards)
            .mapToObj(Groups::ofShard)
            .sorted(comparingInt(group -> draft.laneOf(group, holder.getId())))
            .toList();
    // Among scattered shards, no two may be left whose nodes are the lightest. So the control
    // group then joins the first two, and the others make up for it.
    int beforeControl = draft.hasIdleMachines() ? Math.min(2, shards) : shards;
    order.subList(0, beforeControl).forEach(group -> layout.want(group, lightest(layout, group)));
    var control = new ControlPlacement(draft, layout);
    var voters = lightest(layout, Groups.CONTROL);
    layout.want(Groups.CONTROL, control.isCovered(voters) ? voters : control.best().orElseThrow());
    order.stream()
        .skip(beforeControl)
        .forEach(group -> layout.want(group, lightest(layout, group)));
    LeaderBalancer.spread(draft, _ -> 1);

    var initial = draft.build().toBuilder();
    for (var group : initial.getGroupsBuilderList()) {
      group
          .addAllInitialMembers(List.copyOf(group.getWantedList()))
          .setMoving(false)
          .clearJoining();
    }
    return initial.build();
  }

  private static List<String> lightest(ReplicaLayout layout, int group) {
    var voters = new ArrayList<String>();
    while (voters.size() < layout.size(group)) {
      voters.add(layout.bestBeside(group, voters, _ -> true).orElseThrow());
    }
    return voters;
  }
}
