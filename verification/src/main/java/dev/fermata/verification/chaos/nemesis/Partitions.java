package dev.fermata.verification.chaos.nemesis;

import java.util.List;

/** Faults of the network. Each returns a description of what it did. */
final class Partitions {
  private Partitions() {}

  static String isolate(Testbed testbed) {
    var target = Target.in(testbed);
    testbed.firewall.isolate(List.of(target.node()));
    testbed.waitForReaction();
    testbed.firewall.heal();
    return "cut off " + target;
  }

  static String oneWay(Testbed testbed) {
    var target = Target.in(testbed);
    boolean mute = testbed.random.nextBoolean();
    testbed.firewall.cut((from, to) -> target.node().equals(mute ? from : to));
    testbed.waitForReaction();
    testbed.firewall.heal();
    return "drop all that " + target + (mute ? " sends" : " is sent");
  }

  /** The others disagree on whether the target is alive. */
  static String partial(Testbed testbed) {
    var target = Target.in(testbed);
    var bridge = testbed.any(testbed.nodesBut(List.of(target.node())));
    testbed.firewall.cut(
        (from, to) ->
            List.of(from, to).contains(target.node()) && !List.of(from, to).contains(bridge));
    testbed.waitForReaction();
    testbed.firewall.heal();
    return "cut " + target + " off from all but " + bridge;
  }

  /** Each side has the majority of some groups, but only one can hand out positions. */
  static String split(Testbed testbed) {
    var nodes = testbed.shuffled(testbed.nodes());
    var side = nodes.subList(0, nodes.size() / 2);
    testbed.firewall.cut((from, to) -> side.contains(from) != side.contains(to));
    testbed.waitForReaction();
    testbed.firewall.heal();
    return "split " + side + " from the rest";
  }

  /** The leader keeps its clients, and for a while believes that it leads. */
  static String strandLeader(Testbed testbed) {
    var group = testbed.any(testbed.layout().groups());
    var leader = Target.leaderOf(group);
    var followers = group.replicas().stream().filter(node -> !node.equals(leader.node())).toList();
    testbed.firewall.isolate(followers);
    testbed.waitWithout(followers);
    testbed.firewall.heal();
    return "cut off every follower of " + leader;
  }
}
