package dev.fermata.node.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.replication.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every file of a data folder again and again, slowly, and verifies its checksums. Data that
 * is seldom read would otherwise stay damaged until another replica needs it.
 */
final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /**
   * The log is scrubbed for at most one part in this many of the time. It is the dearest to verify,
   * and a restart needs only its last half minute.
   */
  private static final int LOG_PERIOD_IN_SCRUBS = 10;

  private static final Duration MAX_LOG_PERIOD = Duration.ofMinutes(10);

  private final LogFiles log;
  private final StateDatabases state;
  private final RecordFiles records;
  private final ByteBuffer buffer = UncachedInput.newBuffer();
  private final AtomicLong bytesRead = new AtomicLong();
  private volatile long passEndedAtNanos = System.nanoTime();
  private volatile boolean closing;
  private long bytesPerSecond;
  private long logDueAtNanos = System.nanoTime();
  private @Nullable Thread thread;

  Scrubber(LogFiles log, StateDatabases state, RecordFiles records) {
    this.log = log;
    this.state = state;
    this.records = records;
  }

  void start(long bytesPerSecond, Duration betweenPasses) {
    this.bytesPerSecond = bytesPerSecond;
    Runnable passes =
        () -> {
          while (!closing) {
            pass();
            LockSupport.parkNanos(closing ? 0 : betweenPasses.toNanos());
          }
        };
    thread = Thread.ofPlatform().name("scrub").daemon().start(passes);
  }

  long bytesRead() {
    return bytesRead.get();
  }

  /** Before the first pass has ended, this counts from the start of the process. */
  Duration sinceLastPass() {
    return Duration.ofNanos(System.nanoTime() - passEndedAtNanos);
  }

  private void pass() {
    boolean complete = scrubRecords();
    var databases = new ArrayList<>(state.all());
    // Shuffle, so that a node that restarts more often than a pass takes still covers all files.
    Collections.shuffle(databases);
    for (Database database : databases) {
      complete &= scrub(database);
    }
    scrubLogIfDue();
    if (complete) {
      passEndedAtNanos = System.nanoTime();
    }
  }

  private void scrubLogIfDue() {
    long began = System.nanoTime();
    if (began - logDueAtNanos >= 0) {
      log.scrub(this::throttle, () -> closing);
      long took = System.nanoTime() - began;
      logDueAtNanos = began + Math.min(LOG_PERIOD_IN_SCRUBS * took, MAX_LOG_PERIOD.toNanos());
    }
  }

  private boolean scrubRecords() {
    try {
      records.scrub();
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot scrub the node's own records: {}", e.toString());
      return false;
    }
  }

  /** Verifies one database. Returns false if an I/O error kept it from finishing. */
  private boolean scrub(Database database) {
    try {
      var files = new ArrayList<>(database.liveFiles());
      Collections.shuffle(files);
      for (LiveFile file : files) {
        if (closing || database.damage() != null) {
          break;
        }
        String fault = faultIn(file);
        if (fault != null && isStillLive(file, database)) {
          database.onDamage(file.path().getFileName() + " " + fault);
        }
      }
      return true;
    } catch (Disk.UnreadableException _) {
      return true; // The database was deleted meanwhile.
    } catch (IOException e) {
      LOG.warn("Cannot scrub {}: {}", database.folder, e.toString());
      return false;
    }
  }

  /** Whether the file is still in use. A file that a compaction replaced can seem damaged. */
  private static boolean isStillLive(LiveFile file, Database database) {
    return database.liveFiles().stream()
        .anyMatch(
            live ->
                file instanceof LiveFile.Manifest
                    ? live.path().equals(file.path())
                    : live.equals(file));
  }

  private @Nullable String faultIn(LiveFile file) throws IOException {
    try (var in = new UncachedInput(file.path(), buffer, this::throttle)) {
      return file.verify(in) ? null : "fails its checksum";
    } catch (NoSuchFileException _) {
      return "is missing";
    } catch (EOFException _) {
      return "is cut short";
    } catch (IOException e) {
      if (LogFiles.isDamage(e)) {
        return "cannot be read";
      }
      throw e;
    }
  }

  private void throttle(int bytes) {
    bytesRead.addAndGet(bytes);
    if (!closing) {
      // A small read costs a disk about as much as one of 64 KiB.
      LockSupport.parkNanos(SECONDS.toNanos(Math.max(bytes, 64 << 10)) / bytesPerSecond);
    }
  }

  @Override
  public void close() {
    closing = true;
    if (thread != null) {
      LockSupport.unpark(thread);
      try {
        thread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
