package dev.fermata.core.admission;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Work that waits in a {@link FairQueue}. */
final class Task {
  /**
   * The deadline and the callback of a task that may be refused.
   *
   * @param bytes the memory that the task holds while it waits
   */
  record Refusable(long deadlineMillis, int bytes, Consumer<Cause> refused) {}

  final FairQueue.Flow flow;
  final long arrivedAtMillis;
  final int cost;
  final Consumer<Permit> work;
  final @Nullable Refusable refusable;

  Task(
      FairQueue.Flow flow,
      long arrivedAtMillis,
      int cost,
      Consumer<Permit> work,
      @Nullable Refusable refusable) {
    this.flow = flow;
    this.arrivedAtMillis = arrivedAtMillis;
    this.cost = cost;
    this.work = work;
    this.refusable = refusable;
  }
}
