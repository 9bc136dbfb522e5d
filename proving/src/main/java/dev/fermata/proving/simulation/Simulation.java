package dev.fermata.proving.simulation;

import dev.fermata.proving.checker.Checker;
import dev.fermata.proving.checker.Limits;
import dev.fermata.proving.simulation.load.Clientele;
import dev.fermata.proving.simulation.load.Models;
import dev.fermata.proving.simulation.load.Services;
import dev.fermata.proving.simulation.storm.Storm;
import dev.fermata.proving.simulation.world.Check;
import dev.fermata.proving.simulation.world.Clients;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.proving.simulation.world.LogWatch;
import dev.fermata.proving.simulation.world.Shape;
import dev.fermata.proving.simulation.world.World;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster is founded, works through a storm, heals, and is judged. */
public final class Simulation {
  private static final long PATIENCE_MILLIS = 180_000;
  private static final int LEAST_COMMITS = 15;
  private static final int WAITS_SHOWN = 8;

  private final World world;
  private final Dice dice;
  private final Fleet fleet;
  private final Clients clients;
  private final Clientele clientele;
  private final Storm storm;
  private final Inquest inquest;

  private Simulation(World world, Shape shape) {
    var services = new Services(world);
    this.world = world;
    this.dice = Dice.of(world);
    this.fleet = new Fleet(world, shape, services::seenFrom);
    this.clients = new Clients(fleet);
    this.clientele = new Clientele(fleet, clients, services);
    this.storm = new Storm(fleet, clients);
    this.inquest = new Inquest(fleet);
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
    finish(() -> fleet.found(clients));
    finish(this::open);
    finish(this::work);
    finish(clientele::tail);
    finish(clientele::audit);
    if (!world.hasFailed()) {
      inquest.hold(dice.chance(0.05));
    }
  }

  /** Some clusters have their first faults before their first election. */
  private void open() {
    clientele.open();
    if (dice.chance(0.15)) {
      weather(dice.between(200, 2_000));
    }
  }

  private void work() {
    int millis = dice.between(3_000, 10_000);
    clientele.flowFor(millis);
    weather(millis);
  }

  private void weather(int millis) {
    storm.begin();
    world.runUntil(() -> false, millis);
    storm.end();
  }

  /** Begins something, and lets time pass until no client waits any more. */
  private void finish(Runnable phase) {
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
      var verdict = Checker.check(world.history, Limits.atLeast(LEAST_COMMITS), Models.byType());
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
