package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.history.Json;
import java.net.URI;
import java.util.List;

/**
 * Faults that make replicas move between nodes. Each returns a description of what it did.
 */
final class Moves {
  private static final int NEW_SHARDS = 3;

  private Moves() {}

  /** A leader dies while replicas are on their way to the newcomer. */
  static String add(ClusterUnderTest clusterUnderTest) {
    var newcomer = join(clusterUnderTest);
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.linger();
    clusterUnderTest.cluster.restart(target.node());
    clusterUnderTest.require(
        newcomer + " to get a replica", () -> holdsReplicas(clusterUnderTest, newcomer));
    return "add " + newcomer + ", and kill " + target + " meanwhile";
  }

  /** A drained node must be needed for nothing, so its disk is thrown away. */
  static String drain(ClusterUnderTest clusterUnderTest) {
    makeRoom(clusterUnderTest);
    var target = Target.in(clusterUnderTest);
    var other = clusterUnderTest.any(clusterUnderTest.nodesBut(List.of(target.node())));
    var path = "/v1/admin/drains/" + target.node();
    clusterUnderTest.require(
        target + " to drain",
        () ->
            clusterUnderTest
                .ask(other, "PUT", path)
                .filter(body -> Json.parse(body).path("replicas").asInt() == 0)
                .isPresent());
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.folder(target.node()).wipe();
    clusterUnderTest.cluster.restart(target.node());
    clusterUnderTest.require(
        target + " to be taken back",
        () -> clusterUnderTest.ask(other, "DELETE", path).isPresent());
    clusterUnderTest.require(
        target + " to get a replica", () -> holdsReplicas(clusterUnderTest, target.node()));
    return "drain " + target + ", and take it back with an empty disk";
  }

  /**
 * Keeps a node down until its replicas are rebuilt elsewhere. It then returns with the old data.
 */
  static String outstay(ClusterUnderTest clusterUnderTest) {
    makeRoom(clusterUnderTest);
    var target = Target.in(clusterUnderTest);
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.require(
        "the replicas of " + target + " to be rebuilt",
        () -> !holdsReplicas(clusterUnderTest, target.node()));
    clusterUnderTest.cluster.restart(target.node());
    clusterUnderTest.require(
        target + " to get a replica", () -> holdsReplicas(clusterUnderTest, target.node()));
    return "kill " + target + " until its replicas are rebuilt elsewhere";
  }

  static String reshard(ClusterUnderTest clusterUnderTest) {
    var target = Target.in(clusterUnderTest);
    var other = clusterUnderTest.any(clusterUnderTest.nodesBut(List.of(target.node())));
    int before =
        clusterUnderTest
            .await(other + " to answer", () -> clusterUnderTest.layoutSeenBy(other))
            .shards()
            .size();
    int shards = before + NEW_SHARDS;
    var body = "{\"shards\": " + shards + "}";
    clusterUnderTest.require(
        "resharding to begin",
        () -> clusterUnderTest.ask(other, "PUT", "/v1/admin/shards", body).isPresent());
    clusterUnderTest.cluster.kill(target.node());
    clusterUnderTest.require(
        shards + " shards to serve",
        () ->
            clusterUnderTest
                .layoutSeenBy(other)
                .filter(it -> it.shards().size() == shards)
                .isPresent());
    clusterUnderTest.cluster.restart(target.node());
    return "reshard from %d to %d, and kill %s as that begins".formatted(before, shards, target);
  }

  /** Replicas can leave a node only if there is another for them to go to. */
  private static void makeRoom(ClusterUnderTest clusterUnderTest) {
    if (clusterUnderTest.nodes().size() == clusterUnderTest.replicas) {
      var _ = join(clusterUnderTest);
      clusterUnderTest.awaitCalm();
    }
  }

  private static String join(ClusterUnderTest clusterUnderTest) {
    var newcomer = clusterUnderTest.cluster.add(Nemesis.host(clusterUnderTest.nodes().size()));
    clusterUnderTest.context.onNewNode().accept(URI.create(newcomer.http()));
    clusterUnderTest.require(
        newcomer.id() + " to join", () -> clusterUnderTest.isReady(newcomer.id()));
    return newcomer.id();
  }

  private static boolean holdsReplicas(ClusterUnderTest clusterUnderTest, String node) {
    var witness = clusterUnderTest.nodesBut(List.of(node)).getFirst();
    var layout =
        clusterUnderTest.await(
            witness + " to answer", () -> clusterUnderTest.layoutSeenBy(witness));
    return layout.shards().stream().anyMatch(shard -> shard.replicas().contains(node));
  }
}
