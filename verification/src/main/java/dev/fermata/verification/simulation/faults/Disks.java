package dev.fermata.verification.simulation.faults;

import dev.fermata.core.port.Log;
import dev.fermata.core.view.Views;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.WatchedMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Faults of disks. Data is lost on no more machines at a time than a minority of a shard, which is
 * as far as the promise goes.
 */
final class Disks {
  private static final long ROUND_MILLIS = 100;
  private static final int ROUNDS_BETWEEN_BACKUPS = 15;
  private static final double SCRUBS_IN_A_ROUND = 0.03;

  private final SimulatedCluster fleet;
  private final SeededRandom random;
  private final Map<Computer, List<Computer.Backup>> backups = new HashMap<>();

  /** Nodes that have lost their data and have not yet recovered it. */
  private final Set<Computer> withoutData = new LinkedHashSet<>();

  /** Nodes that count as having lost their data, even if they look healthy. */
  private final List<Computer> keptLost = new ArrayList<>();

  /** Nodes that may be on a machine which does not know yet that it has been replaced. */
  private final Set<Computer> relocated = new HashSet<>();

  private final boolean compactionsMeetRot;
  private long rounds;

  Disks(SimulatedCluster fleet) {
    this.fleet = fleet;
    this.random = SeededRandom.of(fleet.world);
    this.compactionsMeetRot = random.chance(0.5);
  }

  /** Takes disk images now and then, and notes which nodes have recovered. */
  void startBackups() {
    if (backups.isEmpty()) {
      backUp();
      fleet.world.scheduler.newLoop().every(ROUND_MILLIS, this::round);
    }
  }

  /**
   * Whether a node may lose its data now, within the minority. If so, it counts as having lost it.
   */
  boolean tryLoseData(Computer victim) {
    if (victim.info.getStorage()
        && (withoutData.contains(victim) || withoutData.size() < fleet.shape.minority())) {
      withoutData.add(victim);
      victim.noteLostData();
    }
    return !victim.info.getStorage() || withoutData.contains(victim);
  }

  /** Like {@link #tryLoseData}, for a node that is to run on another machine. */
  boolean changeMachine(Computer victim) {
    if (victim.isRetired() || !tryLoseData(victim)) {
      return false;
    }
    relocated.add(victim);
    return true;
  }

  /** The node counts as having lost its data until the result is run. */
  Runnable keepLost(Computer node) {
    keptLost.add(node);
    return () -> keptLost.remove(node);
  }

  boolean hasItsData(Computer computer) {
    return !withoutData.contains(computer);
  }

  boolean slow(ActiveFault active) {
    active.victim.slowDisk(active.random.scale(Math.min(20, active.millis), active.millis));
    active.atEnd(active.victim::repairDisk);
    return true;
  }

  boolean hang(ActiveFault active) {
    var disk = active.victim.disk;
    disk.setHangs(true);
    active.atEnd(() -> disk.setHangs(false));
    return true;
  }

  /**
   * Makes syncs fail, which ends the process. If it makes none, it is killed when the fault ends.
   */
  boolean failSyncs(ActiveFault active) {
    active.victim.disk.failSyncs();
    active.atEnd(active.victim::crash);
    active.atEnd(active.victim::start);
    return true;
  }

  boolean wipe(ActiveFault active) {
    return damage(active, active.victim, () -> active.victim.restore(Computer.Backup.EMPTY));
  }

  boolean rollBack(ActiveFault active) {
    return damage(active, active.victim, () -> active.victim.restore(oldFolder(active.victim)));
  }

  boolean corrupt(ActiveFault active) {
    var disk = active.victim.disk;
    return damage(
        active, active.victim, active.millis % 2 == 0 ? disk::corruptLog : disk::loseReplacements);
  }

  boolean rotState(ActiveFault active) {
    return !active.victim.isRetired()
        && tryLoseData(active.victim)
        && active.victim.disk.rotState();
  }

  /**
   * Damages records of a running node's log. The restart at the end shows whether they were
   * recovered.
   */
  boolean rotLog(ActiveFault active) {
    var victim = active.victim;
    if (victim.isRetired() || !tryLoseData(victim)) {
      return false;
    }
    for (long records = random.scale(1, 30); records > 0; records--) {
      victim.disk.rotLog();
    }
    Runnable release = keepLost(victim);
    active.atEnd(victim::crash);
    active.atEnd(victim::start);
    active.atEnd(release);
    return true;
  }

