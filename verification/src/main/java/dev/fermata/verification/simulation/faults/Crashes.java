package dev.fermata.verification.simulation.faults;

import dev.fermata.memory.MemoryLoop;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Computer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Faults of processes and machines. Each returns whether it could be injected. */
final class Crashes {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final long OVERLOADED_LAG_MILLIS = 5_000;

  private static final long RESUMED_MILLIS = 600;

  private Crashes() {}

  static boolean stop(ActiveFault active, List<Computer> victims, Consumer<Computer> how) {
    boolean anyUp = victims.stream().anyMatch(Computer::isUp);
    for (var victim : victims) {
      how.accept(victim);
      active.atEnd(victim::start);
      if (victims.size() > 1) {
        active.midway(victim::start);
      }
    }
    return anyUp;
  }

  static boolean outage(ActiveFault active) {
    int group = active.random.between(0, active.fleet.lastGroup());
    var replicas = active.random.shuffled(active.fleet.replicasOf(group));
    return stop(active, replicas.subList(0, replicas.size() / 2 + 1), Computer::crash);
  }

  /**
   * Stops a node cleanly. A process that has begun to stop never leads again, so it is killed when
   * the fault ends, if it is still there.
   */
  static boolean restart(ActiveFault active) {
    var victim = active.victim;
    var loops = victim.loops();
    var lanes = victim.lanes();
    var world = active.fleet.world;
    long beganAt = world.micros();
    int[] busy = {lanes.size()};
    Runnable exit =
        () -> {
          if (victim.isUp() && victim.loops().equals(loops)) {
            long patienceMicros = 1_000 * loops.getFirst().timings().workflow().recordingMillis;
            if (busy[0] > 0 || world.micros() - beganAt >= patienceMicros) {
              var what = victim + " ends before its answers are recorded";
              world.record(new Event.Fault(Event.Fault.Kind.CRASH, what, beganAt, world.micros()));
            }
            victim.crash();
          }
        };
    Runnable laneDone =
        () -> {
          if (--busy[0] == 0) {
            active.fleet.world.scheduler.after(0, exit);
          }
        };
    Runnable finishCalls =
        () ->
            IntStream.range(0, lanes.size())
                .forEach(i -> loops.get(i).soon(() -> lanes.get(i).finishCalls(laneDone)));
    victim.runOnLane(lane -> lane.admin().handOverLeads(finishCalls));
    active.atEnd(exit);
    active.atEnd(victim::start);
    return victim.isUp();
  }

  static boolean pause(ActiveFault active, List<MemoryLoop> loops) {
    for (var loop : loops) {
      loop.pause();
      active.atEnd(loop::resume);
    }
    return !loops.isEmpty();
  }

  /**
   * Freezes a leader until it has been replaced. It counts time in its own ticks, so after waking
   * it believes for one more timeout that it leads.
   */
  static boolean freezeLeader(ActiveFault active) {
    int group = active.random.between(0, active.fleet.lastGroup());
    var leaders = active.fleet.leadersOf(group);
    if (leaders.isEmpty()) {
      return false;
    }
    var loops = leaders.getFirst().loops();
    Partitions.cut(active, Partitions.replication(leaders.getFirst(), group));
    long pausedMillis = Math.max(active.millis / 2, active.millis - RESUMED_MILLIS);
    active.atEnd(
        active.fleet.world.scheduler.after(pausedMillis, () -> loops.forEach(MemoryLoop::resume))
            ::cancel);
    return pause(active, loops);
  }

  static boolean stall(ActiveFault active) {
    return active.victim.isUp()
        && pause(active, List.of(active.random.pick(active.victim.loops())));
  }

  static boolean throttle(ActiveFault active) {
    var loops = active.victim.loops();
    var scheduler = active.fleet.world.scheduler;
    for (long at = 0; at < active.millis; at += 100) {
      active.atEnd(scheduler.after(at, () -> loops.forEach(MemoryLoop::pause))::cancel);
      active.atEnd(scheduler.after(at + 80, () -> loops.forEach(MemoryLoop::resume))::cancel);
    }
    active.atEnd(() -> loops.forEach(MemoryLoop::resume));
    return !loops.isEmpty();
  }

  static boolean overload(ActiveFault active) {
    for (var loop : active.victim.loops()) {
      loop.setLagMillis(OVERLOADED_LAG_MILLIS);
      active.atEnd(() -> loop.setLagMillis(0));
    }
    return active.victim.isUp();
  }

  /** The clock stays wrong. */
  static boolean jumpClock(ActiveFault active) {
    long millis = active.random.scale(10, YEAR_MILLIS);
    active.fleet.world.noteClockJump(millis);
    active.victim.jumpWallClock(active.random.chance(0.5) ? millis : -millis);
    return true;
  }
}
