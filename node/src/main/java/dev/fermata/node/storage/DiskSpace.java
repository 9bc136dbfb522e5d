package dev.fermata.node.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.fermata.replication.disk.LogBudget;
import java.io.File;

/** Measures how much room a node's disk has, for all that would take some. Thread-safe. */
final class DiskSpace {
  /** All replicas ask for the budget, and measuring it visits every state. */
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(100);

  private final File disk;
  private final LogFiles log;
  private final StateDatabases state;
  private volatile LogBudget budget = LogBudget.AMPLE;
  private volatile long staleAtNanos = System.nanoTime();

  DiskSpace(File disk, LogFiles log, StateDatabases state) {
    this.disk = disk;
    this.log = log;
    this.state = state;
  }

  long stateBytes() {
    return state.all().stream().mapToLong(Database::bytes).sum();
  }

  /**
   * The free space, less what is still to be flushed, and less slack for the log's next segments
   * and for compactions.
   */
  long spareBytes() {
    long slack = 2L * LogFiles.SEGMENT_BYTES + stateBytes() / 20;
    long unflushed = state.all().stream().mapToLong(Database::unflushedBytes).sum();
    return disk.getUsableSpace() - unflushed - Math.min(slack, disk.getTotalSpace() / 10);
  }

  LogBudget logBudget() {
    if (System.nanoTime() - staleAtNanos >= 0) {
      staleAtNanos = System.nanoTime() + FRESH_NANOS;
      budget = new LogBudget(log.liveBytes(), spareBytes());
    }
    return budget;
  }
}
