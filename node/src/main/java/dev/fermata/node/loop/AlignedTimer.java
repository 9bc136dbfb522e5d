package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.fermata.core.port.Loop;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A repeating timer that fires at the multiples of its period. A lane has about ten such timers,
 * whose periods are multiples of one another, so they share their wake-ups and their writes. A
 * firing that is missed is skipped, and two firings are at least half a period apart.
 */
final class AlignedTimer implements Loop.Timer {
  private final ScheduledExecutorService thread;
  private final long originNanos;
  private final long periodNanos;
  private final Runnable task;
  private Future<?> next;

  AlignedTimer(ScheduledExecutorService thread, long originNanos, long periodNanos, Runnable task) {
    this.thread = thread;
    this.originNanos = originNanos;
    this.periodNanos = Math.max(1, periodNanos);
    this.task = task;
    next = schedule();
  }

  /** The first multiple of the period that is at least half a period away. */
  static long nextFiring(long nowNanos, long periodNanos) {
    return Math.ceilDiv(nowNanos + periodNanos / 2, periodNanos) * periodNanos;
  }

  private Future<?> schedule() {
    long now = System.nanoTime() - originNanos;
    return thread.schedule(this::fire, nextFiring(now, periodNanos) - now, NANOSECONDS);
  }

  private void fire() {
    next = schedule();
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel(false);
  }
}
