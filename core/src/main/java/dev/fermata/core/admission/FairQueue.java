package dev.fermata.core.admission;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The waiting tasks of one class. Flows are served round-robin (Nagle, RFC 970), and each in order
 * of arrival. A flow is skipped while the cost of its tasks in progress fills its share.
 *
 * <p>Flows of promised tasks and flows of refusable ones take turns. Each start by a client is a
 * flow of its own, so in a flood of those the one flow of child starts would otherwise get nothing.
 */
final class FairQueue {
  /** The tasks of one flow. The object exists only while a task waits or is in progress. */
  static final class Flow {
    private final int key;
    private final Queue<Task> waiting = new ArrayDeque<>(2);
    private int inProgress;

    private Flow(int key) {
      this.key = key;
    }
  }

  final Priority priority;
  private final Map<Integer, Flow> flows = new HashMap<>();

  /** Each flow with a waiting task is in just one of these three. */
  private final SequencedSet<Flow> readyPromised = new LinkedHashSet<>();

  private final SequencedSet<Flow> readyRefusable = new LinkedHashSet<>();
  private final SequencedSet<Flow> atShare = new LinkedHashSet<>();

  /** Each waiting task is in just one of these two, oldest first. */
  private final SequencedSet<Task> refusable = new LinkedHashSet<>();

  private final SequencedSet<Task> promised = new LinkedHashSet<>();
  private long refusableBytes;
  private boolean promisedWasLast;

  FairQueue(Priority priority) {
    this.priority = priority;
  }

  int size() {
    return refusable.size() + promised.size();
  }

  int waitingIn(int key) {
    var flow = flows.get(key);
    return flow == null ? 0 : flow.waiting.size();
  }

  int refusableCount() {
    return refusable.size();
  }

  long refusableBytes() {
    return refusableBytes;
  }

  @Nullable Task oldestRefusable() {
    return refusable.isEmpty() ? null : refusable.getFirst();
  }

  boolean hasTaskFromBefore(long millis) {
    return (!promised.isEmpty() && promised.getFirst().arrivedAtMillis < millis)
        || (!refusable.isEmpty() && refusable.getFirst().arrivedAtMillis < millis);
  }

  void add(int key, long now, int cost, Consumer<Permit> work, Task.@Nullable Refusable terms) {
    var flow = flows.computeIfAbsent(key, Flow::new);
    var task = new Task(flow, now, cost, work, terms);
    flow.waiting.add(task);
    if (flow.waiting.size() == 1) {
      makeReady(flow);
    }
    (terms == null ? promised : refusable).add(task);
    refusableBytes += terms == null ? 0 : terms.bytes();
  }

  /** Starts the next task of a flow that has less than {@code share} in progress. */
  @Nullable Task start(double share) {
    while (!readyPromised.isEmpty() || !readyRefusable.isEmpty()) {
      boolean takesPromised =
          readyRefusable.isEmpty() || (!promisedWasLast && !readyPromised.isEmpty());
      var flow = (takesPromised ? readyPromised : readyRefusable).removeFirst();
      if (flow.inProgress >= share) {
        atShare.add(flow);
        continue;
      }
      var task = flow.waiting.remove();
      promisedWasLast = takesPromised;
      flow.inProgress += task.cost;
      if (!flow.waiting.isEmpty()) {
        makeReady(flow);
      }
      unlist(task);
      return task;
    }
    return null;
  }

  /** Starts this task, whatever its place and its flow's share. */
  void startOutOfTurn(Task task) {
    task.flow.inProgress += task.cost;
    remove(task);
  }

  /** Counts one more task of a flow as in progress, until it is {@link #finished}. */
  Flow occupy(int key) {
    var flow = flows.computeIfAbsent(key, Flow::new);
    flow.inProgress++;
    return flow;
  }

  void finished(Flow flow, int cost) {
    flow.inProgress -= cost;
    if (atShare.remove(flow)) {
      makeReady(flow);
    }
    forgetIfIdle(flow);
  }

  /** Takes out a task that will not be started. */
  void remove(Task task) {
    var flow = task.flow;
    flow.waiting.remove(task);
    unlist(task);
    if (flow.waiting.isEmpty()) {
      readyPromised.remove(flow);
      readyRefusable.remove(flow);
      atShare.remove(flow);
      forgetIfIdle(flow);
    }
  }

  /** Makes all flows eligible again, after the share has changed. */
  void reconsider() {
    atShare.forEach(this::makeReady);
    atShare.clear();
  }

  private void makeReady(Flow flow) {
    (flow.waiting.element().refusable == null ? readyPromised : readyRefusable).add(flow);
  }

  private void unlist(Task task) {
    (task.refusable == null ? promised : refusable).remove(task);
    refusableBytes -= task.refusable == null ? 0 : task.refusable.bytes();
  }

  private void forgetIfIdle(Flow flow) {
    if (flow.inProgress == 0 && flow.waiting.isEmpty()) {
      flows.remove(flow.key);
    }
  }
}
