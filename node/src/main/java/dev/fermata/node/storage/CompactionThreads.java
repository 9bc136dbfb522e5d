package dev.fermata.node.storage;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/**
 * Sizes the pool that runs the compactions of all databases. One thread keeps them from coming in
 * storms. But merging a large state takes minutes, in which all states' new files would pile up,
 * slow each lookup, and at last stall the writes. So the pool grows while files pile up.
 */
final class CompactionThreads {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int MAX_THREADS = 8;

  private final Supplier<List<Database>> databases;
  private long nextLookNanos = System.nanoTime();
  private int threads = 1;

  CompactionThreads(Supplier<List<Database>> databases) {
    this.databases = databases;
  }

  /** Call it with each write, from one thread. */
  void adjust() {
    if (System.nanoTime() - nextLookNanos < 0) {
      return;
    }
    nextLookNanos = System.nanoTime() + BETWEEN_LOOKS.toNanos();
    var env = Env.getDefault();
    if (databases.get().stream().allMatch(it -> it.newestFiles() <= Tuning.MERGED_RUNS + 1)) {
      threads = 1;
    } else if (env.getThreadPoolQueueLen(Priority.LOW) > 0) {
      threads = Math.min(threads + 1, MAX_THREADS);
    }
    // Opening a database also changes the pool. A thread that must go ends its compaction first.
    env.setBackgroundThreads(threads, Priority.LOW);
  }
}
