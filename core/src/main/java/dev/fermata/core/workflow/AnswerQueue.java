package dev.fermata.core.workflow;

import dev.fermata.core.schema.Intent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The answers that a run's branches wait for, in the order in which they were recorded.
 *
 * <p>Invariant: only an answer that is {@linkplain #postpone postponed} is overtaken.
 */
final class AnswerQueue {
  private final PriorityQueue<KnownCall> queue =
      new PriorityQueue<>(Comparator.comparingInt(call -> call.place));
  private final List<KnownCall> postponed = new ArrayList<>(0);
  private Collection<Branch> goingFirst = List.of();
  private int nextMessage = Integer.MAX_VALUE;

  void add(KnownCall call) {
    queue.add(call);
  }

  void remove(KnownCall call) {
    queue.remove(call);
    postponed.remove(call);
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

  /** Sets the answers after that place aside, but for those of some branches. */
  void postpone(int place, Collection<Branch> except) {
    goingFirst = except;
    queue.removeIf(it -> it.place > place && !except.contains(it.waiter) && postponed.add(it));
  }

  /** Whether the postponement lasts until this call or timer is answered. */
  boolean isPostponedFor(Intent call) {
    return goingFirst.stream()
        .map(it -> it.waitingFor == null ? null : it.waitingFor.awaitedCall())
        .anyMatch(it -> it != null && it.getCall().equals(call.getCall()));
  }

  void endPostponement() {
    goingFirst = List.of();
    queue.addAll(postponed);
    postponed.clear();
  }
}
