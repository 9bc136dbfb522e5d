package dev.fermata.core.worker;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Share;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.view.GrantGate;
import dev.fermata.core.worker.calls.Caller;
import dev.fermata.core.workflow.Program;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs workflows on one lane. It schedules each {@link Run}, parks those that have waited for a
 * while, and evicts idle ones. While memory is short, new workflows wait for room, and runs that
 * are stuck give way. Dropping a run is as safe as losing the worker.
 */
public final class Worker {

  /** Brings a workflow of an earlier release under the rules that workers know. */
  public interface Converter {
    boolean isNeededFor(Start start);

    /** Calls back once the workflow should be loaded again, whatever has become of it. */
    void convert(String workflow, long revision, Runnable tried);
  }

  final Router router;
  final Loop loop;
  final Caller caller;
  final BiConsumer<ByteString, Consumer<Program>> programLoader;
  final Supervisor supervisor;
  final Converter converter;
  final Snapshots snapshots;
  final GrantGate grants;
  final SpeculativeReads speculativeReads;
  final Chains chains;
  final LaneScheduler scheduler;
  final UnparkedRuns unparked;

  private final Map<String, Run> runs = new HashMap<>();

  private final Map<Share, Steps> steps = new HashMap<>();

  private final IdleRuns idle;
  private final ActiveRuns active;
  private boolean leaving;
  private boolean retired;

  public Worker(
      Router router,
      Loop loop,
      LaneScheduler scheduler,
      CallTransport callTransport,
      BiConsumer<ByteString, Consumer<Program>> programLoader,
      Supervisor supervisor,
      Converter converter,
      Snapshots snapshots,
      GrantGate grants,
      int speculateAfter) {
    this.router = router;
    this.loop = loop;
    this.scheduler = scheduler;
    this.unparked = new UnparkedRuns(loop, this::park);
    this.idle = new IdleRuns(loop, scheduler.memory(), this::forget);
    this.active = new ActiveRuns(scheduler, this::admit);
    this.caller = new Caller(router, loop, callTransport, scheduler.memory());
    this.programLoader = programLoader;
    this.supervisor = supervisor;
    this.converter = converter;
    this.snapshots = snapshots;
    this.grants = grants;
    this.chains = new Chains(loop, router);
    this.speculativeReads = new SpeculativeReads(speculateAfter);
    loop.every(loop.timings().workflow().workerTickMillis, this::tick);
  }

  public void wake(Wake wake) {
    if (leaving || retired || router.view().getGroupsCount() == 0) {
      return;
    }
    var id = wake.getWorkflow();
    if (wake.hasLost()) {
      caller.inherit(id, wake.getLost(), wake.getHandovers());
    } else if (wake.getDueCount() > 0) {
      caller.claim(id, wake.getDueList());
    } else if (wake.getEnded()) {
      active.dequeue(id);
      var run = runs.get(id);
      if (run != null) {
        forget(run);
      }
    } else if (runs.containsKey(id) || active.admits(id, Flows.tenancyOf(wake))) {
      wake(runs.computeIfAbsent(id, _ -> new Run(id, Flows.tenancyOf(wake), this)), wake);
    } else {
      // A start that came ahead of the log may never get its revision.
      long revision = wake.getStartNonce() == 0 ? wake.getRevision() : 0;
      int bytes = wake.getSerializedSize();
      active.enqueue(
          new ActiveRuns.Waiting(id, revision, wake.getReadAgain(), bytes, Flows.tenancyOf(wake)));
    }
  }

  private void wake(Run run, Wake wake) {
    run.inbox.add(wake);
    activate(run);
    var _ = active.charge(run);
    run.permit.acquire(scheduler, wake, () -> resume(run));
  }

  private void admit(ActiveRuns.Waiting next) {
    var run = runs.computeIfAbsent(next.workflow(), id -> new Run(id, next.tenancy(), this));
    run.memory.expectedBytes = next.bytes();
    wake(run, next.wake());
  }

  /** Charges a run what its last step has added. */
  void stepped(Run run) {
    if (active.contains(run)
        && active.charge(run)
        && active.mustGiveWay(run)
        && !run.isWorthKeeping()) {
      requeue(run);
    } else if (holdsUpOthersInVain(run)) {
      forget(run);
    }
  }

