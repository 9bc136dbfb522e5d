package dev.fermata.node.storage;

import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.disk.RoomForCopies;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts a state in full when half of it is {@link Garbage}, and after the sweep of a split, one
 * state at a time. RocksDB alone frees deleted values only as later writes make it compact, which
 * on a quiet node is never.
 *
 * <p>It looks at the states themselves, since a follower takes its leader's saves and never applies
 * the sweep. An empty file in the database's folder says that a sweep is dealt with, so a restart
 * neither forgets nor repeats it.
 */
final class Compactor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(1);
  private static final Duration BETWEEN_ESTIMATES = Duration.ofSeconds(20);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(10);

  /** Too short for a compaction to write the slack that the spare room leaves. */
  private static final Duration BETWEEN_LOOKS_AT_THE_DISK = Duration.ofMillis(10);

  /** The spare room leaves a twentieth of the states' size for compactions. This is half of it. */
  private static final int STATE_BYTES_FOR_A_BYTE_OF_SLACK = 40;

  /** It changes whenever a state is written to, flushed or compacted. */
  private record Version(long lastWrite, long bytes) {}

  private final StateDatabases state;
  private final RoomForCopies room;
  private final LongSupplier spareBytes;
  private volatile boolean closing;
  private @Nullable Thread thread;

  /** These states are not estimated again until they change. */
  private Map<Database, Version> withLittleGarbage = Map.of();

  Compactor(StateDatabases state, RoomForCopies room, LongSupplier spareBytes) {
    this.state = state;
    this.room = room;
    this.spareBytes = spareBytes;
  }

  void start(Storage.Sweeps sweeps) {
    Runnable passes =
        () -> {
          long estimatesAt = System.nanoTime() + BETWEEN_ESTIMATES.toNanos();
          while (!closing) {
            if (System.nanoTime() - estimatesAt >= 0) {
              collectGarbage();
              estimatesAt = System.nanoTime() + BETWEEN_ESTIMATES.toNanos();
            }
            var pause = pass(sweeps) ? BETWEEN_PASSES : AFTER_A_FAILURE;
            LockSupport.parkNanos(closing ? 0 : pause.toNanos());
          }
        };
    thread = Thread.ofPlatform().name("compactor").daemon().start(passes);
  }

  /** Compacts the states that are due and have room. Returns false if one of those failed. */
  boolean pass(Storage.Sweeps sweeps) {
    boolean succeeded = true;
    for (var generation : state.generations()) {
      Database database = generation.database();
      try {
        int sweep = database.damage() == null ? generation.lastSweep(sweeps) : 0;
        Path done = database.folder.resolve("compacted-" + sweep);
        if (sweep > 0 && Files.notExists(done) && mayBegin(database)) {
          succeeded &= compactIfThereIsRoom(database, done);
        }
      } catch (Disk.UnreadableException _) {
        // It is damaged, and will be replaced, or it has been deleted meanwhile.
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot compact {}: {}", database.folder, e.toString());
        succeeded = false;
      }
    }
    return succeeded;
  }

  /** Compacts the states of which half is garbage, and whose other half has room. */
  void collectGarbage() {
    var known = withLittleGarbage;
    withLittleGarbage = new HashMap<>();
    for (var generation : state.generations()) {
      Database database = generation.database();
      try {
        var version = new Version(database.lastWrite(), database.bytes());
        if (version.equals(known.get(database))) {
          withLittleGarbage.put(database, version);
        } else if (database.damage() == null && version.bytes >= Garbage.MIN_BYTES) {
          byte[] prefix = Keys.of(generation.group(), generation.number());
          var garbage = Garbage.in(database, prefix, ThreadLocalRandom.current());
          if (garbage.isClearlyLittle()) {
            withLittleGarbage.put(database, version);
          } else if (garbage.isWorthFreeing() && mayBegin(database)) {
            free(garbage, database);
          }
        }
      } catch (Disk.UnreadableException | NoSuchFileException _) {
        // It is damaged, or it or one of its files has been deleted meanwhile.
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot compact {}: {}", database.folder, e.toString());
      }
    }
  }

  /** It may use the disk's slack, since a full disk is what most needs it. */
  private void free(Garbage garbage, Database database) {
    long needed = garbage.liveBytes() + database.unflushedBytes();
    long slack =
        state.all().stream().mapToLong(Database::bytes).sum() / STATE_BYTES_FOR_A_BYTE_OF_SLACK;
    var reservation = room.reserve(needed, false);
    if (reservation == null) {
      return;
    }
    try {
      long before = database.bytes();
      if ((reservation.fits || needed <= spareBytes.getAsLong() + slack)
          && compactWhileThereIsRoom(database, slack)) {
        LOG.info(
            "Compacted {}, from {} MB to {} MB",
            database.folder,
            before >> 20,
            database.bytes() >> 20);
      }
    } finally {
      reservation.release();
    }
  }

  /**
   * A snapshot may still hold what was deleted. And all databases share RocksDB's threads, in whose
   * queue a compaction cannot be canceled, so that closing its database would have to wait.
   */
  private boolean mayBegin(Database database) {
    return !closing
        && !database.hasSnapshots()
        && state.all().stream().noneMatch(Database::isCompacting);
  }

  /** The new files are written beside the old ones, so it takes its room as a copy does. */
  private boolean compactIfThereIsRoom(Database database, Path done) throws IOException {
    long before = database.bytes() + database.unflushedBytes();
    var reservation = room.reserve(before, false);
    if (reservation == null) {
      return true;
    }
    try {
      if (!reservation.fits) {
        return true;
      }
      if (!compactWhileThereIsRoom(database, 0)) {
        return false;
      }
    } finally {
      reservation.release();
    }
    Files.createFile(done);
    LOG.info(
        "Compacted {} after a split, from {} MB to {} MB",
        database.folder,
        before >> 20,
        database.bytes() >> 20);
    return true;
  }

  private boolean compactWhileThereIsRoom(Database database, long slack) {
    var compaction =
        CompletableFuture.supplyAsync(
            database::compact, Thread.ofPlatform().name("compaction").daemon()::start);
    while (!compaction.isDone()) {
      if (closing || database.damage() != null || spareBytes.getAsLong() + slack < 0) {
        database.cancelCompaction();
      }
      LockSupport.parkNanos(BETWEEN_LOOKS_AT_THE_DISK.toNanos());
    }
    return compaction.join();
  }

  /** Close the databases first, which ends a compaction at once. */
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