  /** Entries commit on a bare majority, of which all but the leader then forget them. */
  boolean trap(ActiveFault active) {
    int group = active.random.between(0, fleet.lastGroup());
    var leaders = fleet.leadersOf(group);
    var followers = active.random.shuffled(fleet.replicasOf(group));
    followers.removeIf(follower -> leaders.contains(follower) || follower.isRetired());
    if (leaders.isEmpty() || followers.size() < 2 || fleet.shape.minority() == 0) {
      return false;
    }
    var lag = new ActiveFault(fleet, random, active.victim, active.millis);
    int laggards = followers.size() / 2;
    followers
        .subList(0, laggards)
        .forEach(slow -> Partitions.cut(lag, Partitions.replication(slow, group)));
    var losingDisks = followers.subList(laggards, followers.size());
    var folders = losingDisks.stream().map(Computer::backUp).toList();
    active.atEnd(lag::end);
    active.midway(
        () -> {
          lag.end();
          Partitions.isolate(active, leaders);
          for (int i = 0; i < losingDisks.size(); i++) {
            var victim = losingDisks.get(i);
            var folder = random.chance(0.7) ? folders.get(i) : Computer.Backup.EMPTY;
            damage(active, victim, () -> victim.restore(folder));
            victim.start();
          }
        });
    return true;
  }

  /**
   * Damages a disk, perhaps after a power cut, which removes the marks that would reveal an old
   * disk.
   */
  private boolean damage(ActiveFault active, Computer victim, Runnable damage) {
    if (victim.isRetired() || !tryLoseData(victim)) {
      return false;
    }
    Crashes.stop(
        active, List.of(victim), random.chance(0.5) ? Computer::crash : Computer::cutPower);
    damage.run();
    return true;
  }

  /**
   * A copy that was made while the node ran may have its log and its state from different times.
   */
  private Computer.Backup oldFolder(Computer victim) {
    var known = backups.getOrDefault(victim, List.of(Computer.Backup.EMPTY));
    var backup = random.pick(known);
    var state = random.chance(0.25) ? random.pick(known) : backup;
    return new Computer.Backup(backup.disk().withStateOf(state.disk()), backup.records());
  }

  private void round() {
    if (++rounds % ROUNDS_BETWEEN_BACKUPS == 0) {
      backUp();
    }
    for (var computer : List.copyOf(withoutData)) {
      if (computer.disk.hasRot() && random.chance(SCRUBS_IN_A_ROUND)) {
        computer.disk.scrub(compactionsMeetRot && random.chance(0.5));
      }
      if (!keptLost.contains(computer) && hasRecovered(computer)) {
        relocated.remove(computer);
        withoutData.remove(computer);
        fleet.world.reach(
            computer.isRetired() ? CoveragePoint.NODE_REPLACED : CoveragePoint.DISK_RECOVERED);
      }
    }
  }

  private void backUp() {
    fleet.all().forEach(c -> backups.computeIfAbsent(c, _ -> new ArrayList<>()).add(c.backUp()));
  }

  /**
   * The control group must have noticed a lost machine: until then it may still be given replicas.
   */
  private boolean hasRecovered(Computer computer) {
    var view = fleet.view();
    var groups = Views.groupsOn(view, computer.id);
    if (computer.isRetired()) {
      return groups.isEmpty() && !Views.isUp(view, computer.id);
    }
    return computer.view().getVersion() == view.getVersion()
        && computer.disk.isSynced()
        && !computer.disk.hasRot()
        && groups.stream()
            .allMatch(g -> computer.replicaOf(g).filter(r -> r.report().proven()).isPresent())
        && (!relocated.contains(computer) || groups.stream().allMatch(g -> isLatest(computer, g)));
  }

  /** Whether all the other replicas are there to say that they know no later incarnation of it. */
  private boolean isLatest(Computer computer, int group) {
    Function<Computer, Optional<Long>> known =
        node ->
            node.replicaOf(group)
                .map(WatchedMachine::report)
                .filter(Log.Report::proven)
                .map(report -> report.incarnations().getOrDefault(computer.id, 0L));
    long own = known.apply(computer).orElse(0L);
    return fleet.replicasOf(group).stream()
        .allMatch(node -> known.apply(node).filter(latest -> latest <= own).isPresent());
  }
}
