package dev.fermata.verification.chaos.nemesis;

import java.util.List;

/**
 * Faults of the network. Each returns a description of what it did.
 */
final class Partitions {
  private Partitions() {}

  static String isolate(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.firewall.isolate(List.of(target.node()));
    clusterUnderTest.linger();
    clusterUnderTest.firewall.heal();
    return "cut off " + target;
  }

  static String oneWay(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    boolean mute = clusterUnderTest.random.nextBoolean();
    clusterUnderTest.firewall.cut((from, to) -> target.node().equals(mute ? from : to));
    clusterUnderTest.linger();
    clusterUnderTest.firewall.heal();
    return "drop all that " + target + (mute ? " sends" : " is sent");
  }

  /** The others disagree on whether the target is alive. */
  static String partial(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    var bridge = clusterUnderTest.any(clusterUnderTest.nodesBut(List.of(target.node())));
    clusterUnderTest.firewall.cut(
        (from, to) ->
            List.of(from, to).contains(target.node()) && !List.of(from, to).contains(bridge));
    clusterUnderTest.linger();
    clusterUnderTest.firewall.heal();
    return "cut " + target + " off from all but " + bridge;
  }

  /** Each side has the majority of some groups, but only one can hand out positions. */
  static String split(ClusterUnderTest clusterUnderTest) {
    var nodes = clusterUnderTest.shuffled(clusterUnderTest.nodes());
    var side = nodes.subList(0, nodes.size() / 2);
    clusterUnderTest.firewall.cut((from, to) -> side.contains(from) != side.contains(to));
    clusterUnderTest.linger();
    clusterUnderTest.firewall.heal();
    return "split " + side + " from the rest";
  }

  /** The leader keeps its clients, and for a while believes that it leads. */
  static String strandLeader(ClusterUnderTest clusterUnderTest) {
    var group = clusterUnderTest.any(clusterUnderTest.layout().groups());
    var leader = Target.leaderOf(group);
    var followers = group.replicas().stream().filter(node -> !node.equals(leader.node())).toList();
    clusterUnderTest.firewall.isolate(followers);
    clusterUnderTest.lingerWithout(followers);
    clusterUnderTest.firewall.heal();
    return "cut off every follower of " + leader;
  }
}
