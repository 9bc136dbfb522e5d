package dev.fermata.core.admission;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides which of a lane's waiting work runs next, and which is refused. It serves the {@link
 * Priority classes} in priority order, and the {@link Flows flows} of a class round-robin. While
 * there is room, a task runs in the turn of the event loop in which it was submitted.
 *
 * <p>There is room while the work in progress is below the {@link ConcurrencyLimit}, and the turn's
 * time slice is not used up. New work is refused by its time in the queue, as in CoDel (Nichols and
 * Jacobson) in the form that Maurer gives for servers in "Fail at Scale": a burst may wait for
 * long, but a queue that does not drain is kept short.
 *
 * <p>A flow's share is measured in cost. Large requests are one flow, in which each counts as many
 * tasks by its size, and for longer by the {@link LargePermit time that it takes}.
 *
 * <p>Invariant: each task is either started or refused, exactly once. See journal/scheduler.md.
 */
public final class LaneScheduler {

  /**
   * How many tasks start together. Their follow-up work runs before the next batch, in the same
   * time slice.
   */
  private static final int TASKS_IN_A_BATCH = 8;

  /**
   * A queue up to this length is no flood, as in CoDel. On a slow lane, each of its tasks would
   * otherwise be refused for waiting a single turn.
   */
  private static final int SHORT_QUEUE = 4 * TASKS_IN_A_BATCH;

  /** The approximate memory of a waiting request, besides its message. */
  private static final int TASK_BYTES = 1_024;

  private final class Lease implements Permit {
    final FairQueue queue;
    final FairQueue.Flow flow;
    final long lapsesAt;

    Lease(FairQueue queue, FairQueue.Flow flow, long lapsesAt) {
      this.queue = queue;
      this.flow = flow;
      this.lapsesAt = lapsesAt;
    }

    @Override
    public void release() {
      if (inProgress.remove(this)) {
        queue.finished(flow, 1);
        serveSoon();
      }
    }
  }

  private final Loop loop;
  private final AdmissionTimings timings;
  private final Budgets budgets;
  private final MemoryBudget memory;
  private final ConcurrencyLimit limit;
  private final Refusals refusals;
  private final List<FairQueue> queues = Stream.of(Priority.values()).map(FairQueue::new).toList();

  /** Oldest first. */
  private final SequencedSet<Lease> inProgress = new LinkedHashSet<>();

  private long lastRefusedStartAt;
  private long lastLapseAt;
  private int waiting;
  private boolean serving;
  private boolean timerIsSet;

  /** For a lane that has its node's memory to itself. */
  public LaneScheduler(int lane, Loop loop, Budgets budgets, Monitor monitor) {
    this(lane, loop, budgets, new MemoryBudget(budgets.heapBytes()), monitor);
  }

  public LaneScheduler(int lane, Loop loop, Budgets budgets, MemoryBudget memory, Monitor monitor) {
    this.memory = memory;
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.budgets = budgets;
    this.limit = new ConcurrencyLimit(budgets, timings, loop.millis());
    this.lastRefusedStartAt = loop.millis() - 2 * Priority.START.maxWaitMillis;
    this.lastLapseAt = loop.millis() - timings.permitMillis;
    this.refusals = new Refusals(lane, loop, monitor);
  }

  public Budgets budgets() {
    return budgets;
  }

  public MemoryBudget memory() {
    return memory;
  }

  /** Queues work that is never refused. Whoever submits it must bound how much there is. */
  public void submit(Priority priority, int flow, Consumer<Permit> work) {
    submit(priority, flow, 0, work);
  }

  /** The same, for a request of so many bytes. */
  public void submit(Priority priority, int flow, int bytes, Consumer<Permit> work) {
    queues.get(priority.ordinal()).add(flow, loop.millis(), costIn(flow, bytes), work, null);
    waiting++;
    serveSoon();
  }

  /**
   * Queues work that may be refused under overload.
   *
   * @param timeoutMillis how much longer the sender waits. With 0 there is no limit, and the work
   *     is never refused
   * @param bytes the size of the request
   * @param refused is called in place of the work, perhaps before this returns
   */
  public void submit(
      Priority priority,
      int flow,
      long timeoutMillis,
      int bytes,
      Consumer<Permit> work,
      Consumer<Cause> refused) {
    var queue = queues.get(priority.ordinal());
    // Large requests leave half of the queue to the small ones.
    long maxBytes = flow == Flows.LARGE ? budgets.queueBytes() / 2 : budgets.queueBytes();
    if (timeoutMillis <= 0) {
      submit(priority, flow, bytes, work);
    } else if (queue.refusableBytes() >= maxBytes) {
      refusals.count(priority, Cause.QUEUE_FULL);
      refused.accept(Cause.QUEUE_FULL);
    } else {
      long now = loop.millis();
      var terms = new Task.Refusable(now + timeoutMillis, bytes + TASK_BYTES, refused);
      queue.add(flow, now, costIn(flow, bytes), work, terms);
      waiting++;
      serveSoon();
    }
  }

