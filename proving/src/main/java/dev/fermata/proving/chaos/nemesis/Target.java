package dev.fermata.proving.chaos.nemesis;

import dev.fermata.proving.driver.Layout.Group;
import java.util.Comparator;
import java.util.List;

/** A node that is worth hitting, and why. */
record Target(String node, String role) {

  static Target in(Arena arena) {
    var layout = arena.layout();
    var busiest = layout.shards().stream().max(Comparator.comparingLong(Group::committing));
    var worker = arena.scene.latestWorker().get();
    var targets =
        List.of(
            leaderOf(layout.sequencer()),
            leaderOf(arena.any(layout.shards())),
            new Target(leaderOf(busiest.orElseThrow()).node(), "the busiest coordinator"),
            new Target(worker, "a worker"));
    return arena.any(targets.stream().filter(t -> arena.nodes().contains(t.node())).toList());
  }

  static Target leaderOf(Group group) {
    return new Target(group.leader().orElseThrow(), "the leader of " + Arena.name(group));
  }

  @Override
  public String toString() {
    return node + " (" + role + ")";
  }
}
