package dev.fermata.proving.chaos.nemesis;

import dev.fermata.proving.driver.Layout.Group;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Strikes at processes. Each says what it did. */
final class Crashes {
  private Crashes() {}

  static String kill(Arena arena) {
    var target = Target.in(arena);
    arena.cluster.kill(target.node());
    arena.linger();
    arena.cluster.restart(target.node());
    return "kill " + target;
  }

  static String stop(Arena arena) {
    var target = Target.in(arena);
    arena.cluster.stop(target.node());
    arena.linger();
    arena.cluster.restart(target.node());
    return "stop " + target + " in good order";
  }

  static String freeze(Arena arena) {
    var target = Target.in(arena);
    arena.cluster.pause(target.node());
    arena.linger();
    arena.cluster.resume(target.node());
    return "freeze " + target;
  }

  /** The successor dies while it is still finishing its predecessor's commits. */
  static String killSuccessorToo(Arena arena) {
    var shard = arena.any(arena.layout().shards());
    var first = Target.leaderOf(shard);
    arena.cluster.kill(first.node());
    var second = arena.await("a successor to " + first, () -> successor(arena, shard));
    arena.cluster.kill(second);
    arena.lingerWithout(List.of(first.node(), second));
    arena.cluster.restart(first.node());
    arena.cluster.restart(second);
    return "kill " + first + ", then its successor " + second;
  }

  static String takeMajority(Arena arena) {
    var group = arena.any(arena.layout().groups());
    var gone = arena.shuffled(group.replicas()).subList(0, group.replicas().size() / 2 + 1);
    var frozen = gone.subList(1, gone.size());
    frozen.forEach(arena.cluster::pause);
    arena.cluster.kill(gone.getFirst());
    arena.lingerWithout(gone);
    frozen.forEach(arena.cluster::resume);
    arena.cluster.restart(gone.getFirst());
    return "take the majority of %s: kill %s, freeze %s"
        .formatted(Arena.name(group), gone.getFirst(), frozen);
  }

  /** As near to a power cut as one machine gets: writes that were not synced survive it. */
  static String rebootAll(Arena arena) throws IOException {
    arena.cluster.close();
    for (var node : arena.nodes()) {
      arena.folder(node).forgetMarks();
    }
    arena.lingerWithout(arena.nodes());
    arena.nodes().forEach(arena.cluster::restart);
    return "kill every node, and delete the marks as a reboot would";
  }

  private static Optional<String> successor(Arena arena, Group shard) {
    var dead = shard.leader().orElseThrow();
    return arena
        .layoutSeenBy(arena.nodesBut(List.of(dead)).getFirst())
        .flatMap(layout -> layout.shard(shard.id()).leader())
        .filter(leader -> !leader.equals(dead));
  }
}
