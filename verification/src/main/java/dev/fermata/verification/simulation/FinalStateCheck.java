package dev.fermata.verification.simulation;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Census;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.WatchedMachine;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Checks, after the faults and the load have ended, that no work is left and all replicas are
 * equal.
 */
final class FinalStateCheck {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final long ROUND_MILLIS = 250;
  private static final Set<MemoryBudget.Use> OF_RUNS =
      EnumSet.of(MemoryBudget.Use.IDLE_RUNS, MemoryBudget.Use.ACTIVE_RUNS);

  private final World world;
  private final SimulatedCluster fleet;

  FinalStateCheck(SimulatedCluster fleet) {
    this.world = fleet.world;
    this.fleet = fleet;
  }

  /**
   * Waits until nothing is left, and then compares the replicas.
   *
   * @param thorough also waits out the half minute for which workers may cache a workflow
   */
  void check(boolean thorough) {
    long deadline = world.scheduler.millis() + TIMEOUT_MILLIS;
    for (var left = leftovers(thorough);
        !left.isEmpty() && !world.hasFailed();
        left = leftovers(thorough)) {
      if (world.scheduler.millis() > deadline) {
        world.fail(Check.NOTHING_LEFT, String.join("; ", left));
      }
      world.runUntil(() -> false, ROUND_MILLIS);
    }
    for (int group = 0; group <= fleet.shape.finalShards() && !world.hasFailed(); group++) {
      compareReplicas(group);
    }
  }

  /** The reasons that replicas give for not serving. */
  List<String> problems() {
    var problems = new ArrayList<String>();
    var view = fleet.view();
    for (int group = 0; group < view.getGroupsCount(); group++) {
      var info = view.getGroups(group);
      if (info.getMoving()) {
        problems.add(
            "group %d is moving from %s to %s"
                .formatted(group, info.getReplicasList(), info.getWantedList()));
      }
      for (var computer : fleet.replicasOf(group)) {
        var trouble =
            computer.disk.hasRot(group)
                ? "its state is damaged"
                : computer
                    .replicaOf(group)
                    .map(FinalStateCheck::problemWith)
                    .orElse("it is not running");
        if (!trouble.isEmpty()) {
          problems.add("group %d on %s: %s".formatted(group, computer, trouble));
        }
      }
    }
    return problems;
  }

  private static String problemWith(WatchedMachine<?, ?> watchedMachine) {
    var report = watchedMachine.report();
    return report.waitingFor().isEmpty() && watchedMachine.isCurrent() ? "" : report.toString();
  }

  private List<String> leftovers(boolean thorough) {
    var left = new ArrayList<>(censuses());
    left.addAll(problems());
    for (var computer : fleet.all()) {
      for (var lane : computer.lanes()) {
        for (int shard = 0; shard < fleet.shape.finalShards(); shard++) {
          int open = lane.router().openRequests(Groups.ofShard(shard));
          if (open > 0) {
            left.add("%s has %d requests open with shard %d".formatted(computer, open, shard));
          }
        }
        if (lane.scheduler().waiting() > 0) {
          left.add("%s has %d tasks queued".formatted(computer, lane.scheduler().waiting()));
        }
        for (var use : MemoryBudget.Use.values()) {
          long bytes = lane.scheduler().memory().used(use);
          if (bytes < 0 || (bytes > 0 && (thorough || !OF_RUNS.contains(use)))) {
            left.add("%s has charged %d bytes for %s".formatted(computer, bytes, use));
          }
        }
        if (thorough && lane.workflowsInMemory() > 0) {
          left.add("%s still holds %d workflows".formatted(computer, lane.workflowsInMemory()));
        }
      }
    }
    return left;
  }

  private List<String> censuses() {
    var answer = new ArrayList<ClusterOverview>();
    fleet.all().getFirst().runOnLane(lane -> lane.admin().cluster(answer::add));
    world.runUntil(() -> !answer.isEmpty(), TIMEOUT_MILLIS);
    if (answer.isEmpty() || answer.getFirst().shards().isEmpty()) {
      return List.of(fleet.all().getFirst() + " knows of no cluster");
    }
    var shards = answer.getFirst().shards();

    return shards.stream()
        .filter(shard -> shard.leader() == null || !isIdle(shard.census()))
        .map(shard -> shard.toString().replace('\n', ' '))
        .toList();
  }

  private boolean isIdle(Census census) {
    return census.getCommitting() == 0
        && census.getActive() == 0
        && census.getHolds() == 0
        && census.getReservations() == 0
        && census.getServicesList().stream()
            .allMatch(
                it -> it.getInFlight() + it.getWaiting() + it.getPending() + it.getFailed() == 0);
  }

  private void compareReplicas(int group) {
    var replicas = new ArrayList<WatchedMachine<?, ?>>();
    fleet.replicasOf(group).forEach(c -> replicas.add(c.replicaOf(group).orElseThrow()));
    replicas.getFirst().replayedCopy().ifPresent(replicas::add);
    var contents = replicas.stream().map(Contents::of).toList();
    var wrong = LabelIndexCheck.differences(contents.getFirst());
    if (!wrong.isEmpty()) {
      world.fail(Check.INDEX, "in group %d, the index of labels %s".formatted(group, wrong));
    }
    for (int i = 1; i < replicas.size(); i++) {
      var differences = contents.getFirst().differences(contents.get(i));
      if (!differences.isEmpty()) {
        world.fail(
            Check.ONE_STATE,
            "in group %d, %s and %s differ under %s"
                .formatted(group, replicas.getFirst(), replicas.get(i), differences));
      }
    }
  }
}
