package dev.fermata.proving.simulation.storm;

import dev.fermata.memory.MemoryLoop;
import dev.fermata.proving.simulation.world.Computer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Faults of processes and machines. Each returns whether it could strike. */
final class Crashes {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final long OVERLOADED_LAG_MILLIS = 5_000;

  private static final long ZOMBIE_MILLIS = 600;

  private Crashes() {}

  static boolean stop(Blow blow, List<Computer> victims, Consumer<Computer> how) {
    boolean anyUp = victims.stream().anyMatch(Computer::isUp);
    for (var victim : victims) {
      how.accept(victim);
      blow.atEnd(victim::start);
      if (victims.size() > 1) {
        blow.midway(victim::start);
      }
    }
    return anyUp;
  }

  static boolean outage(Blow blow) {
    int group = blow.dice.between(0, blow.fleet.lastGroup());
    var replicas = blow.dice.shuffled(blow.fleet.replicasOf(group));
    return stop(blow, replicas.subList(0, replicas.size() / 2 + 1), Computer::crash);
  }

  /**
   * A process that has begun to stop never leads again, so it is ended at the latest with the blow.
   */
  static boolean restart(Blow blow) {
    var victim = blow.victim;
    var loops = victim.loops();
    Runnable exit =
        () -> {
          if (victim.loops().equals(loops)) {
            victim.crash();
          }
        };
    victim.visit(
        lane -> lane.admin().handOverLeads(() -> blow.fleet.world.scheduler.after(0, exit)));
    blow.atEnd(exit);
    blow.atEnd(victim::start);
    return victim.isUp();
  }

  static boolean pause(Blow blow, List<MemoryLoop> loops) {
    for (var loop : loops) {
      loop.pause();
      blow.atEnd(loop::resume);
    }
    return !loops.isEmpty();
  }

  /** It counts time in its own ticks, so it wakes sure of its office for one more timeout. */
  static boolean zombie(Blow blow) {
    int group = blow.dice.between(0, blow.fleet.lastGroup());
    var leaders = blow.fleet.leadersOf(group);
    if (leaders.isEmpty()) {
      return false;
    }
    var loops = leaders.getFirst().loops();
    Cuts.cut(blow, Cuts.replication(leaders.getFirst(), group));
    long asleepMillis = Math.max(blow.millis / 2, blow.millis - ZOMBIE_MILLIS);
    blow.atEnd(
        blow.fleet.world.scheduler.after(asleepMillis, () -> loops.forEach(MemoryLoop::resume))
            ::cancel);
    return pause(blow, loops);
  }

  static boolean stall(Blow blow) {
    return blow.victim.isUp() && pause(blow, List.of(blow.dice.pick(blow.victim.loops())));
  }

  static boolean throttle(Blow blow) {
    var loops = blow.victim.loops();
    var scheduler = blow.fleet.world.scheduler;
    for (long at = 0; at < blow.millis; at += 100) {
      blow.atEnd(scheduler.after(at, () -> loops.forEach(MemoryLoop::pause))::cancel);
      blow.atEnd(scheduler.after(at + 80, () -> loops.forEach(MemoryLoop::resume))::cancel);
    }
    blow.atEnd(() -> loops.forEach(MemoryLoop::resume));
    return !loops.isEmpty();
  }

  static boolean overload(Blow blow) {
    for (var loop : blow.victim.loops()) {
      loop.setLagMillis(OVERLOADED_LAG_MILLIS);
      blow.atEnd(() -> loop.setLagMillis(0));
    }
    return blow.victim.isUp();
  }

  /** The clock stays wrong. */
  static boolean jumpClock(Blow blow) {
    long millis = blow.dice.scale(10, YEAR_MILLIS);
    blow.victim.jumpWallClock(blow.dice.chance(0.5) ? millis : -millis);
    return true;
  }
}