  /**
   * Whether a run keeps others waiting for room, while it waits for a shard that is down. If each
   * such run stayed until it counted as stuck, a few dozen would stall the whole queue.
   */
  private boolean holdsUpOthersInVain(Run run) {
    return active.hasWaiting()
        && active.mayGiveWay(run)
        && !run.isContending()
        && (run.checker.needsLeaderlessShard()
            || (run.announcer != null && run.announcer.needsLeaderlessShard()));
  }

  /**
   * Sends a run back to wait for room, if there is none to grow in. A run asks before each step,
   * since one that has grown and begun an append is kept.
   */
  boolean givesWay(Run run) {
    boolean givesWay = active.leaveNoRoomFor(run) && !run.isWorthKeeping();
    if (givesWay) {
      requeue(run);
    }
    return givesWay;
  }

  /** Charges or returns an append that outlives its run, since it cannot be cancelled. */
  void chargeOrphan(long bytes) {
    active.chargeOther(bytes);
  }

  private void requeue(Run run) {
    active.enqueue(run.asWaiting());
    forget(run);
  }

  /**
   * Frees half of the active runs' memory, youngest first, so that the older half ends undisturbed.
   * A run that is stuck is left to its home, which wakes it again with a backoff.
   */
  private void makeRoom() {
    long longAgo = loop.millis() - loop.timings().workflow().giveWayAfterMillis;
    for (var run : active.thatMayGiveWay()) {
      if (!active.isHalfSpent()) {
        return;
      }
      if (run.isStalledSince(longAgo) && run.isContending()) {
        requeue(run);
      } else if (run.isStalledSince(longAgo) || holdsUpOthersInVain(run)) {
        forget(run);
      } else if (run.hasProgressed && run.activeSince <= longAgo && active.hasWaiting()) {
        requeue(run);
      }
    }
  }

  /** Stops all runs, and calls back once the calls that this worker is sending have completed. */
  public void leave(Runnable then) {
    leaving = true;
    stopRuns();
    caller.drain(then);
  }

  /**
   * A retired worker runs nothing and sends no new once call, as one that leaves, but can return.
   */
  public void setRetired(boolean isRetired) {
    boolean was = retired;
    retired = isRetired;
    if (retired && !was) {
      stopRuns();
      caller.dropUnwantedCalls();
    } else if (!retired && !leaving) {
      caller.cancelStop();
    }
  }

  public boolean isRetired() {
    return retired;
  }

  /** Whether it is retired, and could be killed with no loss. */
  public boolean hasEndedItsCalls() {
    return retired && caller.hasNothingToLose();
  }

  private void stopRuns() {
    caller.beginToStop();
    active.dequeueAll();
    runs.keySet().stream().sorted().map(runs::get).toList().forEach(this::forget);
  }

  /** See {@link Caller#awaitsAnswers}. */
  public boolean awaitsAnswers() {
    return caller.awaitsAnswers();
  }

  /** The workflows whose continuations are in memory here. */
  public int size() {
    return runs.size();
  }

  private void resume(Run run) {
    if (runs.get(run.id) == run) {
      schedule(run);
    } else {
      run.permit.release();
    }
  }

  void schedule(Run run) {
    activate(run);
    var before = run.scheduling;
    if (before == Run.Scheduling.QUEUED) {
      return;
    }
    run.scheduling = Run.Scheduling.QUEUED;
    var own = steps.computeIfAbsent(run.share, share -> new Steps(loop, share));
    if (before == Run.Scheduling.UNQUEUED) {
      own.add(run);
    } else {
      own.addYielded(run);
    }
  }

  void parkLater(Run run) {
    if (active.hasWaiting()) {
      park(run);
    } else {
      unparked.add(run);
    }
  }

  private void park(Run run) {
    run.parkNow = true;
    schedule(run);
  }

  void markIdle(Run run) {
    active.remove(run);
    idle.add(run);
  }

  private void activate(Run run) {
    if (!active.contains(run) && runs.get(run.id) == run) {
      idle.wake(run);
      run.activeSince = loop.millis();
      run.hasProgressed = false;
      var _ = active.charge(run);
    }
  }

  void forget(Run run) {
    runs.remove(run.id, run);
    unparked.remove(run);
    idle.remove(run);
    active.remove(run);
    run.stop();
  }

  private void tick() {
    if (active.isSpent()) {
      makeRoom();
    }
    unparked.parkOverdue(active.isSpent());
    if (supervisor.isHeapLow()) {
      idle.toList().stream().filter(run -> run.supervision.isLarge()).forEach(this::forget);
    }
    idle.tick();
  }
}
