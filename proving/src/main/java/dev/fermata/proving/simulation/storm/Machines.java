package dev.fermata.proving.simulation.storm;

import dev.fermata.memory.MemoryLoop;
import dev.fermata.proving.simulation.world.Computer;
import dev.fermata.proving.simulation.world.Computer.Machine;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.replication.memory.MemoryDisk;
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
  private final Fleet fleet;
  private final Disks disks;
  private final Dice dice;

  /** Machines that each node has left, which have not rebooted since. */
  private final Map<Computer, List<Machine>> left = new HashMap<>();

  private final Set<Computer> twinned = new HashSet<>();

  Machines(Fleet fleet, Disks disks) {
    this.fleet = fleet;
    this.disks = disks;
    this.dice = Dice.of(fleet.world);
  }

  boolean relocate(Blow blow) {
    var victim = blow.victim;
    if (!disks.changeMachine(victim)) {
      return false;
    }
    leave(victim, victim.moveTo(anotherMachine(victim)));
    blow.midway(victim::start);
    blow.atEnd(victim::start);
    return true;
  }

  /** The twin takes the node's place. Later the original wakes or restarts, and competes. */
  boolean twin(Blow blow) {
    var original = blow.victim;
    if (!mayHaveTwin(original)) {
      return false;
    }
    var twin = startTwin(blow, anotherMachine(original), _ -> true);
    original.setReach(_ -> false);
    var loops = original.loops();
    if (dice.chance(0.5)) {
      Crashes.pause(blow, loops);
    } else {
      original.crash();
    }
    blow.after(
        dice.between(0, (int) (blow.millis / 2)),
        () -> {
          loops.forEach(MemoryLoop::resume);
          original.start();
          divide(blow, twin, dice.some(fleet.all()).stream().map(node -> node.id).toList());
        });
    return true;
  }

  boolean newContainer(Blow blow) {
    var victim = blow.victim;
    var down = crashAPeer(blow);
    stopCleanly(blow, victim::cutPower);
    blow.atEnd(() -> down.forEach(Computer::start));
    return victim.isUp();
  }

  /**
   * The node returns first. Then the one that was down stays with it, while the others, who hold
   * its tokens, get a twin with the disk as it was at the stop.
   */
  boolean stoppedTwin(Blow blow) {
    var original = blow.victim;
    if (!original.isUp() || twinned.contains(original)) {
      return false;
    }
    var down = crashAPeer(blow);
    blow.atEnd(() -> down.forEach(Computer::start));
    stopCleanly(
        blow,
        () -> {
          original.crash();
          var stopped = machineWith(original.backUp());
          if (dice.chance(0.5)) {
            original.cutPower();
          }
          blow.after(
              dice.scale(50, 1_000),
              () -> {
                down.forEach(Computer::start);
                if (mayHaveTwin(original)) {
                  var twin = startTwin(blow, stopped, _ -> false);
                  divide(blow, twin, down.stream().map(node -> node.id).toList());
                }
              });
        });
    return true;
  }

  boolean absence(Blow blow) {
    var victim = blow.victim;
    var down = crashAPeer(blow);
    blow.atEnd(() -> down.forEach(Computer::start));
    blow.after(
        blow.millis - dice.scale(10, 2_000),
        () -> {
          victim.cutPower();
          blow.midway(victim::start);
        });
    blow.atEnd(victim::start);
    return !down.isEmpty();
  }

  /** Stops the victim, and starts it again soon after {@code exit}. */
  private void stopCleanly(Blow blow, Runnable exit) {
    var victim = blow.victim;
    var loops = victim.loops();
    victim.stopCleanly(
        () -> {
          exit.run();
          blow.after(dice.scale(1, 300), victim::start);
        });
    blow.atEnd(
        () -> {
          if (victim.loops().equals(loops)) {
            victim.crash();
          }
          victim.start();
        });
  }

  /** Crashes one other node that may hold replicas, if there is any. */
  private List<Computer> crashAPeer(Blow blow) {
    var peer =
        dice.shuffled(fleet.all()).stream()
            .filter(node -> node != blow.victim && node.info.getStorage())
            .limit(1)
            .toList();
    peer.forEach(Computer::crash);
    return peer;
  }

  private boolean mayHaveTwin(Computer original) {
    return !twinned.contains(original) && disks.changeMachine(original);
  }

  /** When the blow ends, one of the two machines goes on as the node. */
  private Computer startTwin(Blow blow, Machine machine, Predicate<String> reach) {
    var original = blow.victim;
    var twin = fleet.addTwin(original);
    twinned.add(original);
    Runnable release = disks.keepLost(original);
    twin.moveTo(machine);
    twin.setReach(reach);
    twin.start();
    blow.atEnd(
        () -> {
          var spare = fleet.removeTwin(twin);
          leave(original, dice.chance(0.6) ? original.moveTo(spare) : spare);
          original.setReach(_ -> true);
          original.start();
          twinned.remove(original);
          release.run();
        });
    return twin;
  }

  /** These nodes get the original, and the rest the twin. Mostly the two sides are also split. */
  private void divide(Blow blow, Computer twin, List<String> side) {
    blow.victim.setReach(side::contains);
    twin.setReach(node -> !side.contains(node));
    if (dice.chance(0.8)) {
      Cuts.cut(
          blow,
          (from, to, _) ->
              !from.equals(twin.id)
                  && !to.equals(twin.id)
                  && side.contains(from) != side.contains(to));
    }
  }

  /** One that the node has left, or a new one with a blank disk or a copy of its present one. */
  private Machine anotherMachine(Computer node) {
    var old = left.getOrDefault(node, List.of());
    if (!old.isEmpty() && dice.chance(0.6)) {
      return old.remove(dice.between(0, old.size() - 1));
    }
    return machineWith(dice.chance(0.5) ? Computer.Backup.EMPTY : node.backUp());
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
