package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.history.Json;
import java.net.URI;
import java.util.List;

/** Faults that make replicas move between nodes. Each returns a description of what it did. */
final class Moves {
  private static final int NEW_SHARDS = 3;

  private Moves() {}

  /** A leader dies while replicas are on their way to the newcomer. */
  static String add(Testbed testbed) {
    var newcomer = join(testbed);
    var target = Target.in(testbed);
    testbed.cluster.kill(target.node());
    testbed.waitForReaction();
    testbed.cluster.restart(target.node());
    testbed.require(newcomer + " to get a replica", () -> holdsReplicas(testbed, newcomer));
    return "add " + newcomer + ", and kill " + target + " meanwhile";
  }

  /** A drained node must be needed for nothing, so its disk is thrown away. */
  static String drain(Testbed testbed) {
    makeRoom(testbed);
    var target = Target.in(testbed);
    var other = testbed.any(testbed.nodesBut(List.of(target.node())));
    var path = "/v1/admin/drains/" + target.node();
    testbed.require(
        target + " to drain",
        () ->
            testbed
                .change(other, "PUT", path, "")
                .filter(body -> Json.parse(body).path("replicas").asInt() == 0)
                .isPresent());
    testbed.cluster.kill(target.node());
    testbed.folder(target.node()).wipe();
    testbed.cluster.restart(target.node());
    testbed.require(
        target + " to be taken back", () -> testbed.change(other, "DELETE", path, "").isPresent());
    testbed.require(target + " to get a replica", () -> holdsReplicas(testbed, target.node()));
    return "drain " + target + ", and take it back with an empty disk";
  }

  /**
   * Keeps a node down until its replicas are rebuilt elsewhere. It then returns with the old data.
   */
  static String stayDownUntilRebuilt(Testbed testbed) {
    makeRoom(testbed);
    var target = Target.in(testbed);
    testbed.cluster.kill(target.node());
    testbed.require(
        "the replicas of " + target + " to be rebuilt",
        () -> !holdsReplicas(testbed, target.node()));
    testbed.cluster.restart(target.node());
    testbed.require(target + " to get a replica", () -> holdsReplicas(testbed, target.node()));
    return "kill " + target + " until its replicas are rebuilt elsewhere";
  }

  static String reshard(Testbed testbed) {
    var target = Target.in(testbed);
    var other = testbed.any(testbed.nodesBut(List.of(target.node())));
    int before =
        testbed.await(other + " to answer", () -> testbed.layoutSeenBy(other)).shards().size();
    int shards = before + NEW_SHARDS;
    var body = "{\"shards\": " + shards + "}";
    testbed.require(
        "resharding to begin",
        () -> testbed.change(other, "PUT", "/v1/admin/shards", body).isPresent());
    testbed.cluster.kill(target.node());
    testbed.require(
        shards + " shards to serve",
        () -> testbed.layoutSeenBy(other).filter(it -> it.shards().size() == shards).isPresent());
    testbed.cluster.restart(target.node());
    return "reshard from %d to %d, and kill %s as that begins".formatted(before, shards, target);
  }

  /** Replicas can leave a node only if there is another for them to go to. */
  private static void makeRoom(Testbed testbed) {
    if (testbed.nodes().size() == testbed.replicas) {
      var _ = join(testbed);
      testbed.awaitCalm();
    }
  }

  private static String join(Testbed testbed) {
    var newcomer = testbed.cluster.add(Nemesis.host(testbed.nodes().size()));
    testbed.context.onNewNode().accept(URI.create(newcomer.http()));
    testbed.require(newcomer.id() + " to join", () -> testbed.isReady(newcomer.id()));
    return newcomer.id();
  }

  private static boolean holdsReplicas(Testbed testbed, String node) {
    var witness = testbed.nodesBut(List.of(node)).getFirst();
    var layout = testbed.await(witness + " to answer", () -> testbed.layoutSeenBy(witness));
    return layout.shards().stream().anyMatch(shard -> shard.replicas().contains(node));
  }
}
