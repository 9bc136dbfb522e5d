package dev.fermata.proving.simulation;

import dev.fermata.core.route.Outcome;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.proving.checker.Checker;
import dev.fermata.proving.checker.Limits;
import dev.fermata.proving.history.History;
import dev.fermata.proving.simulation.load.BackupClient;
import dev.fermata.proving.simulation.load.Clientele;
import dev.fermata.proving.simulation.load.LargeChannel;
import dev.fermata.proving.simulation.load.Models;
import dev.fermata.proving.simulation.load.Services;
import dev.fermata.proving.simulation.storm.Storm;
import dev.fermata.proving.simulation.world.Check;
import dev.fermata.proving.simulation.world.Clients;
import dev.fermata.proving.simulation.world.Computer;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.proving.simulation.world.LogWatch;
import dev.fermata.proving.simulation.world.Path;
import dev.fermata.proving.simulation.world.Shape;
import dev.fermata.proving.simulation.world.World;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster is founded, works through a storm, heals, and is judged. */
public final class Simulation {
  private static final long PATIENCE_MILLIS = 180_000;
  private static final int LEAST_COMMITS = 15;
  private static final int RESHARD_POLL_MILLIS = 500;
  private static final int WAITS_SHOWN = 8;

  private final World world;
  private final History history;
  private final Dice dice;
  private final Fleet fleet;
  private final Clients clients;
  private final Clientele clientele;
  private final LargeChannel largeChannel;
  private final Storm storm;
  private final Inquest inquest;
  private final Services services;
  private final BackupClient backup;

  private Simulation(World world, Shape shape) {
    this.services = new Services(world);
    this.world = world;
    this.history = world.history();
    this.dice = Dice.of(world);
    this.fleet = new Fleet(world, shape, services::seenFrom);
    this.clients = new Clients(fleet);
    this.clientele = new Clientele(fleet, clients, services);
    this.storm = new Storm(fleet, clients);
    this.inquest = new Inquest(fleet);
    this.largeChannel = new LargeChannel(fleet, clients);
    this.backup = new BackupClient(fleet, clients);
  }

  public static Report run(long seed) {
    return run(seed, null);
  }

  /** Runs a seed, and tells the trace of every fault, request, command and event. */
  public static Report run(long seed, @Nullable Consumer<String> trace) {
    var world = new World(seed, trace);
    var simulation = new Simulation(world, Shape.draw(Dice.of(world)));
    LogWatch.over(world, simulation::live);
    return simulation.judge(seed);
  }

  private void live() {
    finish(() -> fleet.found(clients, null));
    finish(this::open);
    finish(largeChannel::fill);
    finish(this::work);
    finish(clientele::tail);
    finish(clientele::audit);
    if (!world.hasFailed()) {
      inquest.hold(dice.chance(0.05));
    }
    if (!world.hasFailed() && fleet.shape.theme() == Shape.Theme.BACKUP) {
      restore();
    }
  }

  /** The cluster is lost. Another is restored from its backup, perhaps in a storm, and goes on. */
  private void restore() {
    fleet.all().forEach(Computer::retire);
    world.beginAnotherHistory();
    var origin = backup.manifest().getOrigin();
    var restored = new Fleet(world, fleet.shape, services::seenFrom);
    var newClients = new Clients(restored);
    services.moveTo(newClients);
    var newInquest = new Inquest(restored);
    Consumer<Runnable> finish = phase -> finish(phase, newClients, newInquest);
    finish.accept(() -> restored.found(newClients, origin));
    finish.accept(
        () -> {
          backup.restoreThrough(newClients);
          if (dice.chance(0.4)) {
            weather(new Storm(restored, newClients), dice.between(200, 2_000));
          }
        });
    var moved = clientele.movedTo(restored, newClients);
    finish.accept(() -> {});
    finish.accept(moved::audit);
    if (!world.hasFailed()) {
      newInquest.hold(false);
    }
    if (!world.hasFailed()) {
      new RestoreCheck(world, SerialOrder.text(origin.getPosition()))
          .judge(history, clientele.outcomes(), moved.outcomes());
    }
  }

  /** Some clusters have their first faults before their first election. */
  private void open() {
    clientele.open();
    if (dice.chance(0.15)) {
      weather(storm, dice.between(200, 2_000));
    }
  }

  private void work() {
    int millis = dice.between(3_000, 10_000);
    clientele.flowFor(millis);
    largeChannel.useWithin(millis);
    if (fleet.shape.theme() == Shape.Theme.BACKUP) {
      backup.backUpAfter(dice.between(0, millis));
    }
    if (fleet.shape.theme() == Shape.Theme.RESHARDING) {
      clients.later("the resharding", dice.between(0, millis / 2), this::reshard);
    }
    weather(storm, millis);
  }

  /** Asks until it is done. It is refused while too few nodes are up. */
  private void reshard() {
    int shards = fleet.shape.finalShards();
    clients.<Integer>insist(
        "the resharding",
        (lane, then) -> lane.admin().reshard(shards, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Integer>(var serving) && serving == shards) {
            world.reach(Path.RESHARDED);
          } else {
            clients.later("the resharding", RESHARD_POLL_MILLIS, this::reshard);
          }
        });
  }

  private void weather(Storm storm, int millis) {
    storm.begin();
    world.runUntil(() -> false, millis);
    storm.end();
  }

  /** Begins something, and lets time pass until no client waits any more. */
  private void finish(Runnable phase) {
    finish(phase, clients, inquest);
  }

  private void finish(Runnable phase, Clients clients, Inquest inquest) {
    if (world.hasFailed()) {
      return;
    }
    phase.run();
    if (!world.runUntil(clients::areContent, PATIENCE_MILLIS)) {
      var waits = clients.unanswered().stream().limit(WAITS_SHOWN).toList();
      world.fail(
          Check.FINISHES, "clients still wait for %s. %s".formatted(waits, inquest.troubles()));
    }
  }

  private Report judge(long seed) {
    if (!world.hasFailed() && storm.hits().isEmpty()) {
      world.fail(Check.FAULTS_HIT, "no fault met any work");
    }
    var failures = new ArrayList<>(world.failures());
    long commits = 0;
    // A run that was cut short has stories without an end, which would only bury the cause.
    if (failures.isEmpty()) {
      var verdict = Checker.check(history, Limits.atLeast(LEAST_COMMITS), Models.byType());
      verdict.violations().forEach(violation -> failures.add(violation.toString()));
      commits = verdict.commits();
    }
    return new Report(
        seed,
        fleet.shape,
        failures,
        world.digest(),
        world.scheduler.millis(),
        commits,
        storm.hits(),
        world.counts());
  }
}
