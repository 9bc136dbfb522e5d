package dev.fermata.verification.simulation.world;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.verification.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells the history when a group surely had no majority, so that no commit may need it. */
final class Outages {
  private record Beginning(long micros, ShardMap map) {}

  /** A key or a home that resharding moves. */
  private record Mover(boolean home, String name, String hashed) {}

  private final SimulatedCluster fleet;
  private final Map<Integer, Beginning> since = new TreeMap<>();
  private final List<Mover> movers = new ArrayList<>();

  Outages(SimulatedCluster fleet) {
    this.fleet = fleet;
  }

  void place(boolean home, String name, String hashed) {
    fleet
        .shape
        .fixedShardOf(hashed)
        .ifPresentOrElse(
            shard -> fleet.world.record(new Event.Placement(home, name, shard)),
            () -> movers.add(new Mover(home, name, hashed)));
  }

  /** The voters of a group that is moving are not certain, so no outage is recorded for it. */
  void begin() {
    var view = fleet.view();
    for (int group = 0; group < view.getGroupsCount(); group++) {
      var replicas = fleet.replicasOf(group);
      long up = replicas.stream().filter(fleet::isUp).count();
      if (2 * up < replicas.size() && !view.getGroups(group).getMoving()) {
        since.putIfAbsent(group, new Beginning(fleet.world.micros(), ShardMap.of(view)));
      }
    }
  }

  void end() {
    since.forEach(
        (group, began) -> {
          int shard = Groups.shardOfGroup(group);
          var loss = new Event.LostMajority(shard, began.micros(), fleet.world.micros());
          fleet.world.record(loss);
          // A key never returns to a shard, so it was there all the time if it was at both ends.
          var map = ShardMap.of(fleet.view());
          for (var mover : movers) {
            if (began.map().shardOf(mover.hashed()) == shard
                && map.shardOf(mover.hashed()) == shard) {
              fleet.world.record(new Event.PlacementDuring(mover.home(), mover.name(), loss));
            }
          }
          fleet.world.reach(CoveragePoint.LOST_MAJORITY);
        });
    since.clear();
  }
}
