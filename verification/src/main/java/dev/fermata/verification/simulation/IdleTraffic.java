package dev.fermata.verification.simulation;

import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.view.Views;
import dev.fermata.verification.simulation.load.Services;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.Links;
import dev.fermata.verification.simulation.world.LogWatch;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Measures what a cluster sends with nothing to do: during its bootstrap, and then when idle. Rates
 * are packets a second, sent and received.
 *
 * @param bootstrapMillis until every group is led from where it should be
 * @param bareRate of the busiest node that has no replica
 * @param replicaRate of the busiest that has replicas of shards alone
 * @param controlRate of the control group's leader
 * @param maxPeers how many others the best connected of the nodes without replicas talks to
 */
public record IdleTraffic(
    int nodes,
    int shards,
    long bootstrapMillis,
    long bootstrapPackets,
    long bootstrapBytes,
    long elections,
    long bareRate,
    long replicaRate,
    long controlRate,
    long maxPeers) {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long SETTLING_MILLIS = 15_000;
  private static final int IDLE_SECONDS = 10;

  private static final class Meter implements Links.LinkFault {
    final Map<String, Long> packets = new HashMap<>();
    final Map<String, Set<String>> peers = new HashMap<>();
    long total;
    long bytes;

    @Override
    public long[] alter(String from, String to, Packet packet, long[] delaysMicros) {
      total++;
      bytes += packet.getSerializedSize();
      count(from, to);
      count(to, from);
      return delaysMicros;
    }

    void count(String node, String peer) {
      packets.merge(node, 1L, Long::sum);
      peers.computeIfAbsent(node, _ -> new HashSet<>()).add(peer);
    }

    long highestRate(List<Computer> among) {
      return among.stream()
          .mapToLong(c -> packets.getOrDefault(c.id, 0L) / IDLE_SECONDS)
          .max()
          .orElse(0);
    }

    long maxPeers(List<Computer> among) {
      return among.stream()
          .mapToLong(c -> peers.getOrDefault(c.id, Set.of()).size())
          .max()
          .orElse(0);
    }
  }

  /** Founds a cluster with three replicas of each shard, and listens. */
  public static IdleTraffic measure(int nodes, int shards) {
    var world = new World(1, null);
    var measured = new ArrayList<IdleTraffic>();
    var shape =
        new ClusterShape(
            3,
            nodes,
            0,
            shards,
            1,
            false,
            false,
            HomePolicy.DEFAULT,
            ControlTimings.REBUILD_AFTER_MILLIS,
            ClusterShape.Theme.PLAIN);
    LogWatch.over(
        world,
        () ->
            measured.add(
                measure(new SimulatedCluster(world, shape, new Services(world)::seenFrom))));
    if (world.hasFailed()) {
      throw new IllegalStateException(world.failures().getFirst());
    }
    return measured.getFirst();
  }

  private static IdleTraffic measure(SimulatedCluster fleet) {
    var world = fleet.world;
    var founding = new Meter();
    var stopMetering = fleet.links.impose(founding);
    fleet.bootstrap(new Clients(fleet), null);
    while (!isInPlace(fleet) && !world.hasFailed()) {
      world.scheduler.runFor(50);
      if (world.scheduler.millis() > TIMEOUT_MILLIS) {
        world.fail(Check.FINISHES, "the leads are not in place");
      }
    }
    long bootstrapMillis = world.scheduler.millis();
    stopMetering.run();
    world.scheduler.runFor(SETTLING_MILLIS);
    var idle = new Meter();
    fleet.links.impose(idle);
    world.scheduler.runFor(IDLE_SECONDS * 1_000L);
    var bare = holding(fleet, List::isEmpty);
    return new IdleTraffic(
        fleet.shape.stores(),
        fleet.shape.shards(),
        bootstrapMillis,
        founding.total,
        founding.bytes,
        world.counts().getOrDefault(CoveragePoint.ELECTION, 0L),
        idle.highestRate(bare),
        idle.highestRate(
            holding(fleet, groups -> !groups.isEmpty() && !groups.contains(Groups.CONTROL))),
        idle.highestRate(fleet.leadersOf(Groups.CONTROL)),
        idle.maxPeers(bare));
  }

  private static boolean isInPlace(SimulatedCluster fleet) {
    var view = fleet.view();
    return Views.isBootstrapped(view)
        && IntStream.range(0, view.getGroupsCount())
            .allMatch(
                g ->
                    fleet.leadersOf(g).contains(fleet.get(view.getGroups(g).getPreferredLeader())));
  }

  private static List<Computer> holding(SimulatedCluster fleet, Predicate<List<Integer>> groups) {
    var view = fleet.view();
    return fleet.all().stream().filter(c -> groups.test(Views.groupsOn(view, c.id))).toList();
  }

  @Override
  public String toString() {
    return """
        %d nodes and %d shards were founded in %,d ms, with %,d packets, %,d bytes and %d elections.
        Packets a second at rest: %,d without a replica (to %d peers), %,d with one, %,d as control leader.\
        """
        .formatted(
            nodes,
            shards,
            bootstrapMillis,
            bootstrapPackets,
            bootstrapBytes,
            elections,
            bareRate,
            maxPeers,
            replicaRate,
            controlRate);
  }
}
