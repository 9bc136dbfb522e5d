package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.driver.Layout.Group;
import java.util.Comparator;
import java.util.List;

/** The node that a fault is aimed at, and its role in the cluster. */
record Target(String node, String role) {

  static Target in(Testbed testbed) {
    var layout = testbed.layout();
    var busiest = layout.shards().stream().max(Comparator.comparingLong(Group::committing));
    var worker = testbed.context.latestWorker().get();
    var targets =
        List.of(
            leaderOf(layout.sequencer()),
            leaderOf(testbed.any(layout.shards())),
            new Target(leaderOf(busiest.orElseThrow()).node(), "the busiest coordinator"),
            new Target(worker, "a worker"));
    return testbed.any(targets.stream().filter(t -> testbed.nodes().contains(t.node())).toList());
  }

  static Target leaderOf(Group group) {
    return new Target(group.leader().orElseThrow(), "the leader of " + Testbed.name(group));
  }

  @Override
  public String toString() {
    return node + " (" + role + ")";
  }
}
