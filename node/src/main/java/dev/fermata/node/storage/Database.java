package dev.fermata.node.storage;

import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB database. Thread-safe. A call that finds damage, or comes after closing, throws
 * {@link Disk.UnreadableException}. Any other failure ends the process.
 */
final class Database implements Disk.Reader, AutoCloseable {
  private interface Call<T> {
    T run() throws RocksDBException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private static final ThreadLocal<BatchBuilder> BUILDERS =
      ThreadLocal.withInitial(BatchBuilder::new);

  /** Stepping over this many rows takes about as long as finding out that they can be skipped. */
  private static final long LONG_RUN = 128;

  final Path folder;

  private final DamageReports damageReports;
  private final Options options;
  private final WriteOptions writing;
  private final ManifestLength manifestLength;

  /** Closing waits for the calls under way, which would otherwise crash in native code. */
  private final ReentrantReadWriteLock use = new ReentrantReadWriteLock();

  /**
   * Held during a full compaction, in place of {@link #use}, so that closing can get in and end it.
   */
  private final ReentrantLock compacting = new ReentrantLock();

  /** Guarded by {@link #compacting}. */
  private final CompactionSettings settings = new CompactionSettings(ThreadLocalRandom.current());

  private final CompactRangeOptions compaction;
  private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Disk.@Nullable Damage> damage = new AtomicReference<>();
  private final AtomicBoolean stoppedCompacting = new AtomicBoolean();
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private RocksDB db;
  private boolean closed;

  /** The options with which it was reopened, if that has been tried. */
  private @Nullable Options withoutCompactions;

  /** Opens the database without a write-ahead log, so a write is durable only after a flush. */
  Database(Path folder, Options options, DamageReports damageReports) throws IOException {
    this.folder = folder;
    this.damageReports = damageReports;
    this.options = options;
    db = DatabaseRecovery.open(folder, options, damageReports);
    manifestLength = new ManifestLength(folder);
    manifestLength.note(db);
    writing = new WriteOptions().setDisableWAL(true);
    compaction = new CompactRangeOptions().setExclusiveManualCompaction(false);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return call(() -> Optional.ofNullable(db.get(key))).orElse(null);
  }

  /** Jumps over long runs of deleted rows. Writes that have not returned yet may be missed. */
  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    call(
        () -> {
          try (var end = new Slice(to);
              var reading = new ReadOptions().setIterateUpperBound(end);
              var entries = db.newIterator(reading.setMaxSkippableInternalKeys(LONG_RUN))) {
            for (byte[] next = from; Arrays.compareUnsigned(next, to) < 0; ) {
              byte[] last = null;
              for (entries.seek(next); entries.isValid(); entries.next()) {
                last = entries.key();
                if (!visitor.visit(last, entries.value())) {
                  return true;
                }
              }
              if (!hasMetALongRun(entries)) {
                return true;
              }
              next = endOfRun(last == null ? next : EmptyRanges.after(last), to, visitor);
            }
            return true;
          }
        });
  }

  private static boolean hasMetALongRun(RocksIterator entries) throws RocksDBException {
    try {
      entries.status();
      return false;
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
      return true;
    }
  }

  /**
   * Gets past a long run of deleted rows or old versions, and returns where the scan goes on. It
   * visits the row behind a run that was not known, since the run may be that row's own versions.
   */
  private byte[] endOfRun(byte[] from, byte[] to, Store.Visitor visitor) throws RocksDBException {
    byte[] known = emptyRanges.endOfRangeAt(from);
    if (known != null) {
      return known;
    }
    var search = emptyRanges.begin(from.clone(), to.clone());
    byte[] next = from;
    byte[] value = null;
    try (var end = new Slice(to);
        var reading = new ReadOptions().setIterateUpperBound(end);
        var entries = db.newIterator(reading)) {
      entries.seek(from);
      entries.status();
      value = entries.isValid() ? entries.value() : null;
      next = value == null ? to : entries.key();
    } finally {
      emptyRanges.end(search, next.clone());
    }
    return value != null && visitor.visit(next, value) ? EmptyRanges.after(next) : to;
  }

  private void scan(Snapshot snapshot, byte[] from, byte[] to, Store.Visitor visitor) {
    call(
        () -> {
          try (var end = new Slice(to);
              var reading = readingAt(snapshot).setIterateUpperBound(end);
              var entries = db.newIterator(reading.setFillCache(false))) {
            entries.seek(from);
            while (entries.isValid() && visitor.visit(entries.key(), entries.value())) {
              entries.next();
            }
            entries.status();
            return true;
          }
        });
  }

