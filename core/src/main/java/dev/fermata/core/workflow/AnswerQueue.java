package dev.fermata.core.workflow;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The answers that a run's branches wait for, in the order in which they were recorded. */
final class AnswerQueue {
  private final PriorityQueue<KnownCall> queue =
      new PriorityQueue<>(Comparator.comparingInt(call -> call.place));
  private int nextMessage = Integer.MAX_VALUE;
  private Predicate<KnownCall> isDue = _ -> true;

  void add(KnownCall call) {
    queue.add(call);
  }

  void remove(KnownCall call) {
    queue.remove(call);
  }

  /** From now on, later answers pass those for which the test is true. */
  void holdBack(Predicate<KnownCall> test) {
    isDue = test.negate();
  }

  /** Returns the branch that waits for the earliest answer, or null. */
  @Nullable Branch nextBranch() {
    var next = first(isDue);
    return next == null ? null : next.waiter;
  }

  /** Returns the place of the next answer or message that can be delivered, or the largest int. */
  int nextPlace() {
    var next = first(isDue);
    return next == null ? nextMessage : Math.min(nextMessage, next.place);
  }

  void nextMessageIsAt(int place) {
    nextMessage = place;
  }

  /** Returns the earliest that passes the test, or null. It may be one that is held back. */
  @Nullable KnownCall first(Predicate<KnownCall> test) {
    while (!queue.isEmpty() && queue.peek().waiter == null) {
      queue.poll();
    }
    if (queue.isEmpty() || test.test(queue.element())) {
      return queue.peek();
    }
    return queue.stream()
        .filter(it -> it.waiter != null && test.test(it))
        .min(queue.comparator())
        .orElse(null);
  }
}
