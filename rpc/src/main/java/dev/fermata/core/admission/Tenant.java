package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One party's queues in one namespace. Each tenant with waiting work may have an equal part of the
 * limit, whatever the others have in progress, and its backlog holds back only its own new work.
 */
public final class Tenant {
  /**
   * While sleepers' work waits, starts have this part of the limit. So ordinary trade goes on
   * beside a crowd, and a flood still gives way to the work that it has caused.
   */
  private static final double STARTS_BESIDE_A_CROWD = 1 / 8.0;

  /** One channel's recent workflows may so have a quarter of the room for resumes. */
  private static final int RECENT_SHARES = 8;

  final List<FairQueue> queues =
      Stream.of(Priority.values()).map(priority -> new FairQueue(this, priority)).toList();

  private final LaneScheduler lane;
  private final Loop loop;
  private final ConcurrencyLimit limit;

  private int waitingTasks;
  private int tasksInProgress;

  private boolean awaitsRest;

  /** After a rest it gets one task, even if its namespace's runs have used the time again. */
  private boolean hasTurn;

  private final Share share;

  /** Null if it belongs to no namespace. */
  final @Nullable Team team;

  Tenant(LaneScheduler lane, Share share, @Nullable Team team) {
    this.lane = lane;
    this.loop = lane.loop;
    this.limit = lane.limit;
    this.share = share;
    this.team = team;
  }

  public Share share() {
    return share;
  }

  /** Queues work that is never refused. Whoever submits it must bound how much there is. */
  public void submit(Priority priority, int flow, int bytes, Consumer<Permit> work) {
    add(new Task(queue(priority).flow(flow), bytes, loop.millis(), 0, work, null));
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
    if (timeoutMillis <= 0) {
      submit(priority, flow, bytes, work);
    } else if (!refusesAsFull(priority, flow == Flows.LARGE, refused)) {
      long now = loop.millis();
      add(new Task(queue(priority).flow(flow), bytes, now, now + timeoutMillis, work, refused));
    }
  }

  /**
   * Queues a client's start in the same way. The starts of each gate are one flow.
   *
   * @param gate null for a large start, which waits with the other large requests
   * @param reservedMillis the end of its timeout, in which it waits no longer. One that comes so
   *     late still gets in if there is hardly a queue
   */
  public void submitStart(
      @Nullable Gate gate,
      long timeoutMillis,
      long reservedMillis,
      int bytes,
      Consumer<Permit> work,
      Consumer<Cause> refused) {
    if (!refusesAsFull(Priority.START, gate == null, refused)) {
      long now = loop.millis();
      long waitMillis = Math.max(timeoutMillis - reservedMillis, lane.timings.startQueueMillis);
      var queue = queue(Priority.START);
      var flow = gate == null ? queue.flow(Flows.LARGE) : queue.flow(gate);
      add(new Task(flow, bytes, now, now + Math.min(timeoutMillis, waitMillis), work, refused));
    }
  }

  /**
   * Queues accepted work that first needs something which the lane cannot see, such as memory. It
   * is never refused, and holds back no start however long it waits.
   *
   * @return a task that withdraws it, and that may only be run while it waits
   */
  public Runnable submitBehind(Gate gate, Runnable work) {
    var queue = queue(Priority.START);
    Consumer<Permit> begin =
        permit -> {
          permit.release();
          work.run();
        };
    var task = new Task(queue.flow(gate), 0, loop.millis(), 0, begin, null);
    add(task);
    return () -> {
      queue.remove(task);
      served();
    };
  }

  public boolean hasWaitingBehind(Gate gate) {
    return queue(Priority.START).oldestIn(gate) != null;
  }

  private boolean refusesAsFull(Priority priority, boolean isLarge, Consumer<Cause> refused) {
    // Large requests leave half of the queue to the small ones.
    long maxBytes = lane.budgets().queueBytes() / (isLarge ? 2 : 1);
    if (queue(priority).refusableBytes() < maxBytes) {
      return false;
    }
    lane.countRefusal(priority, Cause.QUEUE_FULL);
    refused.accept(Cause.QUEUE_FULL);
    return true;
  }

  /** Whether so many starts wait that sending more would only make them wait longer. */
  public boolean hasEnoughStarts(Gate gate) {
    var oldest = queue(Priority.START).oldestIn(gate);
    return oldest != null && loop.millis() - oldest.sinceMillis > lane.timings.startQueueMillis;
  }

