package dev.fermata.testkit;

import dev.fermata.memory.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Lets virtual time pass without playing every heartbeat of a long wait. The first minute of a wait
 * is exact. After that time leaps, and a timer may be late by a hundredth of the wait so far.
 */
final class SkippedTime {
  private static final long STEP_MILLIS = 10;
  private static final long EXACT_MILLIS = 60_000;

  /** Long enough for the cluster to act on all that a leap has made due. */
  private static final long CATCH_UP_MILLIS = 300;

  private final Scheduler scheduler;

  SkippedTime(Scheduler scheduler) {
    this.scheduler = scheduler;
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
        scheduler.leap(Math.min(left - CATCH_UP_MILLIS, passed / 100));
        scheduler.runFor(CATCH_UP_MILLIS);
      }
    }
    return true;
  }
}
