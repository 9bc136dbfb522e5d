package dev.fermata.verification.simulation.faults;

import dev.fermata.memory.MemoryLoop;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.Computer.Machine;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Faults that tell machines apart from node ids. A node on a machine that may be out of date counts
 * as one lost disk, like a node with a twin. A machine that runs nothing counts for nothing.
 */
final class Machines {
  private final SimulatedCluster fleet;
  private final Disks disks;
  private final SeededRandom random;

  /** Machines that each node has left, which have not rebooted since. */
  private final Map<Computer, List<Machine>> left = new HashMap<>();

  /** The machine that each node's volume was last taken from, with its marks. */
  private final Map<Computer, MemoryDisk> vacated = new HashMap<>();

  private final Set<Computer> twinned = new HashSet<>();

  Machines(SimulatedCluster fleet, Disks disks) {
    this.fleet = fleet;
    this.disks = disks;
    this.random = SeededRandom.of(fleet.world);
  }

  boolean relocate(ActiveFault active) {
    var victim = active.victim;
    if (!disks.changeMachine(victim)) {
      return false;
    }
    leave(victim, victim.moveTo(anotherMachine(victim)));
    active.midway(victim::start);
    active.atEnd(victim::start);
    return true;
  }

  /** The twin takes the node's place. Later the original wakes or restarts, and competes. */
  boolean twin(ActiveFault active) {
    var original = active.victim;
    if (!mayHaveTwin(original)) {
      return false;
    }
    var twin = startTwin(active, anotherMachine(original), _ -> true);
    original.setReach(_ -> false);
    var loops = original.loops();
    if (random.chance(0.5)) {
      Crashes.pause(active, loops);
    } else {
      original.crash();
    }
    active.after(
        random.between(0, (int) (active.millis / 2)),
        () -> {
          loops.forEach(MemoryLoop::resume);
          original.start();
          divide(active, twin, random.some(fleet.all()).stream().map(node -> node.id).toList());
        });
    return true;
  }

  boolean newContainer(ActiveFault active) {
    var victim = active.victim;
    var down = crashAPeer(active);
    stopCleanly(active, victim::cutPower);
    active.atEnd(() -> down.forEach(Computer::start));
    return victim.isUp();
  }

  /**
   * The node returns first. Then the one that was down stays with it, while the others, who hold
   * its tokens, get a twin with the disk as it was at the stop.
   */
  boolean stoppedTwin(ActiveFault active) {
    var original = active.victim;
    if (!original.isUp() || twinned.contains(original)) {
      return false;
    }
    var down = crashAPeer(active);
    active.atEnd(() -> down.forEach(Computer::start));
    stopCleanly(
        active,
        () -> {
          original.crash();
          var stopped = machineWith(original.backUp());
          if (random.chance(0.5)) {
            original.cutPower();
          }
          active.after(
              random.scale(50, 1_000),
              () -> {
                down.forEach(Computer::start);
                if (mayHaveTwin(original)) {
                  var twin = startTwin(active, stopped, _ -> false);
                  divide(active, twin, down.stream().map(node -> node.id).toList());
                }
              });
        });
    return true;
  }

  boolean absence(ActiveFault active) {
    var victim = active.victim;
    var down = crashAPeer(active);
    active.atEnd(() -> down.forEach(Computer::start));
    active.after(
        active.millis - random.scale(10, 2_000),
        () -> {
          victim.cutPower();
          active.midway(victim::start);
        });
    active.atEnd(victim::start);
    return !down.isEmpty();
  }

  boolean evictions(ActiveFault active) {
    var victims = random.chance(0.5) ? fleet.all() : random.some(fleet.all());
    for (var victim : victims) {
      Runnable exit = random.chance(0.5) ? victim::cutPower : victim::crash;
      long awayMillis = random.scale(1, active.millis);
      active.after(
          random.scale(1, active.millis / 2), () -> stopCleanly(active, victim, exit, awayMillis));
    }
    return victims.stream().anyMatch(Computer::isUp);
  }

