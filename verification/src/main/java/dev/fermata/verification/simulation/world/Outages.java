package dev.fermata.verification.simulation.world;

import dev.fermata.core.rpc.Groups;
import dev.fermata.verification.history.Event;
import java.util.Map;
import java.util.TreeMap;

/** Tells the history when a group surely had no majority, so that no commit may need it. */
final class Outages {
  private final SimulatedCluster fleet;
  private final Map<Integer, Long> since = new TreeMap<>();

  Outages(SimulatedCluster fleet) {
    this.fleet = fleet;
  }

  /** The voters of a group that is moving are not certain, so no outage is recorded for it. */
  void begin() {
    var view = fleet.view();
    for (int group = 0; group < view.getGroupsCount(); group++) {
      var replicas = fleet.replicasOf(group);
      long up = replicas.stream().filter(fleet::isUp).count();
      if (2 * up < replicas.size() && !view.getGroups(group).getMoving()) {
        since.putIfAbsent(group, fleet.world.micros());
      }
    }
  }

  void end() {
    since.forEach(
        (group, beganAt) -> {
          int shard = Groups.shardOfGroup(group);
          fleet.world.record(new Event.LostMajority(shard, beganAt, fleet.world.micros()));
          fleet.world.reach(CoveragePoint.LOST_MAJORITY);
        });
    since.clear();
  }
}
