package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.driver.Layout.Group;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Faults that kill, pause or restart processes. Each returns a description of what it did.
 */
final class Crashes {
  private Crashes() {}

  static String kill(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.linger();
    clusterUnderTest.cluster.restart(target.node());
    return "kill " + target;
  }

  static String stop(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.cluster.stop(target.node());
    clusterUnderTest.linger();
    clusterUnderTest.cluster.restart(target.node());
    return "stop " + target + " in good order";
  }

  static String freeze(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.cluster.pause(target.node());
    clusterUnderTest.linger();
    clusterUnderTest.cluster.resume(target.node());
    return "freeze " + target;
  }

  /** The successor dies while it is still finishing its predecessor's commits. */
  static String killSuccessorToo(ClusterUnderTest clusterUnderTest) {
    var shard = clusterUnderTest.any(clusterUnderTest.layout().shards());
    var first = Target.leaderOf(shard);
    clusterUnderTest.cluster.kill(first.node());
    var second =
        clusterUnderTest.await("a successor to " + first, () -> successor(clusterUnderTest, shard));
    clusterUnderTest.cluster.kill(second);
    clusterUnderTest.lingerWithout(List.of(first.node(), second));
    clusterUnderTest.cluster.restart(first.node());
    clusterUnderTest.cluster.restart(second);
    return "kill " + first + ", then its successor " + second;
  }

  static String takeMajority(ClusterUnderTest clusterUnderTest) {
    var group = clusterUnderTest.any(clusterUnderTest.layout().groups());
    var gone =
        clusterUnderTest.shuffled(group.replicas()).subList(0, group.replicas().size() / 2 + 1);
    var frozen = gone.subList(1, gone.size());
    frozen.forEach(clusterUnderTest.cluster::pause);
    clusterUnderTest.cluster.kill(gone.getFirst());
    clusterUnderTest.lingerWithout(gone);
    frozen.forEach(clusterUnderTest.cluster::resume);
    clusterUnderTest.cluster.restart(gone.getFirst());
    return "take the majority of %s: kill %s, freeze %s"
        .formatted(ClusterUnderTest.name(group), gone.getFirst(), frozen);
  }

  /** As near to a power cut as one machine gets: writes that were not synced survive it. */
  static String rebootAll(ClusterUnderTest clusterUnderTest) throws IOException {
    clusterUnderTest.cluster.close();
    for (var node : clusterUnderTest.nodes()) {
      clusterUnderTest.folder(node).forgetMarks();
    }
    clusterUnderTest.lingerWithout(clusterUnderTest.nodes());
    clusterUnderTest.nodes().forEach(clusterUnderTest.cluster::restart);
    return "kill every node, and delete the marks as a reboot would";
  }

  private static Optional<String> successor(ClusterUnderTest clusterUnderTest, Group shard) {
    var dead = shard.leader().orElseThrow();
    return clusterUnderTest
        .layoutSeenBy(clusterUnderTest.nodesBut(List.of(dead)).getFirst())
        .flatMap(layout -> layout.shard(shard.id()).leader())
        .filter(leader -> !leader.equals(dead));
  }
}
