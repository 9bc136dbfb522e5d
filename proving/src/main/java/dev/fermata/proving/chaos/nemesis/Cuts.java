package dev.fermata.proving.chaos.nemesis;

import java.util.List;

/** Strikes at the network. Each says what it did. */
final class Cuts {
  private Cuts() {}

  static String isolate(Arena arena) {
    var target = Target.in(arena);
    arena.firewall.isolate(List.of(target.node()));
    arena.linger();
    arena.firewall.heal();
    return "cut off " + target;
  }

  static String oneWay(Arena arena) {
    var target = Target.in(arena);
    boolean mute = arena.random.nextBoolean();
    arena.firewall.cut((from, to) -> target.node().equals(mute ? from : to));
    arena.linger();
    arena.firewall.heal();
    return "drop all that " + target + (mute ? " sends" : " is sent");
  }

  /** The others disagree on whether the target is alive. */
  static String partial(Arena arena) {
    var target = Target.in(arena);
    var bridge = arena.any(arena.nodesBut(List.of(target.node())));
    arena.firewall.cut(
        (from, to) ->
            List.of(from, to).contains(target.node()) && !List.of(from, to).contains(bridge));
    arena.linger();
    arena.firewall.heal();
    return "cut " + target + " off from all but " + bridge;
  }

  /** Each side has the majority of some groups, but only one can hand out positions. */
  static String split(Arena arena) {
    var nodes = arena.shuffled(arena.nodes());
    var side = nodes.subList(0, nodes.size() / 2);
    arena.firewall.cut((from, to) -> side.contains(from) != side.contains(to));
    arena.linger();
    arena.firewall.heal();
    return "split " + side + " from the rest";
  }

  /** The leader keeps its clients, and for a while believes that it leads. */
  static String strandLeader(Arena arena) {
    var group = arena.any(arena.layout().groups());
    var leader = Target.leaderOf(group);
    var followers = group.replicas().stream().filter(node -> !node.equals(leader.node())).toList();
    arena.firewall.isolate(followers);
    arena.lingerWithout(followers);
    arena.firewall.heal();
    return "cut off every follower of " + leader;
  }
}
