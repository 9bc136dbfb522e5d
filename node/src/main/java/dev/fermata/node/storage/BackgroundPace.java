package dev.fermata.node.storage;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/** Keeps RocksDB's background work from disturbing the log's syncs, unless it is falling behind. */
final class BackgroundPace {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int MAX_THREADS = 8;

  private final Supplier<List<Database>> databases;
  private final Tuning tuning;
  private final LongSupplier freeBytes;
  private long nextLookNanos = System.nanoTime();
  private int threads = 1;

  BackgroundPace(Supplier<List<Database>> databases, Tuning tuning, LongSupplier freeBytes) {
    this.databases = databases;
    this.tuning = tuning;
    this.freeBytes = freeBytes;
  }

  /** Call it with each write, from one thread. */
  void adjust() {
    if (System.nanoTime() - nextLookNanos >= 0) {
      nextLookNanos = System.nanoTime() + BETWEEN_LOOKS.toNanos();
      sizeThePool();
      tuning.limitObsoleteFiles(freeBytes.getAsLong() / 4);
    }
  }

  /**
   * One thread for all compactions keeps them from coming in storms. But merging a large state
   * takes minutes, in which all states' new files would pile up, slow each lookup, and stall the
   * writes.
   */
  private void sizeThePool() {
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