  /** Counts a task as in progress, until it is released or lapses. */
  Permit permit(Task task, long now) {
    task.sinceMillis = now;
    tasksInProgress++;
    lane.inProgress.add(task);
    return task;
  }

  void release(Task task) {
    if (lane.inProgress.remove(task)) {
      tasksInProgress--;
      task.flow.finished(1);
      lane.serveSoon();
    }
  }

  boolean isIdle() {
    return waitingTasks == 0 && tasksInProgress == 0;
  }

  FairQueue queue(Priority priority) {
    return queues.get(priority.ordinal());
  }

  private void add(Task task) {
    var queue = task.flow.queue;
    queue.add(task);
    if (queue.priority == Priority.ANSWER && team != null && this == team.sleepers) {
      lane.noteAnswersOfSleepers(queue.size() + queue.inProgress());
    }
    lane.waiting++;
    if (waitingTasks++ == 0) {
      lane.tenants.add(this);
    }
    lane.serveSoon();
  }

  /** Notes that one of its tasks has left its queue. The other tenants come first now. */
  void served() {
    lane.waiting--;
    lane.tenants.remove(this);
    if (--waitingTasks > 0) {
      lane.tenants.add(this);
    }
  }

  boolean hasRoomFor(Priority priority) {
    if (priority == Priority.START && team != null && this == team.clients && team.isCrowded()) {
      return queue(priority).inProgress() < STARTS_BESIDE_A_CROWD * limit.forStarts();
    }
    double room =
        priority.laneShare * (priority == Priority.START ? limit.forStarts() : limit.value());
    int parties = Math.max(lane.tenants.size(), tasksInProgress < lane.inProgress.size ? 2 : 1);
    return tasksInProgress < room / parties || lane.inProgress.size < room;
  }

  /** If so, it is served again after its rest. */
  boolean isResting() {
    if (team == null || hasTurn || !share.isResting()) {
      return false;
    }
    if (!awaitsRest) {
      awaitsRest = true;
      share.afterRest(
          () -> {
            awaitsRest = false;
            hasTurn = true;
            lane.serveSoon();
          });
    }
    return true;
  }

  /**
   * The sleepers' answers may fill twice the limit, since most of them wake nobody. They make way
   * as soon as a resume waits, and nearly stop while more wait than may be in progress. So a crowd
   * waits with its senders, and not between receipt and ack.
   */
  private double sharesOfSleepers() {
    if (queue(Priority.RESUME).size() == 0) {
      return 16;
    }
    return resumesPileUp() ? 1 / 4.0 : 4;
  }

  private boolean resumesPileUp() {
    return queue(Priority.RESUME).size() > Priority.RESUME.laneShare * limit.forFlows();
  }

  /**
   * The resumes of workflows that have just begun come only as fast as starts are let in. A small
   * share would make those of a popular channel queue up, while the lane took more starts. The same
   * goes for sleepers, unless they come as a crowd.
   */
  private double sharesOfAChannel(Priority priority) {
    boolean isOrdinaryTrade =
        team != null && (this == team.clients || (this == team.sleepers && !resumesPileUp()));
    return priority == Priority.RESUME && isOrdinaryTrade ? RECENT_SHARES : 1;
  }

  /** How much one flow may have in progress. The lowest limit lets in one large request. */
  double roomOf(Priority priority, int flow) {
    return priority.flowShare
        * switch (flow) {
          case Flows.CLIENTS -> Double.POSITIVE_INFINITY;
          case Flows.LARGE -> limit.value();
          case Flows.SLEEPERS -> limit.forFlows() * sharesOfSleepers();
          default -> limit.forFlows() * sharesOfAChannel(priority);
        };
  }

  void started(Priority priority) {
    served();
    hasTurn &= !priority.mayRest();
    if (team != null && (priority.isNewWork() || priority == Priority.RESUME)) {
      lane.shares.noteUse(share); // A backlog uses the lane long after it has arrived.
    }
  }

  boolean hasAcceptedWorkFromBefore(long millis) {
    if (waitingTasks == 0) {
      return false;
    }
    for (var queue : queues) {
      if (queue.priority.isAcceptedWork() && queue.hasTaskFromBefore(millis)) {
        return true;
      }
    }
    return false;
  }
}
