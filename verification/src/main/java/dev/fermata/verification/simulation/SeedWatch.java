package dev.fermata.verification.simulation;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * Names a seed that never ends. Virtual time bounds every phase of a run, but not a loop in which
 * none passes. It counts CPU time, so a starved machine fails no seed.
 */
final class SeedWatch {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Running(long seed, long beganAtCpuNanos) {}

  private final Duration limit;
  private final Map<Thread, Running> running = new ConcurrentHashMap<>();

  SeedWatch(Duration limit) {
    this.limit = limit;
  }

  <T> T run(long seed, LongFunction<T> simulation) {
    running.put(Thread.currentThread(), new Running(seed, THREADS.getCurrentThreadCpuTime()));
    try {
      return simulation.apply(seed);
    } finally {
      running.remove(Thread.currentThread());
    }
  }

  /** Throws, with the stack of its thread, if a seed has used more than the limit. */
  void check() {
    running.forEach(
        (thread, it) -> {
          long used = THREADS.getThreadCpuTime(thread.threadId()) - it.beganAtCpuNanos();
          if (used > limit.toNanos()) {
            var spin =
                new IllegalStateException(
                    "Seed %d has not ended in %d s of CPU time."
                        .formatted(it.seed(), limit.toSeconds()));
            spin.setStackTrace(thread.getStackTrace());
            throw spin;
          }
        });
  }
}