  /**
   * Queues work that is never refused, and that a task of another flow has caused. While it waits,
   * it takes up a place in that flow's share of the starts. So such tasks start no faster than the
   * lane gets through what they cause.
   */
  public void submitCausedBy(
      int flowOfStarts, Priority priority, int flow, int bytes, Consumer<Permit> work) {
    var starts = queues.get(Priority.START.ordinal());
    var cause = starts.occupy(flowOfStarts);
    submit(
        priority,
        flow,
        bytes,
        permit -> {
          starts.finished(cause, 1);
          work.accept(permit);
        });
  }

  /** Runs one slice of long work when the lane has nothing more urgent. It is never refused. */
  public void slice(int flow, Runnable slice) {
    submit(
        Priority.SCAN,
        flow,
        permit -> {
          permit.release();
          slice.run();
        });
  }

  /** Counts a refusal that was made by a bounded queue outside this scheduler. */
  public void countRefusal(Priority priority, Cause cause) {
    refusals.count(priority, cause);
  }

  public int waiting() {
    return waiting;
  }

  public boolean hasWaiting(Priority priority, int flow) {
    return queues.get(priority.ordinal()).waitingIn(flow) > 0;
  }

  public int limit() {
    return (int) limit.value();
  }

  public boolean isOverloaded() {
    return refusals.isOverloaded();
  }

  private static int costIn(int flow, int bytes) {
    return flow == Flows.LARGE ? Flows.cost(bytes) : 1;
  }

  private void serveSoon() {
    if (!serving && waiting > 0) {
      serving = true;
      loop.soon(() -> serve(loop.micros(), 0));
    }
  }

  /**
   * Serves a batch of the time slice that began at the given time.
   *
   * @param gapMicros how long the event loop took over other work before this slice. Work that is
   *     not new may take as long, or a flood of requests that are only refused would starve it.
   *     That includes scans: a read keeps its permit while its scan waits, so late scans would cut
   *     the rate at which reads are served just when their backlog is largest
   */
  private void serve(long beganAtMicros, long gapMicros) {
    long now = loop.millis();
    followLimit(now);
    for (int i = 0; i < TASKS_IN_A_BATCH; i++) {
      long usedMicros = loop.micros() - beganAtMicros;
      boolean extended = usedMicros >= timings.timeSliceMicros;
      if (waiting == 0) {
        serving = false;
        return;
      }
      if (extended && (usedMicros >= gapMicros || !serveOne(now, true))) {
        yieldToLoop();
        return;
      }
      if (!extended && !serveOne(now, false)) {
        awaitRoom();
        return;
      }
    }
    loop.soon(() -> serve(beganAtMicros, gapMicros));
  }

  private void yieldToLoop() {
    long yieldedAtMicros = loop.micros();
    loop.after(
        0,
        () -> {
          long micros = loop.micros();
          serve(micros, micros - yieldedAtMicros);
        });
  }

  /**
   * Stops serving until a permit is released or a timer fires. The timer is needed to expire
   * permits, adjust the limit and refuse old tasks.
   */
  private void awaitRoom() {
    serving = false;
    if (!timerIsSet) {
      timerIsSet = true;
      loop.after(
          timings.limitStepMillis,
          () -> {
            timerIsSet = false;
            serveSoon();
          });
    }
  }

  private void followLimit(long now) {
    if (limit.step(now, loop.lagMillis())) {
      queues.forEach(FairQueue::reconsider);
    }
    while (!inProgress.isEmpty() && inProgress.getFirst().lapsesAt <= now) {
      lastLapseAt = now;
      inProgress.getFirst().release();
    }
  }

