package dev.fermata.core.snapshot;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;

/** The bytes that the open reads of one lane have gathered. */
final class ReadMemory {
  private final LaneScheduler scheduler;
  private long bytes;

  ReadMemory(LaneScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(long change) {
    bytes += change;
  }

  /** Whether the other reads fill it. A read then ends its page, or is refused if that is empty. */
  boolean isFullBeside(long ownBytes) {
    return bytes - ownBytes > scheduler.budgets().readBytes();
  }

  void countRefusal() {
    scheduler.countRefusal(Priority.READ, Cause.READ_MEMORY);
  }
}
