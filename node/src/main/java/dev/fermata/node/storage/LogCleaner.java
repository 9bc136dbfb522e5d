package dev.fermata.node.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The thread that prepares the log's next segment and drops its oldest. Only the oldest is ever
 * dropped, so no deletion is forgotten while the value that it deleted is still in a file. If that
 * segment has live records, such as the head of an idle replica, they are first appended again.
 *
 * <p>While the files are larger than the disk's free space, room counts for more than quiet syncs.
 * The cleaner then keeps no spare files, and moves records sooner.
 */
final class LogCleaner implements AutoCloseable {
  /** A segment with less than 1/SPARSE of its bytes live is cheap enough to move at any time. */
  private static final int SPARSE = 16;

  /**
   * A fuller segment is moved once the older files are this many times the size of all live data.
   */
  private static final int MAX_SPACE_AMPLIFICATION = 2;

  private static final double TIGHT_SPACE_AMPLIFICATION = 1.5;

  /** The newest segments are left alone, since most of their records are about to be deleted. */
  private static final int YOUNG_SEGMENTS = 4;

  /** The number of spare files to keep: enough for what a busy node trims from its log at once. */
  private static final int MAX_SPARES = 16;

  /** Deletions are spaced out, since discarding (trimming) freed blocks delays every sync. */
  private static final long MILLIS_BETWEEN_DELETIONS = 200;

  private final LogFiles log;
  private final LogIndex index;
  private final SegmentFiles files;
  private final LogReserve reserve;
  private final LongSupplier usableBytes;
  private final int segmentBytes;
  private final Thread thread;
  private volatile boolean closing;
  private long nextDeletionNanos = System.nanoTime();

  LogCleaner(
      Path folder,
      LogFiles log,
      LogIndex index,
      SegmentFiles files,
      LogReserve reserve,
      LongSupplier usableBytes,
      int segmentBytes) {
    this.log = log;
    this.index = index;
    this.files = files;
    this.reserve = reserve;
    this.usableBytes = usableBytes;
    this.segmentBytes = segmentBytes;
    thread =
        Thread.ofPlatform()
            .name("log-clean")
            .daemon()
            .uncaughtExceptionHandler(
                (_, failure) -> {
                  throw DiskFailure.halt(folder, failure);
                })
            .unstarted(() -> run(folder));
  }

  void start() {
    thread.start();
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  private void run(Path folder) {
    try {
      while (!closing) {
        if (log.needsNextSegment()) {
          log.setNextSegment(files.create());
        } else if (!freesRoom()) {
          LockSupport.parkNanos(MILLISECONDS.toNanos(MILLIS_BETWEEN_DELETIONS));
        }
      }
    } catch (IOException e) {
      throw DiskFailure.halt(folder, e);
    }
  }

  /** Takes one step, and returns whether another may follow at once. */
  private boolean freesRoom() throws IOException {
    int segments = index.segments().size();
    long usable = usableBytes.getAsLong();
    boolean tight = usable < (long) (segments + MAX_SPARES) * segmentBytes;
    if ((tight && files.deleteSpareBeyond(1))
        || (!log.keepsEvidenceOfAGap() && dropOldest(tight))) {
      return true;
    }
    deleteSpare();
    if (usable > (long) MAX_SPARES * segmentBytes) {
      reserve.adjust(segments);
    }
    return false;
  }

  private boolean dropOldest(boolean tight) throws IOException {
    var segments = index.segments();
    var oldest = segments.getFirst();
    if (segments.size() > YOUNG_SEGMENTS && isWorthMoving(oldest, segments, tight)) {
      log.appendAgain(oldest, () -> closing);
    }
    if (segments.size() == 1 || index.liveBytes(oldest) > 0) {
      return false;
    }
    index.remove(oldest);
    files.drop(oldest);
    return true;
  }

  private boolean isWorthMoving(LogSegment oldest, List<LogSegment> segments, boolean tight) {
    long live = index.liveBytes();
    long older = (long) (segments.size() - YOUNG_SEGMENTS) * segmentBytes;
    return index.liveBytes(oldest) < segmentBytes / SPARSE
        || older > (tight ? TIGHT_SPACE_AMPLIFICATION : MAX_SPACE_AMPLIFICATION) * live;
  }

  private void deleteSpare() throws IOException {
    if (System.nanoTime() - nextDeletionNanos >= 0 && files.deleteSpareBeyond(MAX_SPARES)) {
      nextDeletionNanos = System.nanoTime() + MILLISECONDS.toNanos(MILLIS_BETWEEN_DELETIONS);
    }
  }

  @Override
  public void close() {
    closing = true;
    wake();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
