package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.List;

/**
 * Stops a workflow's timers while the cluster has paused it, so that no deadline runs out on a
 * request which that pause has kept back.
 *
 * <p>Invariant: they stand still only while nothing from outside races them, and no deadline can
 * stem from the clock. So nothing that comes late in a pause counts as timely.
 */
final class Stopwatch {
  /** An operator or the program has asked for these. */
  private static final List<String> CHOSEN_PAUSES =
      List.of("operator", "failed", Phase.MIGRATING.getReason());

  private final CallTable table;
  private boolean mayStop;
  private long stoppedAt;

  Stopwatch(CallTable table, WorkflowRecord record) {
    this.table = table;
    mayStop = record.getTimersMayStop();
    stoppedAt = record.getTimersStoppedAt();
  }

  void appended(Append append) {
    if (append.hasProgress()) {
      mayStop = append.getProgress().getTimersMayStop();
    }
  }

  /** Must follow each command. */
  void follow(Phase phase, long time) {
    if (phase instanceof Phase.Held(var paused)) {
      if (stoppedAt == 0
          && mayStop
          && !CHOSEN_PAUSES.contains(paused.getReason())
          && nothingIsOut()) {
        stoppedAt = time;
      }
    } else if (stoppedAt != 0) {
      for (var entry : table.open) {
        if (entry.kind == Intent.Kind.TIMER) {
          entry.deadline += Math.clamp(time - stoppedAt, 0, Long.MAX_VALUE - entry.deadline);
          table.changed(entry);
        }
      }
      stoppedAt = 0;
    }
  }

  /** A message has come, so the pause counts after all. Returns whether they had stood still. */
  boolean runOn() {
    boolean stoodStill = stoppedAt != 0;
    mayStop = false;
    stoppedAt = 0;
    return stoodStill;
  }

  /** Returns 0 if the entry has no deadline for now. */
  long deadlineOf(CallEntry entry) {
    return stoppedAt != 0 && entry.kind == Intent.Kind.TIMER ? 0 : entry.deadline;
  }

  void writeTo(WorkflowRecord.Builder record) {
    record.setTimersMayStop(mayStop).setTimersStoppedAt(stoppedAt);
  }

  private boolean nothingIsOut() {
    return table.open.stream()
        .allMatch(it -> it.delivery == null || it.delivery.withheldFor() != null);
  }
}
