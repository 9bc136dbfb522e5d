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

  void add(KnownCall call) {
    queue.add(call);
  }

  void remove(KnownCall call) {
    queue.remove(call);
  }

  /** Returns the branch that waits for the earliest answer, or null. */
  @Nullable Branch nextBranch() {
    while (!queue.isEmpty() && queue.peek().waiter == null) {
      queue.poll();
    }
    return queue.isEmpty() ? null : queue.peek().waiter;
  }

  /** Returns the place of the next answer or message that can be delivered, or the largest int. */
  int nextPlace() {
    return nextBranch() == null ? nextMessage : Math.min(nextMessage, queue.element().place);
  }

  void nextMessageIsAt(int place) {
    nextMessage = place;
  }

  /** Returns the earliest that passes the test, or null. */
  @Nullable KnownCall first(Predicate<KnownCall> test) {
    if (nextBranch() == null || test.test(queue.element())) {
      return queue.peek();
    }
    return queue.stream()
        .filter(it -> it.waiter != null && test.test(it))
        .min(queue.comparator())
        .orElse(null);
  }
}
