package dev.fermata.verification.chaos.nemesis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout.Group;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Faults of disks. Each returns a description of what it did, and destroys at most one copy of any
 * data.
 */
final class Disks {
  private static final Duration TO_RUN_OUT = Duration.ofSeconds(5);
  private static final String ANY_CAUSE = "";
  private static final String NO_SPACE = "No space left on device";

  private Disks() {}

  static String wipe(Testbed testbed) {
    var target = Target.in(testbed);
    testbed.cluster.kill(target.node());
    testbed.folder(target.node()).wipe();
    testbed.waitForReaction();
    testbed.cluster.restart(target.node());
    return "wipe " + target;
  }

  static String rollBack(Testbed testbed) {
    var target = Target.in(testbed);
    takeImage(testbed, target.node());
    testbed.waitForReaction();
    testbed.cluster.kill(target.node());
    testbed.folder(target.node()).rollBack();
    testbed.cluster.restart(target.node());
    testbed.waitForReaction();
    return "roll " + target + " back to an image";
  }

  static String fill(Testbed testbed) throws IOException {
    var node = testbed.any(testbed.any(testbed.layout().shards()).replicas());
    var folder = testbed.folder(node);
    testbed.cluster.kill(node);
    folder.moveToSmallDisk();
    long earlierFailures = diskFailures(testbed, node, ANY_CAUSE);
    long earlierOverflows = diskFailures(testbed, node, NO_SPACE);
    testbed.cluster.restart(node);
    // The load alone may fill the small disk before the node has warmed up.
    testbed.require(
        "the cluster to recover",
        () -> testbed.isCalm() || hasRunOutOfSpace(testbed, node, earlierOverflows));
    if (testbed.cluster.isRunning(node)) {
      testbed.cluster.pause(node);
      folder.fill();
      testbed.cluster.resume(node);
    } else if (diskFailures(testbed, node, ANY_CAUSE) == earlierFailures) {
      throw new IllegalStateException(node + " has ended without reporting that its disk failed.");
    }
    boolean stopped = Await.until(TO_RUN_OUT, () -> !testbed.cluster.isRunning(node));
    testbed.cluster.kill(node);
    folder.moveToLargeDisk();
    testbed.cluster.restart(node);
    return "fill the disk of " + node + (stopped ? ", which stops itself" : ", which runs on");
  }

  /** How many lines of the node's log say that it stops because its disk has failed. */
  private static long diskFailures(Testbed testbed, String node, String cause) {
    try (var lines = Files.lines(Path.of(testbed.cluster.member(node).log()), ISO_8859_1)) {
      return lines
          .filter(line -> line.contains("The disk failed at") && line.contains(cause))
          .count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The disk need not look full afterwards, since RocksDB deletes a file that did not fit. */
  private static boolean hasRunOutOfSpace(Testbed testbed, String node, long earlierOverflows) {
    return !testbed.cluster.isRunning(node)
        && (testbed.folder(node).isNearlyFull()
            || diskFailures(testbed, node, NO_SPACE) > earlierOverflows);
  }

  static String trapWithEmptyDisk(Testbed testbed) {
    var trap = Trap.around(testbed);
    trap.spring(testbed, DataFolder::wipe);
    // The laggards are a minority, and an empty disk counts for nothing.
    testbed.waitWithout(testbed.nodesBut(trap.laggards()), List.of(trap.shard()));
    testbed.firewall.heal();
    return trap.describe("is wiped");
  }

  /** An image may rightly count in a group that wrote nothing since, so no outage is certain. */
  static String trapWithOldDisk(Testbed testbed) {
    var trap = Trap.around(testbed);
    takeImage(testbed, trap.forgetter());
    trap.spring(testbed, DataFolder::rollBack);
    testbed.waitForReaction();
    testbed.firewall.heal();
    return trap.describe("is rolled back");
  }

  private static void takeImage(Testbed testbed, String node) {
    testbed.cluster.pause(node);
    testbed.folder(node).takeImage();
    testbed.cluster.resume(node);
  }

  /**
   * Tests that a lost disk does not count in an election. The laggards miss some commits, and the
   * forgetter loses its disk. Together they are a majority without those commits, so they must wait
   * for the other replicas and not elect a leader.
   */
  private record Trap(
      Group shard, List<String> laggards, String forgetter, List<String> withDisks) {
    static Trap around(Testbed testbed) {
      var shard = testbed.any(testbed.layout().shards());
      var leader = shard.leader().orElseThrow();
      var all = new ArrayList<>(testbed.shuffled(shard.replicas()));
      all.remove(leader);
      all.add(leader);
      int half = all.size() / 2;
      return new Trap(
          shard, all.subList(0, half), all.get(half), all.subList(half + 1, all.size()));
    }

    void spring(Testbed testbed, Consumer<DataFolder> loss) {
      testbed.firewall.isolate(laggards);
      testbed.waitForReaction();
      testbed.cluster.kill(forgetter);
      testbed.firewall.isolate(withDisks);
      loss.accept(testbed.folder(forgetter));
      testbed.cluster.restart(forgetter);
      testbed.require(forgetter + " to start", () -> testbed.isLive(forgetter));
    }

    String describe(String loss) {
      return "trap %s: %s lag, %s %s, %s are cut off"
          .formatted(Testbed.name(shard), laggards, forgetter, loss, withDisks);
    }
  }
}
