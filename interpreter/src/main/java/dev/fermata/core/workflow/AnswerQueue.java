package dev.fermata.core.workflow;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The answers that a run's branches wait for, in the order in which they were recorded. */
final class AnswerQueue {
  private final PriorityQueue<KnownCall> queue =
      new PriorityQueue<>(Comparator.comparingInt(call -> call.place));
  private int nextMessage = Integer.MAX_VALUE;
  private Supplier<Predicate<KnownCall>> heldBack = () -> _ -> false;

  void add(KnownCall call) {
    queue.add(call);
  }

  void remove(KnownCall call) {
    queue.remove(call);
  }

  /** From now on, later answers pass those for which the current test is true. */
  void holdBack(Supplier<Predicate<KnownCall>> test) {
    heldBack = test;
  }

  /** Returns the branch that waits for the earliest answer, or null. */
  @Nullable Branch nextBranch() {
    var next = firstDue();
    return next == null ? null : next.waiter;
  }

  /** Returns the place of the next answer or message that can be delivered, or the largest int. */
  int nextPlace() {
    var next = firstDue();
    return next == null ? nextMessage : Math.min(nextMessage, next.place);
  }

  void nextMessageIsAt(int place) {
    nextMessage = place;
  }

  private @Nullable KnownCall firstDue() {
    return queue.isEmpty() ? null : first(heldBack.get().negate());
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
