package dev.fermata.proving.chaos.nemesis;

import dev.fermata.proving.driver.Layout.Group;
import dev.fermata.proving.driver.Patience;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Strikes at disks. Each says what it did, and none destroys more than one copy of anything. */
final class Disks {
  private static final Duration TO_RUN_OUT = Duration.ofSeconds(5);

  private Disks() {}

  static String wipe(Arena arena) {
    var target = Target.in(arena);
    arena.cluster.kill(target.node());
    arena.folder(target.node()).wipe();
    arena.linger();
    arena.cluster.restart(target.node());
    return "wipe " + target;
  }

  static String rollBack(Arena arena) {
    var target = Target.in(arena);
    photograph(arena, target.node());
    arena.linger();
    arena.cluster.kill(target.node());
    arena.folder(target.node()).rollBack();
    arena.cluster.restart(target.node());
    arena.linger();
    return "roll " + target + " back to an image";
  }

  static String fill(Arena arena) throws IOException {
    var node = arena.any(arena.any(arena.layout().shards()).replicas());
    var folder = arena.folder(node);
    arena.cluster.kill(node);
    folder.moveToSmallDisk();
    arena.cluster.restart(node);
    arena.awaitCalm();
    arena.cluster.pause(node);
    folder.fill();
    arena.cluster.resume(node);
    boolean stopped = Patience.until(TO_RUN_OUT, () -> !arena.cluster.isRunning(node));
    arena.cluster.kill(node);
    folder.moveToLargeDisk();
    arena.cluster.restart(node);
    return "fill the disk of " + node + (stopped ? ", which stops itself" : ", which runs on");
  }

  static String trapWithEmptyDisk(Arena arena) {
    var trap = Trap.around(arena);
    trap.spring(arena, Folder::wipe);
    // The laggards are a minority, and an empty disk counts for nothing.
    arena.lingerWithout(arena.nodesBut(trap.laggards()), List.of(trap.shard()));
    arena.firewall.heal();
    return trap.describe("is wiped");
  }

  /** An image may rightly count in a group that wrote nothing since, so no outage is certain. */
  static String trapWithOldDisk(Arena arena) {
    var trap = Trap.around(arena);
    photograph(arena, trap.forgetter());
    trap.spring(arena, Folder::rollBack);
    arena.linger();
    arena.firewall.heal();
    return trap.describe("is rolled back");
  }

  private static void photograph(Arena arena, String node) {
    arena.cluster.pause(node);
    arena.folder(node).takeImage();
    arena.cluster.resume(node);
  }

  /**
   * The laggards miss some commits, and the forgetter loses them. Together these are a majority,
   * which must wait for the keepers and not elect a leader.
   */
  private record Trap(Group shard, List<String> laggards, String forgetter, List<String> keepers) {
    static Trap around(Arena arena) {
      var shard = arena.any(arena.layout().shards());
      var leader = shard.leader().orElseThrow();
      var all = new ArrayList<>(arena.shuffled(shard.replicas()));
      all.remove(leader);
      all.add(leader);
      int half = all.size() / 2;
      return new Trap(
          shard, all.subList(0, half), all.get(half), all.subList(half + 1, all.size()));
    }

    void spring(Arena arena, Consumer<Folder> loss) {
      arena.firewall.isolate(laggards);
      arena.linger();
      arena.cluster.kill(forgetter);
      arena.firewall.isolate(keepers);
      loss.accept(arena.folder(forgetter));
      arena.cluster.restart(forgetter);
      arena.require(forgetter + " to start", () -> arena.isLive(forgetter));
    }

    String describe(String loss) {
      return "trap %s: %s lag, %s %s, %s are cut off"
          .formatted(Arena.name(shard), laggards, forgetter, loss, keepers);
    }
  }
}
