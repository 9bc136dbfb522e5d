package dev.fermata.core.home.calls;

import dev.fermata.core.home.state.Leases;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.WorkerPool;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Pinger;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Wake;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Monitors the processes that are sending this home's outside calls. The process to which a call is
 * assigned is its {@link Owner}. When the failure detector reports an owner as gone, or a lease has
 * ended, a worker is told to take over that owner's calls.
 */
public final class CallSenderMonitor implements LeaderTask {

  private static final class Sender {
    final long knownAt;
    final Set<String> workflows = new LinkedHashSet<>();
    long nextReclaimAt = Long.MIN_VALUE;

    Sender(long knownAt) {
      this.knownAt = knownAt;
    }
  }

  private final WorkflowTable workflows;
  private final WorkerPool workerPool;
  private final HomeLog homeLog;
  private final Pinger pinger;
  private final Loop loop;
  private final Map<Owner, Sender> senders = new LinkedHashMap<>();
  private final Map<String, List<Owner>> byWorkflow = new HashMap<>();
  private final Set<String> takingBack = new HashSet<>();

  public CallSenderMonitor(
      WorkflowTable workflows, WorkerPool workerPool, HomeLog homeLog, Pinger pinger, Loop loop) {
    this.homeLog = homeLog;
    this.workflows = workflows;
    this.workerPool = workerPool;
    this.pinger = pinger;
    this.loop = loop;
  }

  @Override
  public void onChange(WorkflowState workflow) {
    var id = workflow.id();
    var owners = workflow.calls().owners();
    var before = byWorkflow.getOrDefault(id, List.of());
    if (owners.equals(before)) {
      return;
    }
    before.forEach(owner -> senderOf(owner).workflows.remove(id));
    owners.forEach(owner -> senderOf(owner).workflows.add(id));
    byWorkflow.compute(id, (_, _) -> owners.isEmpty() ? null : owners);
  }

  @Override
  public void tick() {
    senders.values().removeIf(sender -> sender.workflows.isEmpty());
    senders.forEach(
        (owner, sender) -> {
          if (isGone(owner, sender) && loop.millis() >= sender.nextReclaimAt) {
            sender.nextReclaimAt = loop.millis() + loop.timings().workflow().callResendMillis;
            sender.workflows.forEach(workflow -> reclaim(workflow, owner));
          }
        });
  }

  /**
   * Takes back the once calls that are leased, and have yet to be let go by the archive. A pushed
   * call is handed back by its sender, but no try of a claim knows what the others have delivered.
   *
   * @param withHeldDeeds adds the archive's rule to a reclaim
   */
  public void takeBackHeldLeases(UnaryOperator<Reclaim> withHeldDeeds) {
    for (var sender : senders.entrySet()) {
      if (sender.getKey().hasLease()) {
        var loss = Reclaim.newBuilder().setLost(sender.getKey()).setOnlyHeld(true);
        for (var id : List.copyOf(sender.getValue().workflows)) {
          takeBack(withHeldDeeds.apply(loss.setWorkflow(id).build()));
        }
      }
    }
  }

  private void takeBack(Reclaim loss) {
    var id = loss.getWorkflow();
    var calls = Objects.requireNonNull(workflows.find(id)).calls();
    if (new Leases(calls).holdsBackACall(loss) && takingBack.add(id)) {
      homeLog.propose(
          HomeCommand.newBuilder().setReclaim(loss).build(), _ -> takingBack.remove(id));
    }
  }

  private boolean isGone(Owner owner, Sender sender) {
    if (owner.hasLease()) {
      return Leases.hasEnded(owner, homeLog.now());
    }
    // After-commit calls that were restored from an older backup may name no owner.
    return owner.getNode().isEmpty() || pinger.isGone(owner, sender.knownAt);
  }

  private Sender senderOf(Owner owner) {
    return senders.computeIfAbsent(owner, _ -> new Sender(loop.millis()));
  }

  /**
   * Asks a worker to take over the calls. The count of earlier handovers lets the home ignore a
   * late duplicate of the worker's request.
   */
  private void reclaim(String id, Owner lost) {
    int handovers = Objects.requireNonNull(workflows.find(id)).handovers();
    var wake = Wake.newBuilder().setWorkflow(id).setLost(lost).setHandovers(handovers);
    workerPool.send(workerPool.workerFor(id), wake);
  }
}
