package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Faults of disks. Each returns a description of what it did, and destroys at most one copy of any data.
 */
final class Disks {
  private static final Duration TO_RUN_OUT = Duration.ofSeconds(5);

  private Disks() {}

  static String wipe(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.folder(target.node()).wipe();
    clusterUnderTest.linger();
    clusterUnderTest.cluster.restart(target.node());
    return "wipe " + target;
  }

  static String rollBack(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    photograph(clusterUnderTest, target.node());
    clusterUnderTest.linger();
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.folder(target.node()).rollBack();
    clusterUnderTest.cluster.restart(target.node());
    clusterUnderTest.linger();
    return "roll " + target + " back to an image";
  }

  static String fill(ClusterUnderTest clusterUnderTest) throws IOException {
    var node =
        clusterUnderTest.any(clusterUnderTest.any(clusterUnderTest.layout().shards()).replicas());
    var folder = clusterUnderTest.folder(node);
    clusterUnderTest.cluster.kill(node);
    folder.moveToSmallDisk();
    clusterUnderTest.cluster.restart(node);
    // The load alone may fill the small disk before the node has warmed up.
    clusterUnderTest.require(
        "the cluster to recover",
        () -> clusterUnderTest.isCalm() || hasRunOutOfSpace(clusterUnderTest, node));
    if (clusterUnderTest.cluster.isRunning(node)) {
      clusterUnderTest.cluster.pause(node);
      folder.fill();
      clusterUnderTest.cluster.resume(node);
    }
    boolean stopped = Await.until(TO_RUN_OUT, () -> !clusterUnderTest.cluster.isRunning(node));
    clusterUnderTest.cluster.kill(node);
    folder.moveToLargeDisk();
    clusterUnderTest.cluster.restart(node);
    return "fill the disk of " + node + (stopped ? ", which stops itself" : ", which runs on");
  }

  private static boolean hasRunOutOfSpace(ClusterUnderTest clusterUnderTest, String node) {
    return !clusterUnderTest.cluster.isRunning(node)
        && clusterUnderTest.folder(node).isNearlyFull();
  }

  static String trapWithEmptyDisk(ClusterUnderTest clusterUnderTest) {
    var trap = Trap.around(clusterUnderTest);
    trap.spring(clusterUnderTest, DataFolder::wipe);
    // The laggards are a minority, and an empty disk counts for nothing.
    clusterUnderTest.lingerWithout(
        clusterUnderTest.nodesBut(trap.laggards()), List.of(trap.shard()));
    clusterUnderTest.firewall.heal();
    return trap.describe("is wiped");
  }

  /** An image may rightly count in a group that wrote nothing since, so no outage is certain. */
  static String trapWithOldDisk(ClusterUnderTest clusterUnderTest) {
    var trap = Trap.around(clusterUnderTest);
    photograph(clusterUnderTest, trap.forgetter());
    trap.spring(clusterUnderTest, DataFolder::rollBack);
    clusterUnderTest.linger();
    clusterUnderTest.firewall.heal();
    return trap.describe("is rolled back");
  }

  private static void photograph(ClusterUnderTest clusterUnderTest, String node) {
    clusterUnderTest.cluster.pause(node);
    clusterUnderTest.folder(node).takeImage();
    clusterUnderTest.cluster.resume(node);
  }

  /**
 * Tests that a lost disk does not count in an election. The laggards miss some commits, and the forgetter loses its disk. Together they are a majority without those commits, so they must wait for the other replicas and not elect a leader.
 */
  private record Trap(Group shard, List<String> laggards, String forgetter, List<String> keepers) {
    static Trap around(ClusterUnderTest clusterUnderTest) {
      var shard = clusterUnderTest.any(clusterUnderTest.layout().shards());
      var leader = shard.leader().orElseThrow();
      var all = new ArrayList<>(clusterUnderTest.shuffled(shard.replicas()));
      all.remove(leader);
      all.add(leader);
      int half = all.size() / 2;
      return new Trap(
          shard, all.subList(0, half), all.get(half), all.subList(half + 1, all.size()));
    }

    void spring(ClusterUnderTest clusterUnderTest, Consumer<DataFolder> loss) {
      clusterUnderTest.firewall.isolate(laggards);
      clusterUnderTest.linger();
      clusterUnderTest.cluster.kill(forgetter);
      clusterUnderTest.firewall.isolate(keepers);
      loss.accept(clusterUnderTest.folder(forgetter));
      clusterUnderTest.cluster.restart(forgetter);
      clusterUnderTest.require(forgetter + " to start", () -> clusterUnderTest.isLive(forgetter));
    }

    String describe(String loss) {
      return "trap %s: %s lag, %s %s, %s are cut off"
          .formatted(ClusterUnderTest.name(shard), laggards, forgetter, loss, keepers);
    }
  }
}
