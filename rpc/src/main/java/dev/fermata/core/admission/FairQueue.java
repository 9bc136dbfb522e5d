package dev.fermata.core.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's waiting tasks of one class. Flows are served round-robin (Nagle, RFC 970), and each
 * in order of arrival. A flow is skipped while the cost of its tasks in progress fills its share.
 */
final class FairQueue {
  /** The approximate memory of a waiting request, besides its message. */
  private static final int TASK_BYTES = 1_024;

  /** An overdue flow of resumes may so have a quarter of their room. */
  private static final int OVERDUE_SHARES = 8;

  /** The tasks of one flow. The object exists only while a task waits or is in progress. */
  static final class Flow {
    final FairQueue queue;
    final int key;

    /** If it has one, that tells it from the other flows with its key. */
    private final @Nullable Gate gate;

    private @Nullable Task first;
    private @Nullable Task last;
    private int waiting;
    private int inProgress;
    private boolean isAtShare;

    private Flow(FairQueue queue, int key, @Nullable Gate gate) {
      this.gate = gate;
      this.queue = queue;
      this.key = key;
    }

    /** Counts one more task as in progress, until it is {@link #finished}. */
    void occupy() {
      begun(1);
    }

    private void begun(int cost) {
      inProgress += cost;
      queue.inProgress += key == Flows.LARGE ? 0 : cost;
    }

    void finished(int cost) {
      begun(-cost);
      if (isAtShare) {
        queue.atShare.remove(this);
        queue.makeReady(this);
      }
      forgetIfIdle();
    }

    private void forgetIfIdle() {
      if (inProgress == 0 && waiting == 0) {
        queue.flows.remove(gate == null ? Integer.valueOf(key) : gate);
      }
    }
  }

  final Tenant tenant;
  final Priority priority;

  /** By their gates, or else by their keys. */
  private final Map<Object, Flow> flows = new HashMap<>();

  /** Each flow with a waiting task is in just one of these three. */
  private final Queue<Flow> ready = new ArrayDeque<>();

  private final Set<Flow> atShare = new LinkedHashSet<>();
  private final List<Flow> atGate = new ArrayList<>(0);

  /** Each waiting task is in just one of these two. */
  final Task.Line refusable = new Task.Line();

  private final Task.Line promised = new Task.Line();
  private long refusableBytes;
  private int inProgress;
  private boolean oldestHasTurn;

  /** Gates that were closed are asked again once in each round of the other flows. */
  private int startsSinceAsking;

  FairQueue(Tenant tenant, Priority priority) {
    this.tenant = tenant;
    this.priority = priority;
  }

  int size() {
    return refusable.size + promised.size;
  }

  /** How many of its tasks are in progress, large ones apart. */
  int inProgress() {
    return inProgress;
  }

  int waitingIn(int key) {
    var flow = size() == 0 ? null : flows.get(key);
    return flow == null ? 0 : flow.waiting;
  }

  int waitingAtGates() {
    int count = 0;
    for (var flow : atGate) {
      count += flow.waiting;
    }
    return count;
  }

  @Nullable Task oldestIn(Object keyOrGate) {
    var flow = size() == 0 ? null : flows.get(keyOrGate);
    return flow == null ? null : flow.first;
  }

  long refusableBytes() {
    return refusableBytes;
  }

  boolean hasTaskFromBefore(long millis) {
    return promised.hasTaskFromBefore(millis) || refusable.hasTaskFromBefore(millis);
  }

  @Nullable Task oldest() {
    var one = promised.first;
    var other = refusable.first;
    return one == null || (other != null && other.sinceMillis < one.sinceMillis) ? other : one;
  }

  /** The caller must add a task to the flow, or occupy it. */
  Flow flow(int key) {
    var flow = flows.get(key);
    if (flow == null) {
      flow = new Flow(this, key, null);
      flows.put(key, flow);
    }
    return flow;
  }

  /** The same for the tasks that wait at this gate. */
  Flow flow(Gate gate) {
    var flow = flows.get(gate);
    if (flow == null) {
      flow = new Flow(this, Flows.CLIENTS, gate);
      flows.put(gate, flow);
    }
    return flow;
  }

  void add(Task task) {
    var flow = task.flow;
    if (flow.last == null) {
      flow.first = task;
      makeReady(flow);
    } else {
      flow.last.nextInFlow = task;
    }
    flow.last = task;
    flow.waiting++;
    (task.refused == null ? promised : refusable).add(task);
    refusableBytes += task.refused == null ? 0 : task.bytes + TASK_BYTES;
  }

  /** Takes the next task of a flow that has less than its share in progress. */
  @Nullable Task start() {
    if (ready.isEmpty() || ++startsSinceAsking > ready.size()) {
      startsSinceAsking = 0;
      ready.addAll(atGate);
      atGate.clear();
    }
    for (var flow = ready.poll(); flow != null; flow = ready.poll()) {
      if (flow.inProgress >= tenant.roomOf(priority, flow.key)) {
        flow.isAtShare = true;
        atShare.add(flow);
        continue;
      }
      if (flow.gate != null) {
        if (!flow.gate.isOpen()) {
          atGate.add(flow);
          continue;
        }
        flow.gate.passed();
      }
      var task = Objects.requireNonNull(flow.first);
      unlist(task);
      flow.begun(task.cost);
      if (flow.waiting > 0) {
        makeReady(flow);
      }
      return task;
    }
    return null;
  }

  /**
   * Takes the oldest task at every other call, if it has waited since before this time. Among many
   * flows, a popular one would otherwise wait until all the others are done.
   */
  @Nullable Task startOverdue(long sinceMillis, double share) {
    var task = oldest();
    oldestHasTurn = !oldestHasTurn;
    if (!oldestHasTurn
        || task == null
        || task.sinceMillis >= sinceMillis
        || task.flow.inProgress >= OVERDUE_SHARES * share) {
      return null;
    }
    task.flow.begun(task.cost);
    remove(task);
    return task;
  }

  /** Removes a task out of its turn. */
  void remove(Task task) {
    var flow = task.flow;
    unlist(task);
    if (flow.waiting == 0) {
      if (!atGate.remove(flow)) {
        (flow.isAtShare ? atShare : ready).remove(flow);
      }
      flow.isAtShare = false;
      flow.forgetIfIdle();
    }
  }

  /** Makes all flows eligible again, after the share has changed. */
  void reconsider() {
    atShare.forEach(this::makeReady);
    atShare.clear();
  }

  private void makeReady(Flow flow) {
    flow.isAtShare = false;
    ready.add(flow);
  }

  private void unlist(Task task) {
    var flow = task.flow;
    Task before = null;
    for (var next = flow.first; next != null && next != task; next = next.nextInFlow) {
      before = next;
    }
    if (before == null) {
      flow.first = task.nextInFlow;
    } else {
      before.nextInFlow = task.nextInFlow;
    }
    if (flow.last == task) {
      flow.last = before;
    }
    task.nextInFlow = null;
    flow.waiting--;
    (task.refused == null ? promised : refusable).remove(task);
    refusableBytes -= task.refused == null ? 0 : task.bytes + TASK_BYTES;
  }
}
