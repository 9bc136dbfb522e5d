package dev.fermata.testkit;

import dev.fermata.core.schema.Command;
import dev.fermata.memory.Scheduler;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Lets virtual time pass without playing every heartbeat of a long wait. The first minute of a wait
 * is exact. After that time leaps, by a hundredth of the wait so far, but never past a workflow's
 * sleep or timeout.
 */
final class SkippedTime {
  private static final long STEP_MILLIS = 10;
  private static final long EXACT_MILLIS = 60_000;

  /** Long enough for the cluster to act on all that a leap has made due. */
  private static final long CATCH_UP_MILLIS = 300;

  private final Scheduler scheduler;

  /** When the timers that workflows have set are due, also those that no longer matter. */
  private final NavigableSet<Long> timers = new TreeSet<>();

  SkippedTime(SoloCluster cluster) {
    this.scheduler = cluster.scheduler();
  }

  void noteTimers(Object proposed) {
    if (proposed instanceof Command command) {
      for (var intent : command.getHome().getAppend().getProgress().getIntentsList()) {
        if (intent.getTimeoutMillis() > 0) {
          timers.add(
              Math.max(intent.getTimeoutMillis(), scheduler.millis() + intent.getTimeoutMillis()));
        }
      }
    }
  }

  /** Lets the workflows act on what they have been told, until they wait again. */
  void settle() {
    scheduler.runFor(CATCH_UP_MILLIS);
  }

  /** Says whether the condition came true in time. */
  boolean passUntil(BooleanSupplier condition, Duration limit) {
    long began = scheduler.millis();
    while (!condition.getAsBoolean()) {
      long passed = scheduler.millis() - began;
      long left = limit.toMillis() - passed;
      if (left <= 0) {
        return false;
      }
      if (passed < EXACT_MILLIS || left <= CATCH_UP_MILLIS) {
        scheduler.runFor(Math.min(left, STEP_MILLIS));
      } else {
        scheduler.leap(Math.min(untilNextTimer(), Math.min(left - CATCH_UP_MILLIS, passed / 100)));
        scheduler.runFor(CATCH_UP_MILLIS);
      }
    }
    return true;
  }

  /** One that has only just fallen due may not have fired yet, so it allows no leap either. */
  private long untilNextTimer() {
    timers.headSet(scheduler.millis() - CATCH_UP_MILLIS, true).clear();
    return timers.isEmpty() ? Long.MAX_VALUE : Math.max(0, timers.first() - scheduler.millis());
  }
}
