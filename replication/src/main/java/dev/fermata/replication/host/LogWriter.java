package dev.fermata.replication.host;

import dev.fermata.core.port.Loop;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Group commit: combines what a loop's logs wrote in one turn into one write to the disk. */
public final class LogWriter {
  public interface Source {
    /** Adds its changes to the list, and returns what to do once they are durable. */
    Runnable drainTo(List<Change> changes);
  }

  /**
   * The weight of the latest sync in the moving average; and below, how long the average is
   * reported.
   */
  private static final double WEIGHT = 0.25;

  private final Loop loop;
  private final Disk disk;
  private final List<Source> waiting = new ArrayList<>();

  /** The start time of each write that is not yet durable. */
  private final ArrayDeque<Long> unsyncedSince = new ArrayDeque<>();

  private double averageMillis;
  private long syncedAt = Long.MIN_VALUE / 2;

  LogWriter(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  public void register(Source source) {
    if (waiting.isEmpty()) {
      loop.soon(this::write);
    }
    waiting.add(source);
  }

  /** Passes the gathered changes to the disk now. Otherwise that happens later in the same turn. */
  public void write() {
    if (waiting.isEmpty()) {
      return;
    }
    var changes = new ArrayList<Change>();
    var afterwards = new ArrayList<Runnable>(waiting.size());
    for (Source source : waiting) {
      afterwards.add(source.drainTo(changes));
    }
    waiting.clear();
    unsyncedSince.add(loop.millis());
    disk.syncLog(
        changes,
        () -> {
          syncedAt = loop.millis();
          averageMillis += WEIGHT * (syncedAt - unsyncedSince.remove() - averageMillis);
          afterwards.forEach(Runnable::run);
        });
  }

  /**
   * The recent average sync time, or the age of a pending sync if that is greater; -1 without
   * either.
   */
  public long syncMillis() {
    long now = loop.millis();
    long average =
        now - syncedAt <= loop.timings().detector().syncFreshMillis
            ? Math.round(averageMillis)
            : -1;
    return unsyncedSince.isEmpty() ? average : Math.max(average, now - unsyncedSince.getFirst());
  }
}
