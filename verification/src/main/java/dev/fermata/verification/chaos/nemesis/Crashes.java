package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Faults that kill, pause or restart processes. Each returns a description of what it did. */
final class Crashes {
  private static final int STARVED_SLICES = 50;

  private Crashes() {}

  static String kill(Testbed testbed) {
    var target = Target.in(testbed);
    testbed.cluster.kill(target.node());
    testbed.waitForReaction();
    testbed.cluster.restart(target.node());
    return "kill " + target;
  }

  static String stop(Testbed testbed) {
    var target = Target.in(testbed);
    testbed.cluster.stop(target.node());
    testbed.waitForReaction();
    testbed.cluster.restart(target.node());
    return "stop " + target + " in good order";
  }

  static String freeze(Testbed testbed) {
    var target = Target.in(testbed);
    testbed.cluster.pause(target.node());
    testbed.waitForReaction();
    testbed.cluster.resume(target.node());
    return "freeze " + target;
  }

  /**
   * Like a crowded machine, but for the nodes alone, so that the services still tell true times.
   */
  static String starve(Testbed testbed) {
    for (int slice = 0; slice < STARVED_SLICES; slice++) {
      var stopped = testbed.nodes().stream().filter(_ -> testbed.random.nextBoolean()).toList();
      stopped.forEach(testbed.cluster::pause);
      Await.sleep(Duration.ofMillis(testbed.random.nextLong(20, 200)));
      stopped.forEach(testbed.cluster::resume);
    }
    return "stop every node for half of the time, in short slices";
  }

  /** The successor dies while it is still finishing its predecessor's commits. */
  static String killSuccessorToo(Testbed testbed) {
    var shard = testbed.any(testbed.layout().shards());
    var first = Target.leaderOf(shard);
    testbed.cluster.kill(first.node());
    var second = testbed.await("a successor to " + first, () -> successor(testbed, shard));
    testbed.cluster.kill(second);
    testbed.waitWithout(List.of(first.node(), second));
    testbed.cluster.restart(first.node());
    testbed.cluster.restart(second);
    return "kill " + first + ", then its successor " + second;
  }

  static String takeMajority(Testbed testbed) {
    var group = testbed.any(testbed.layout().groups());
    var gone = testbed.shuffled(group.replicas()).subList(0, group.replicas().size() / 2 + 1);
    var frozen = gone.subList(1, gone.size());
    frozen.forEach(testbed.cluster::pause);
    testbed.cluster.kill(gone.getFirst());
    testbed.waitWithout(gone);
    frozen.forEach(testbed.cluster::resume);
    testbed.cluster.restart(gone.getFirst());
    return "take the majority of %s: kill %s, freeze %s"
        .formatted(Testbed.name(group), gone.getFirst(), frozen);
  }

  /** As near to a power cut as one machine gets: writes that were not synced survive it. */
  static String rebootAll(Testbed testbed) throws IOException {
    testbed.cluster.close();
    for (var node : testbed.nodes()) {
      testbed.folder(node).forgetMarks();
    }
    testbed.waitWithout(testbed.nodes());
    testbed.nodes().forEach(testbed.cluster::restart);
    return "kill every node, and delete the marks as a reboot would";
  }

  private static Optional<String> successor(Testbed testbed, Group shard) {
    var dead = shard.leader().orElseThrow();
    return testbed
        .layoutSeenBy(testbed.nodesBut(List.of(dead)).getFirst())
        .flatMap(layout -> layout.shard(shard.id()).leader())
        .filter(leader -> !leader.equals(dead));
  }
}
