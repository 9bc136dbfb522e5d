package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.verification.simulation.load.SteadyTrade;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.LogWatch;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The simulation demands progress only once its faults are healed. Here a third of the nodes stay
 * frozen, as a lost zone does, and no purchase may wait for them. Run more with {@code -Dseeds=N}.
 */
class LongFreezeTest {
  private static final ClusterShape SHAPE =
      new ClusterShape(
          3,
          12,
          6,
          6,
          2,
          false,
          false,
          HomePolicy.DEFAULT,
          ControlTimings.REBUILD_AFTER_MILLIS,
          ClusterShape.Theme.PLAIN);

  private static final long FREEZE_MILLIS = 28_000;
  private static final long TIMEOUT_MILLIS = 120_000;

  /** A worker is given up after 1.75 s, and its home may first need a new leader. */
  private static final long MAX_WAIT_MILLIS = 4_000;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noPurchaseWaitsForAFrozenMinority(long seed) {
    var world = new World(seed, null);
    var samples = new ArrayList<SteadyTrade.Sample>();
    LogWatch.over(world, () -> samples.add(trade(world)));

    assertThat(world.failures()).isEmpty();
    assertThat(samples.getFirst().maxMillis()).isLessThanOrEqualTo(MAX_WAIT_MILLIS);
  }

  private static SteadyTrade.Sample trade(World world) {
    var fleet = new SimulatedCluster(world, SHAPE, SteadyTrade::services);
    var clients = new Clients(fleet);
    var trade = new SteadyTrade(world, clients, new SteadyTrade.Mix(50, 3, 0));
    fleet.bootstrap(clients, null);
    world.runUntil(clients::allAnswered, TIMEOUT_MILLIS);
    trade.open();
    world.runUntil(clients::allAnswered, TIMEOUT_MILLIS);
    world.runUntil(() -> false, 5_000);

    var random = SeededRandom.of(world);
    var victims = aMinorityOfEachGroup(fleet, random);
    clients.askOnly(fleet.all().stream().filter(node -> !victims.contains(node)).toList());
    long beganAt = world.scheduler.millis();
    trade.offer(150, 3_000);
    trade.offer(10, FREEZE_MILLIS + 8_000);
    for (var victim : victims) {
      long at = 1_500 + random.between(0, 300);
      world.scheduler.after(at, () -> victim.loops().forEach(MemoryLoop::pause));
      world.scheduler.after(at + FREEZE_MILLIS, () -> victim.loops().forEach(MemoryLoop::resume));
    }
    world.runUntil(() -> false, FREEZE_MILLIS + 8_000);
    world.runUntil(() -> trade.unserved() == 0, TIMEOUT_MILLIS);
    return trade.between(beganAt, Long.MAX_VALUE);
  }

  private static List<Computer> aMinorityOfEachGroup(SimulatedCluster fleet, SeededRandom random) {
    var victims = new ArrayList<Computer>();
    var candidates = new ArrayList<>(fleet.all());
    while (victims.size() < fleet.all().size() / 3 && !candidates.isEmpty()) {
      victims.add(candidates.remove(random.random().nextInt(candidates.size())));
      for (int group = 0; group <= fleet.lastGroup(); group++) {
        var replicas = fleet.replicasOf(group);
        if (2 * replicas.stream().filter(victims::contains).count() >= replicas.size()) {
          victims.removeLast();
        }
      }
    }
    return victims;
  }
}
