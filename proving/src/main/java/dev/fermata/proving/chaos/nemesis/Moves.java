package dev.fermata.proving.chaos.nemesis;

import dev.fermata.proving.history.Json;
import java.net.URI;
import java.util.List;

/** Strikes that make replicas move. Each says what it did. */
final class Moves {
  private static final int NEW_SHARDS = 3;

  private Moves() {}

  /** A leader dies while replicas are on their way to the newcomer. */
  static String add(Arena arena) {
    var newcomer = join(arena);
    var target = Target.in(arena);
    arena.cluster.kill(target.node());
    arena.linger();
    arena.cluster.restart(target.node());
    arena.require(newcomer + " to get a replica", () -> holdsReplicas(arena, newcomer));
    return "add " + newcomer + ", and kill " + target + " meanwhile";
  }

  /** A drained node must be needed for nothing, so its disk is thrown away. */
  static String drain(Arena arena) {
    makeRoom(arena);
    var target = Target.in(arena);
    var other = arena.any(arena.nodesBut(List.of(target.node())));
    var path = "/v1/admin/drains/" + target.node();
    arena.require(
        target + " to drain",
        () ->
            arena
                .ask(other, "PUT", path)
                .filter(body -> Json.parse(body).path("replicas").asInt() == 0)
                .isPresent());
    arena.cluster.kill(target.node());
    arena.folder(target.node()).wipe();
    arena.cluster.restart(target.node());
    arena.require(target + " to be taken back", () -> arena.ask(other, "DELETE", path).isPresent());
    arena.require(target + " to get a replica", () -> holdsReplicas(arena, target.node()));
    return "drain " + target + ", and take it back with an empty disk";
  }

  /** The node returns with a disk full of groups that have gone on without it. */
  static String outstay(Arena arena) {
    makeRoom(arena);
    var target = Target.in(arena);
    arena.cluster.kill(target.node());
    arena.require(
        "the replicas of " + target + " to be rebuilt", () -> !holdsReplicas(arena, target.node()));
    arena.cluster.restart(target.node());
    arena.require(target + " to get a replica", () -> holdsReplicas(arena, target.node()));
    return "kill " + target + " until its replicas are rebuilt elsewhere";
  }

  static String reshard(Arena arena) {
    var target = Target.in(arena);
    var other = arena.any(arena.nodesBut(List.of(target.node())));
    int before = arena.await(other + " to answer", () -> arena.layoutSeenBy(other)).shards().size();
    int shards = before + NEW_SHARDS;
    var body = "{\"shards\": " + shards + "}";
    arena.require(
        "resharding to begin", () -> arena.ask(other, "PUT", "/v1/admin/shards", body).isPresent());
    arena.cluster.kill(target.node());
    arena.require(
        shards + " shards to serve",
        () -> arena.layoutSeenBy(other).filter(it -> it.shards().size() == shards).isPresent());
    arena.cluster.restart(target.node());
    return "reshard from %d to %d, and kill %s as that begins".formatted(before, shards, target);
  }

  /** Replicas can leave a node only if there is another for them to go to. */
  private static void makeRoom(Arena arena) {
    if (arena.nodes().size() == arena.replicas) {
      var _ = join(arena);
      arena.awaitCalm();
    }
  }

  private static String join(Arena arena) {
    var newcomer = arena.cluster.add(Nemesis.host(arena.nodes().size()));
    arena.scene.onNewNode().accept(URI.create(newcomer.http()));
    arena.require(newcomer.id() + " to join", () -> arena.isReady(newcomer.id()));
    return newcomer.id();
  }

  private static boolean holdsReplicas(Arena arena, String node) {
    var witness = arena.nodesBut(List.of(node)).getFirst();
    var layout = arena.await(witness + " to answer", () -> arena.layoutSeenBy(witness));
    return layout.shards().stream().anyMatch(shard -> shard.replicas().contains(node));
  }
}