  private ReadOptions readingAt(Snapshot snapshot) {
    if (!snapshots.contains(snapshot)) {
      throw new Disk.UnreadableException("a snapshot of " + folder + " has been released");
    }
    return new ReadOptions().setSnapshot(snapshot);
  }

  Disk.View freeze() {
    Snapshot snapshot =
        call(
            () -> {
              Snapshot taken = db.getSnapshot();
              snapshots.add(taken);
              return taken;
            });
    return new Disk.View() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return call(() -> {
              try (var reading = readingAt(snapshot)) {
                return Optional.ofNullable(db.get(reading, key));
              }
            })
            .orElse(null);
      }

      @Override
      public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
        Database.this.scan(snapshot, from, to, visitor);
      }

      @Override
      public void close() {
        use.readLock().lock();
        try {
          if (snapshots.remove(snapshot)) {
            db.releaseSnapshot(snapshot);
          }
        } finally {
          use.readLock().unlock();
        }
      }
    };
  }

  /**
   * Returns whether the changes were made. Writes fail once a compaction has found damage. None
   * follows one that was lost, so what can still be read is the state as of some earlier write.
   */
  boolean write(List<Change> changes) {
    Disk.Damage known = damage.get();
    if (known != null && known.writesLost()) {
      return false;
    }
    return change(
        () -> {
          try (var batch = new WriteBatch(BatchBuilder.sizeOf(changes))) {
            var builder = BUILDERS.get();
            for (Change change : changes) {
              builder.add(change, batch);
            }
            db.write(writing, batch);
            emptyRanges.onWritten(changes);
            return true;
          }
        });
  }

  void flush() {
    change(
        () -> {
          try (var flushing = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            db.flush(flushing);
            manifestLength.note(db);
            adjustCompactions();
            return true;
          }
        });
  }

  /** A full compaction has settings of its own, and restores the usual ones at its end. */
  private void adjustCompactions() {
    if (damage.get() == null && compacting.tryLock()) {
      try {
        settings.afterFlush(db);
      } catch (RocksDBException _) {
        // It could not save its options. Its next write or flush meets that fault too.
      } finally {
        compacting.unlock();
      }
    }
  }

  /**
   * Rewrites all files, which frees the room of all that was deleted. Reads and writes go on
   * meanwhile. Returns whether it got to the end. A failure does not end the process: if RocksDB
   * takes no more writes after it, the next write finds that out.
   */
  boolean compact() {
    if (!beginsToCompact()) {
      return false;
    }
    try {
      try {
        settings.forAFullCompaction(db);
        db.compactRange(null, null, null, compaction);
        return true;
      } finally {
        settings.forUsualCompactions(db);
      }
    } catch (RocksDBException e) {
      if (DatabaseRecovery.isDamage(e)) {
        onDamage(String.valueOf(e.getMessage()));
      } else {
        LOG.info("The compaction of {} has ended early: {}", folder, e.getMessage());
        deleteUnusedFiles();
      }
      return false;
    } finally {
      compacting.unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // The caller unlocks.
  private boolean beginsToCompact() {
    use.readLock().lock();
    try {
      if (closed || damage.get() != null) {
        return false;
      }
      compaction.setCanceled(false);
      compacting.lock();
      return true;
    } finally {
      use.readLock().unlock();
    }
  }

  /** RocksDB keeps a canceled compaction's output for hours, unless it is made to look for it. */
  private void deleteUnusedFiles() {
    try {
      db.disableFileDeletions();
      db.enableFileDeletions();
    } catch (RocksDBException e) {
      LOG.warn("Cannot delete the unused files of {}: {}", folder, e.getMessage());
    }
  }

  /** Ends a {@link #compact} that is under way, without waiting for it. */
  void cancelCompaction() {
    use.readLock().lock();
    try {
      if (!closed) {
        compaction.setCanceled(true);
      }
    } finally {
      use.readLock().unlock();
    }
  }

  /** Whether any compaction of it is running; false once it is closed. */
  boolean isCompacting() {
    return property("num-running-compactions") > 0;
  }

  boolean hasSnapshots() {
    return !snapshots.isEmpty();
  }

  /** A compaction that meets the damage would make all later writes fail. */
  void stopCompactingIfDamaged() {
    use.readLock().lock();
    try {
      if (!closed && damage.get() != null && !stoppedCompacting.getAndSet(true)) {
        db.setOptions(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      }
    } catch (RocksDBException _) {
      // It could not save its options. Its next write or flush meets that fault too.
    } finally {
      use.readLock().unlock();
    }
  }

  /**
   * See {@link Disk#restoreWrites}. RocksDB forgets a failed compaction only when it is closed. If
   * it then does not open, its files stay as they are, and every call fails.
   */
  void reopenWithoutCompactions() {
    use.writeLock().lock();
    try {
      Disk.Damage known = damage.get();
      if (closed || withoutCompactions != null || known == null || !known.writesLost()) {
        return;
      }
      withoutCompactions =
          new Options(options).setDisableAutoCompactions(true).setCreateIfMissing(false);
      if (DatabaseRecovery.mayBeReopened(folder)) {
        closeDb();
        db = RocksDB.open(withoutCompactions, folder.toString());
        emptyRanges.forget();
        closed = false;
        damage.set(new Disk.Damage(known.description(), false));
        LOG.info("Reopened {} without compactions, so that it takes writes again", folder);
      }
    } catch (RocksDBException e) {
      LOG.warn("Cannot reopen {}: {}", folder, e.getMessage());
    } finally {
      use.writeLock().unlock();
    }
  }

  /** Lists the database's current files, except for its write-ahead log and its options. */
  List<LiveFile> liveFiles() {
    return call(() -> LiveFile.of(db, folder));
  }

  /** Its size on disk; 0 once it is closed. */
  long bytes() {
    return property("live-sst-files-size") + property("live-blob-file-size");
  }

  /** A number that rises with each write. */
  long lastWrite() {
    return call(db::getLatestSequenceNumber);
  }

  Garbage.Rows rows() {
    var tables = call(() -> db.getPropertiesOfAllTables().values());
    return new Garbage.Rows(
        property("live-sst-files-size"),
        tables.stream().mapToLong(TableProperties::getNumEntries).sum(),
        tables.stream().mapToLong(TableProperties::getNumDeletions).sum());
  }

  /** The values in blob files that earlier compactions have found to be dead. */
  long knownDeadBlobBytes() {
    return property("live-blob-file-garbage-size");
  }

  /** The size of its memtables, which a flush will put on disk; 0 once it is closed. */
  long unflushedBytes() {
    return property("cur-size-all-mem-tables");
  }

  /** The files that are each a sorted run, and so are all searched by a lookup. */
  long newestFiles() {
    return property("num-files-at-level0");
  }

  private long property(String name) {
    try {
      return Long.parseLong(call(() -> db.getProperty("rocksdb." + name)));
    } catch (Disk.UnreadableException _) {
      return 0;
    }
  }

  Disk.@Nullable Damage damage() {
    return damage.get();
  }

  /** Records and reports damage, unless some was found earlier. */
  void onDamage(String description) {
    if (damage.compareAndSet(null, new Disk.Damage(description, false))) {
      damageReports.report(folder, description);
    }
  }

  private boolean change(Call<Boolean> call) {
    try {
      return call(call);
    } catch (Disk.UnreadableException _) {
      damage.updateAndGet(it -> it == null ? null : new Disk.Damage(it.description(), true));
      return false;
    }
  }

  private <T> T call(Call<T> call) {
    use.readLock().lock();
    try {
      if (closed) {
        throw new Disk.UnreadableException(folder + " has been closed");
      }
      return call.run();
    } catch (RocksDBException e) {
      if (DatabaseRecovery.isDamage(e)) {
        String description = String.valueOf(e.getMessage());
        onDamage(description);
        throw new Disk.UnreadableException(description);
      }
      throw DiskFailure.halt(folder, e);
    } finally {
      use.readLock().unlock();
    }
  }

  @Override
  public void close() {
    use.writeLock().lock();
    try {
      if (!closed) {
        closeDb();
      }
      writing.close();
      compaction.close();
      if (withoutCompactions != null) {
        withoutCompactions.close();
      }
    } finally {
      use.writeLock().unlock();
    }
  }

  private void closeDb() {
    closed = true;
    if (compacting.isLocked()) {
      compaction.setCanceled(true);
      db.cancelAllBackgroundWork(false); // It may be waiting for one of RocksDB's own compactions.
    }
    compacting.lock();
    try {
      snapshots.forEach(db::releaseSnapshot);
      snapshots.clear();
      db.close();
    } finally {
      compacting.unlock();
    }
  }
}