  boolean evictionsWithABadStore(ActiveFault active) {
    var store = fleet.tokenStore;
    if (store == null) {
      return false;
    }
    store.setConditions((int) random.scale(20, 4_000), random.pick(List.of(0.2, 0.7, 1.0)));
    active.atEnd(() -> store.setConditions(20, 0));
    return evictions(active);
  }

  /** No data is lost, so any number of volumes may move. */
  boolean moveVolume(ActiveFault active) {
    var victim = active.victim;
    if (!disks.hasItsData(victim)) {
      return false;
    }
    victim.crash();
    var volume = victim.backUp();
    var next =
        vacated.computeIfAbsent(victim, _ -> new MemoryDisk(fleet.world.scheduler.newRandom()));
    next.restore(volume.disk());
    vacated.put(victim, victim.moveTo(new Machine(next, volume.records())).disk());
    active.midway(victim::start);
    active.atEnd(victim::start);
    return true;
  }

  /** Stops the victim, and starts it again soon after {@code exit}. */
  private void stopCleanly(ActiveFault active, Runnable exit) {
    stopCleanly(active, active.victim, exit, random.scale(1, 300));
  }

  private void stopCleanly(ActiveFault active, Computer victim, Runnable exit, long awayMillis) {
    var loops = victim.loops();
    victim.stopCleanly(
        () -> {
          exit.run();
          active.after(awayMillis, victim::start);
        });
    active.atEnd(
        () -> {
          if (victim.loops().equals(loops)) {
            victim.crash();
          }
          victim.start();
        });
  }

  /** Crashes one other node that may hold replicas, if there is any. */
  private List<Computer> crashAPeer(ActiveFault active) {
    var peer =
        random.shuffled(fleet.all()).stream()
            .filter(node -> node != active.victim && node.info.getStorage())
            .limit(1)
            .toList();
    peer.forEach(Computer::crash);
    return peer;
  }

  private boolean mayHaveTwin(Computer original) {
    return !twinned.contains(original) && disks.changeMachine(original);
  }

  /**
   * Starts a second machine under the node's id. When the fault ends, one of the two goes on as the
   * node.
   */
  private Computer startTwin(ActiveFault active, Machine machine, Predicate<String> reach) {
    var original = active.victim;
    var twin = fleet.addTwin(original);
    twinned.add(original);
    Runnable release = disks.keepLost(original);
    twin.moveTo(machine);
    twin.setReach(reach);
    twin.start();
    active.atEnd(
        () -> {
          var spare = fleet.removeTwin(twin);
          leave(original, random.chance(0.6) ? original.moveTo(spare) : spare);
          original.setReach(_ -> true);
          original.start();
          twinned.remove(original);
          release.run();
        });
    return twin;
  }

  /** These nodes get the original, and the rest the twin. Mostly the two sides are also split. */
  private void divide(ActiveFault active, Computer twin, List<String> side) {
    active.victim.setReach(side::contains);
    twin.setReach(node -> !side.contains(node));
    if (random.chance(0.8)) {
      Partitions.cut(
          active,
          (from, to, _) ->
              !from.equals(twin.id)
                  && !to.equals(twin.id)
                  && side.contains(from) != side.contains(to));
    }
  }

  /** One that the node has left, or a new one with a blank disk or a copy of its present one. */
  private Machine anotherMachine(Computer node) {
    var old = left.getOrDefault(node, List.of());
    if (!old.isEmpty() && random.chance(0.6)) {
      return old.remove(random.between(0, old.size() - 1));
    }
    return machineWith(random.chance(0.5) ? Computer.Backup.EMPTY : node.backUp());
  }

  private Machine machineWith(Computer.Backup folder) {
    var disk = new MemoryDisk(fleet.world.scheduler.newRandom());
    disk.restore(folder.disk());
    return new Machine(disk, folder.records().copy());
  }

  private void leave(Computer node, Machine machine) {
    left.computeIfAbsent(node, _ -> new ArrayList<>()).add(machine);
  }
}