  /** Starts or refuses one task. Returns false if none can be. */
  private boolean serveOne(long now, boolean extended) {
    boolean backlogged = false;
    for (var queue : queues) {
      var priority = queue.priority;
      if (queue.size() == 0) {
        continue;
      }
      if (refuseOldest(queue, now)) {
        return true;
      }
      boolean mustWait = priority.isNewWork() && (backlogged || extended);
      if (!mustWait && start(queue, now)) {
        return true;
      }
      backlogged |=
          priority.isAcceptedWork() && queue.hasTaskFromBefore(now - timings.backlogMillis);
    }
    return false;
  }

  private boolean start(FairQueue queue, long now) {
    boolean hasRoom = inProgress.size() < queue.priority.laneShare * limit.value();
    var task = hasRoom ? queue.start(queue.priority.flowShare * limit.value()) : null;
    if (task == null) {
      if (mayRaiseLimit(queue, now)) {
        limit.heldWorkBack();
      }
      return false;
    }
    run(queue, task, now);
    return true;
  }

  private void run(FairQueue queue, Task task, long now) {
    waiting--;
    try {
      task.work.accept(task.cost > 1 ? largePermit(queue, task) : lease(queue, task, now));
    } catch (DamagedStoreException damage) {
      // Only the shard whose state is damaged stops. The permit lapses.
      damage.stopMachine();
    }
  }

  /**
   * Whether this lane's being on time shows that there is room for more of the waiting work. It
   * does not for large requests, since a lane is on time between two of them. Nor does it for reads
   * while those in progress are slow: their work is done by the shards' lanes, which would spend
   * all their time on receiving reads and refusing them.
   */
  private boolean mayRaiseLimit(FairQueue queue, long now) {
    boolean slow =
        !inProgress.isEmpty() && inProgress.getFirst().lapsesAt - now < timings.permitMillis / 2;
    boolean lapsedLately = now - lastLapseAt < timings.permitMillis;
    return queue.size() > queue.waitingIn(Flows.LARGE)
        && !(queue.priority == Priority.READ && (slow || lapsedLately));
  }

  private Lease lease(FairQueue queue, Task task, long now) {
    var lease = new Lease(queue, task.flow, now + timings.permitMillis);
    inProgress.add(lease);
    return lease;
  }

  /** A large request uses room only in its own flow, so a few cannot keep small ones out. */
  private Permit largePermit(FairQueue queue, Task task) {
    var flow = task.flow;
    int cost = task.cost;
    return new LargePermit(
        loop,
        () -> {
          queue.finished(flow, cost);
          serveSoon();
        });
  }

  private boolean refuseOldest(FairQueue queue, long now) {
    var task = queue.oldestRefusable();
    if (task == null || task.refusable == null) {
      return false;
    }
    var priority = queue.priority;
    boolean expired = now >= task.refusable.deadlineMillis();
    if (!expired
        && (priority.isAcceptedWork() || now - task.arrivedAtMillis <= maxWaitMillis(queue, now))) {
      return false;
    }
    if (!expired && isStarved(queue, task, now)) {
      queue.startOutOfTurn(task);
      run(queue, task, now);
      return true;
    }
    var cause = expired ? Cause.DEADLINE : Cause.QUEUE_DELAY;
    if (priority == Priority.START && task.cost == 1) {
      lastRefusedStartAt = now;
    }
    queue.remove(task);
    waiting--;
    refusals.count(priority, cause);
    task.refusable.refused().accept(cause);
    return true;
  }

  /**
   * Whether a client's small start has waited its whole time, with few others, beside starts that
   * are never refused, such as those of children. These would otherwise take all the room that a
   * refusal makes. It adds at most four starts a second.
   */
  private static boolean isStarved(FairQueue queue, Task task, long now) {
    return queue.priority == Priority.START
        && task.cost == 1
        && queue.size() > queue.refusableCount()
        && queue.refusableCount() <= TASKS_IN_A_BATCH
        && now - task.arrivedAtMillis > Priority.START.maxWaitMillis;
  }

  /**
   * Returns how long a task may wait before it is refused. After a refusal, starts may wait only
   * briefly, so that the admitted ones have low latency. Their wait then grows back slowly, or the
   * queue would build up again at each short gap in the overload. Reads always get the full wait:
   * their clients retry until answered, so a quicker refusal would only cause more retries.
   */
  private long maxWaitMillis(FairQueue queue, long now) {
    var priority = queue.priority;
    return priority == Priority.START && queue.size() > SHORT_QUEUE
        ? Math.clamp(
            (now - lastRefusedStartAt) / 2, timings.floodedWaitMillis, priority.maxWaitMillis)
        : priority.maxWaitMillis;
  }
}
