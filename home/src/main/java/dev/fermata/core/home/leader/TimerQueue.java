package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.CallsBySender;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.tables.SuspendedIndex.Due;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.Slices;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.OverdueCalls;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.tuple.Namespace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Times out calls and timers, and finds the active workflows for a new leader. Only the next few
 * seconds of the stored index of due times are in memory, as in Temporal's timer queue. Namespaces
 * take turns, so a crowd waits behind itself.
 *
 * <p>Invariant: a workflow with a deadline has a timer in memory that is no later than the
 * deadline, or has an entry in the index beyond the cursor or its namespace's own, or is not yet
 * written and has a deadline beyond the horizon.
 *
 * <p>Invariant: a call that is being sent times out only on its sender's word, given after the
 * deadline, that no response to it waits to be recorded.
 */
final class TimerQueue implements LeaderTask {
  /** How many entries one task reads, and how many timeouts may be in the log at once. */
  private static final int SLICE = 256;

  /** How much one task loads of the active workflows, beyond one. */
  private static final int SLICE_BYTES = 1 << 20;

  /**
   * With this many timers in memory, a namespace's entries are read only as far as the earliest of
   * its own.
   */
  private static final int MAX_TIMERS = 16 * SLICE;

  private final WorkflowTable workflows;
  private final HomeLog homeLog;
  private final Loop loop;
  private final Slices slices;
  private final OverdueCalls overdueCalls;
  private final LongSupplier answerDelayMillis;
  private final Consumer<WorkflowState> activate;

  /** Whether a service has responded lately. */
  private final Predicate<String> isLive;

  /** The shard time at which this leader began to serve. */
  private final long ledSince;

  private final Map<String, Due> byWorkflow = new HashMap<>();

  /** Only the timers before {@link #orderedUntil}. Most are cleared long before they are due. */
  private final TimerLines byDeadline = new TimerLines();

  /** The namespaces whose entries the cursor passes for want of room. */
  private final Set<Namespace> passed = new HashSet<>();

  /** How many timeouts of each namespace are in the log. */
  private final Map<Namespace, Integer> expiringOf = new HashMap<>();

  /** Never before the horizon, since only ordered timers stop the reading of the index. */
  private long orderedUntil;

  /** Deadlines before this time are kept in memory. */
  private long horizon;

  /** The last entry of the index that has been read. */
  private Due cursor = new Due(SuspendedIndex.NOW, "");

  private boolean closed;
  private boolean reading;
  private int expiring;
  private Loop.@Nullable Timer timer;
  private long timerAt = Long.MAX_VALUE;

  TimerQueue(
      WorkflowTable workflows,
      HomeLog homeLog,
      Loop loop,
      Slices slices,
      OverdueCalls overdueCalls,
      LongSupplier answerDelayMillis,
      Consumer<WorkflowState> activate,
      Predicate<String> isLive) {
    this.isLive = isLive;
    this.workflows = workflows;
    this.homeLog = homeLog;
    this.loop = loop;
    this.slices = slices;
    this.overdueCalls = overdueCalls;
    this.answerDelayMillis = answerDelayMillis;
    this.activate = activate;
    ledSince = homeLog.now();
  }

  @Override
  public void onChange(WorkflowState workflow) {
    long deadline = workflow.hasEnded() ? 0 : workflow.calls().deadline();
    // The index lists an active workflow as due now, and not under its deadline. It may not list
    // one with an open attempt at all.
    if (deadline != 0
        && (deadline < horizon || workflow.isActive() || workflow.attempt() != null)) {
      set(workflow.id(), deadline);
    } else {
      clear(workflow.id());
    }
  }

  /** Advances the horizon. The first call also finds the workflows that are active. */
  @Override
  public void tick() {
    long lookahead = loop.timings().workflow().timerLookaheadMillis;
    long soon = homeLog.now() + lookahead / 2;
    boolean readsOn = !reading && soon >= horizon;
    if (readsOn || soon >= orderedUntil) {
      orderedUntil = homeLog.now() + lookahead;
      byWorkflow.values().stream()
          .filter(due -> due.time() < orderedUntil)
          .forEach(byDeadline::add);
      scheduleNext();
    }
    if (readsOn) {
      horizon = orderedUntil;
      workflows.unwritten().forEach(this::onChange);
      reading = true;
      readSlice();
    }
  }

