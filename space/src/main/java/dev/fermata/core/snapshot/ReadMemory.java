package dev.fermata.core.snapshot;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;

/** Counts the bytes that the open reads of one lane hold in memory. */
final class ReadMemory {
  private final LaneScheduler scheduler;
  private long bytes;

  ReadMemory(LaneScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(long change) {
    bytes += change;
  }

  /** Whether the other reads alone exceed the budget. The caller then ends its page early. */
  boolean isFullBeside(long ownBytes) {
    return bytes - ownBytes > scheduler.budgets().readBytes();
  }

  void countRefusal() {
    scheduler.countRefusal(Priority.READ, Cause.READ_MEMORY);
  }
}
