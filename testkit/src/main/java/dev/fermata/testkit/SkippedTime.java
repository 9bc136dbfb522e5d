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
 * sleep or timeout, or a time at which a trigger acts.
 */
final class SkippedTime {
  private static final long STEP_MILLIS = 10;
  private static final long EXACT_MILLIS = 60_000;

  /** Long enough for the cluster to act on all that a leap has made due. */
  private static final long CATCH_UP_MILLIS = 300;

  /** Triggers can keep a cluster busy for ever, so a wait for something ends after so much work. */
  private static final long MAX_CHANGES_IN_A_WAIT = 20_000;

  private final Scheduler scheduler;
  private final TriggerTimes triggers;

  /** When the timers that workflows have set are due, also those that no longer matter. */
  private final NavigableSet<Long> timers = new TreeSet<>();

  SkippedTime(SoloCluster cluster) {
    this.scheduler = cluster.scheduler();
    this.triggers = new TriggerTimes(cluster);
  }

  TriggerTimes triggers() {
    return triggers;
  }

  void noteTimers(Object proposed) {
    if (proposed instanceof Command command) {
      triggers.note(command);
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

  void skip(Duration duration) {
    var _ = pass(() -> false, duration);
  }

  /** Says whether the condition came true in time. */
  boolean passUntil(BooleanSupplier condition, Duration limit) {
    long lastChange = triggers.changes() + MAX_CHANGES_IN_A_WAIT;
    return pass(
        () -> {
          if (triggers.changes() > lastChange) {
            throw new AssertionError(
                "The test still waits, after triggers have kept the cluster busy with %d commands. If it should take that long, skip the time first. Otherwise pause them, to see what it waits for."
                    .formatted(MAX_CHANGES_IN_A_WAIT));
          }
          return condition.getAsBoolean();
        },
        limit);
  }

  private boolean pass(BooleanSupplier condition, Duration limit) {
    long began = scheduler.millis();
    long end = began + limit.toMillis();
    while (!condition.getAsBoolean()) {
      long left = end - scheduler.millis();
      if (left <= 0) {
        return false;
      }
      if (scheduler.millis() - began < EXACT_MILLIS || left <= CATCH_UP_MILLIS) {
        scheduler.runFor(Math.min(left, STEP_MILLIS));
      } else {
        long leap = triggers.longestLeapMillis();
        leap = Math.min(leap, Math.min(untilNextTimer(), (scheduler.millis() - began) / 100));
        scheduler.leap(Math.min(leap, Math.max(0, end - scheduler.millis() - CATCH_UP_MILLIS)));
        scheduler.runFor(Math.min(CATCH_UP_MILLIS, Math.max(0, end - scheduler.millis())));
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