  @Override
  public void close() {
    closed = true;
    cancelTimer();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void readSlice() {
    // Nothing behind a crowd is due before the crowd is, so the cursor need not pass it sooner.
    if (!passed.isEmpty() && cursor.time() > homeLog.now()) {
      slices.next(this::readSlice);
      return;
    }
    var page = workflows.due(cursor, horizon, SLICE);
    long bytes = 0;
    for (var entry : page) {
      bytes += onIndexEntry(entry);
      cursor = entry;
      if (bytes >= SLICE_BYTES) {
        slices.next(this::readSlice);
        return;
      }
    }
    reading = page.size() == SLICE;
    cursor = reading ? page.getLast() : new Due(horizon, "");
    if (reading) {
      slices.next(this::readSlice);
    }
  }

  /** Returns about how many bytes it has loaded. */
  private long onIndexEntry(Due entry) {
    if (entry.time() != SuspendedIndex.NOW) {
      setOrPass(entry);
      return 0;
    }
    var workflow = workflows.find(entry.workflow());
    if (workflow != null && !workflow.isDormant()) {
      activate.accept(workflow);
    }
    return workflow == null ? 0 : workflow.historyBytes();
  }

  private void setOrPass(Due entry) {
    var namespace = Namespace.of(entry.workflow());
    if (passed.contains(namespace)) {
      return;
    }
    if (hasRoom(namespace, entry.time())) {
      set(entry.workflow(), entry.time());
    } else {
      passed.add(namespace);
      readPassed(namespace, cursor);
    }
  }

  /** Reads a namespace's entries as it gets room, until it has come to the horizon. */
  private void readPassed(Namespace namespace, Due after) {
    slices.next(
        () -> {
          if (!hasRoom(namespace, after.time())) {
            readPassed(namespace, after);
            return;
          }
          var page = workflows.due(after, horizon, SLICE);
          page.stream()
              .filter(it -> it.time() != SuspendedIndex.NOW && namespace.owns(it.workflow()))
              .forEach(it -> set(it.workflow(), it.time()));
          if (page.size() == SLICE) {
            readPassed(namespace, page.getLast());
          } else {
            passed.remove(namespace);
          }
        });
  }

  private boolean hasRoom(Namespace namespace, long time) {
    return byWorkflow.size() < MAX_TIMERS || !byDeadline.hasOneDueBy(namespace, time);
  }

  /**
   * Sets a workflow's timer, unless it has an earlier one. A timer that fires before the deadline
   * is set again.
   */
  private void set(String workflow, long deadline) {
    var current = byWorkflow.get(workflow);
    if (current != null && current.time() <= deadline) {
      return;
    }
    clear(workflow);
    var due = new Due(deadline, workflow);
    byWorkflow.put(workflow, due);
    if (deadline < orderedUntil) {
      byDeadline.add(due);
      scheduleBy(deadline);
    }
  }

  private void clear(String workflow) {
    var due = byWorkflow.remove(workflow);
    if (due != null && due.time() < orderedUntil) {
      byDeadline.remove(due);
    }
  }

  private void scheduleBy(long deadline) {
    if (deadline < timerAt) {
      cancelTimer();
      long sleep =
          Math.clamp(deadline - answeredUntil(), 1, loop.timings().workflow().timerLookaheadMillis);
      timerAt = Math.min(deadline, answeredUntil() + sleep);
      timer = loop.after(sleep, this::fireDue);
    }
  }

  /** All answers that came before this time are proposed. One that came in time is never late. */
  private long answeredUntil() {
    return homeLog.now() - answerDelayMillis.getAsLong();
  }

  private void fireDue() {
    long now = answeredUntil();
    for (int fired = 0; fired < SLICE; fired++) {
      var due = byDeadline.nextDueBy(now, this::mayExpire);
      if (due == null) {
        break;
      }
      var id = due.workflow();
      clear(id);
      var workflow = workflows.find(id);
      long deadline = workflow == null ? 0 : workflow.calls().deadline();
      if (workflow != null && deadline > now) {
        onChange(workflow);
      } else if (workflow != null && deadline != 0) {
        set(id, now + loop.timings().workflow().overduePollMillis);
        overdueCalls.ifUnanswered(
            CallsBySender.overdue(workflow.calls(), now), () -> expire(id, now));
      }
    }
    timerAt = Long.MAX_VALUE;
    scheduleNext();
  }

  private void expire(String id, long until) {
    var namespace = Namespace.of(id);
    var workflow = closed || !mayExpire(namespace) ? null : workflows.find(id);
    if (workflow != null && byWorkflow.containsKey(id)) {
      clear(id);
      expiring++;
      expiringOf.merge(namespace, 1, Integer::sum);
      var voter = workflow.calls().awaitedVoter();
      var command = HomeCommand.newBuilder().setVoterIsLive(voter != null && isLive.test(voter));
      if (until - ledSince < Prepares.VOTE_TIMEOUT.toMillis()) {
        command.setLedSince(ledSince);
      }
      homeLog.propose(
          command.setExpire(id).setExpireUntil(until).build(), _ -> onExpired(namespace));
    }
  }

  private void onExpired(Namespace namespace) {
    expiring--;
    expiringOf.computeIfPresent(namespace, (_, count) -> count == 1 ? null : count - 1);
    scheduleNext();
  }

  private void scheduleNext() {
    scheduleBy(byDeadline.earliest(this::mayExpire));
  }

  /** A namespace that has no timeout in the log need not wait for those of a crowd. */
  private boolean mayExpire(Namespace namespace) {
    return expiring < SLICE || !expiringOf.containsKey(namespace);
  }
}
