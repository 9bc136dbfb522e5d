package dev.fermata.verification.simulation.faults;

import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.view.Views;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.WatchedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Adds, drains and replaces machines, and does what the runbook says once one is lost for good. */
final class Operator {
  private static final int MAX_PURCHASES = 3;
  private static final long POLL_MILLIS = 300;
  private static final long STATUS_MILLIS = 2_000;

  /** How long the operator waits after the faults before trusting disks, if a machine was lost. */
  private static final long TRUST_AFTER_MILLIS = 30_000;

  private static final Pattern AWAITED_FOR_PROOF =
      Pattern.compile("(?:no (?:vote|word) yet from|It needs) ([^.]+)\\. .*blank node");
  private static final String ASKS_FOR_TRUST = "an operator must decide";

  private final SimulatedCluster fleet;
  private final Clients clients;
  private final Disks disks;
  private final Set<Computer> draining = new HashSet<>();
  private final List<Computer> lost = new ArrayList<>();
  private int purchases;
  private boolean hasVouched;
  private boolean watchesStatus;

  Operator(SimulatedCluster fleet, Clients clients, Disks disks) {
    this.fleet = fleet;
    this.clients = clients;
    this.disks = disks;
  }

  private boolean canAdd() {
    return purchases < MAX_PURCHASES && fleet.shape.replicas() > 1;
  }

  boolean add(boolean storage) {
    if (!canAdd()) {
      return false;
    }
    purchases++;
    fleet.addMachine(storage).start();
    return true;
  }

  boolean drain(Computer victim) {
    if (!isMember(victim) || !add(true)) {
      return false;
    }
    draining.add(victim);
    pollDrain(victim);
    return true;
  }

  boolean replace(Computer victim) {
    if (!canAdd() || !isMember(victim) || !disks.tryLoseData(victim)) {
      return false;
    }
    add(victim.info.getStorage());
    lost.add(victim);
    victim.retire();
    return true;
  }

  /**
   * Trusts disks where the runbook says so. A replica whose machine has restarted waits to hear
   * from every other replica. That wait never ends if one is gone and too few are left to replace
   * it.
   */
  void afterFaults() {
    fleet.world.scheduler.after(TRUST_AFTER_MILLIS, this::trustDisksIfStuck);
    if (!watchesStatus && fleet.tokenStore == null) {
      watchesStatus = true;
      trustDisksWhenAsked();
    }
  }

  /**
   * Without a token store, a group waits for an operator once too few of its disks are proven. That
   * is excused only if at least two machines have lost their power or their disks.
   */
  private void trustDisksWhenAsked() {
    if (fleet.all().stream().filter(Computer::hasEverLostItsProof).count() > 1) {
      fleet.all().stream()
          .filter(disks::hasItsData)
          .filter(this::asksForTrust)
          .forEach(this::trust);
    }
    fleet.world.scheduler.after(STATUS_MILLIS, this::trustDisksWhenAsked);
  }

  private boolean asksForTrust(Computer computer) {
    return Views.groupsOn(fleet.view(), computer.id).stream()
        .flatMap(group -> computer.replicaOf(group).stream())
        .anyMatch(replica -> replica.report().waitingFor().contains(ASKS_FOR_TRUST));
  }

  private void trust(Computer computer) {
    fleet.world.trace(() -> "the operator trusts the disk of " + computer);
    fleet.world.reach(CoveragePoint.DISK_TRUSTED);
    computer.runOnLane(lane -> lane.admin().trustDisk(_ -> {}));
  }

  private void trustDisksIfStuck() {

    if (lost.stream().allMatch(gone -> Views.groupsOn(fleet.view(), gone.id).isEmpty())) {
      return;
    }
    var awaited = lost.stream().filter(this::isAwaitedForProof).toList();
    var needed =
        lost.stream()
            .filter(gone -> isOneOfTwoVoters(gone) || (hasVouched && awaited.contains(gone)))
            .toList();
    if (!needed.isEmpty()) {
      startBlank(needed);
    } else if (!awaited.isEmpty()) {
      vouch();
    }
    afterFaults();
  }

  private void vouch() {
    hasVouched = true;
    fleet.all().stream().filter(disks::hasItsData).forEach(this::trust);
  }

  private void startBlank(List<Computer> gone) {
    fleet.world.trace(() -> "the operator starts blank nodes under the ids " + gone);
    lost.removeAll(gone);
    gone.forEach(Computer::revive);
  }

  /**
   * Whether a status asks for this node, and the manual excuses that: a second machine has lost its
   * power or its disk. Kills, clean stops and cuts are no excuse.
   */
  private boolean isAwaitedForProof(Computer gone) {
    return isNamedBy(AWAITED_FOR_PROOF, gone)
        && fleet.all().stream().anyMatch(other -> other != gone && other.hasEverLostItsProof());
  }

  private boolean isNamedBy(Pattern wait, Computer gone) {
    return reportsOfGroupsOn(gone)
        .flatMap(report -> wait.matcher(report.waitingFor()).results())
        .anyMatch(match -> List.of(match.group(1).split(", | and | or ")).contains(gone.id));
  }

  private Stream<Log.Report> reportsOfGroupsOn(Computer computer) {
    return Views.groupsOn(fleet.view(), computer.id).stream()
        .flatMap(group -> fleet.all().stream().flatMap(node -> node.replicaOf(group).stream()))
        .map(WatchedMachine::report);
  }

  /**
   * A group of three that has dropped the voter that it replaces cannot go on without either of the
   * other two. Its report still lists three if the drop is not known to be committed. No larger
   * group gets this help, whatever it asks for.
   */
  private boolean isOneOfTwoVoters(Computer gone) {
    return reportsOfGroupsOn(gone)
        .filter(report -> report.voters().size() <= 3)
        .map(Log.Report::waitingFor)
        .anyMatch(reason -> reason.contains("needs both of") && reason.contains(gone.id));
  }

  /** New machines need a member among their seeds, so only members are ever taken away. */
  private boolean isMember(Computer computer) {
    return !draining.contains(computer) && Views.node(fleet.view(), computer.id).isPresent();
  }

  private void pollDrain(Computer victim) {
    clients.<Integer>retryUntilKnown(
        "the draining of " + victim,
        (lane, then) -> lane.admin().drain(victim.id, true, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Integer>(var left) && left == 0) {
            switchOff(victim);
          } else {
            clients.later("the draining of " + victim, POLL_MILLIS, () -> pollDrain(victim));
          }
        });
  }

  /** It may still be running workflows, so to them this is a crash. */
  private void switchOff(Computer victim) {
    long now = fleet.world.micros();
    victim.retire();
    fleet.world.record(
        new Event.Fault(Event.Fault.Kind.CRASH, victim + " is switched off", now, now));
    fleet.world.reach(CoveragePoint.NODE_DRAINED);
  }
}
