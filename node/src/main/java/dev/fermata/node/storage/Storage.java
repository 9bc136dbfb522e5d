package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.BytesValue;
import dev.fermata.core.port.NodeRecords;
import dev.fermata.node.loop.SchedulerHint;
import dev.fermata.node.security.PrivateFolders;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.disk.LogBudget;
import dev.fermata.replication.disk.RoomForCopies;
import dev.fermata.replication.schema.Mark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's data folder. All lanes share its log, with one fsync for all waiting writes, and its
 * state, which has no write-ahead log of its own. A failed write ends the process. Damage does not:
 * it is reported, and the affected replicas are repaired.
 */
public final class Storage implements NodeRecords, AutoCloseable {
  /** A snapshot is sent uncompressed, and may be this many times as large as the state on disk. */
  private static final int STATE_COMPRESSION = 4;

  private final Path folder;
  private final FileChannel lock;
  private final Tuning tuning;
  private final Marks marks;
  private final RecordFiles records;
  private final DamageReports damageReports = new DamageReports();
  private final DiskSpace space;
  private final RoomForCopies roomForCopies;
  private final BackgroundDeleter deleter;
  private final LogFiles log;
  private final StateDatabases state;
  private final boolean foundReplicas;
  private final Scrubber scrubber;
  private final Compactor compactor;
  private final DiskThread<Change> logSyncs;
  private final DiskThread<Change> stateWrites;
  private final DiskThread<Integer> stateFlushes;

  private Storage(Path folder, FileChannel lock, LongConsumer afterSync) throws IOException {
    this.folder = folder;
    this.lock = lock;
    FolderConverter.convert(folder.resolve("log"), folder.resolve("state"));
    NativeLibrary.load();
    tuning = new Tuning();
    marks = Marks.open(folder);
    // The log comes first, since it makes room on a full disk.
    log = new LogFiles(folder.resolve("log"), LogFiles.SEGMENT_BYTES, damageReports);
    records = new RecordFiles(folder.resolve("node"), damageReports);
    deleter = new BackgroundDeleter(folder.resolve("trash"));
    state = new StateDatabases(folder.resolve("state"), tuning.state, damageReports, deleter);
    foundReplicas = !log.isEmpty() || !state.all().isEmpty();
    scrubber = new Scrubber(log, state, records);
    space = new DiskSpace(folder.toFile(), log, state);
    roomForCopies = new RoomForCopies(space::spareBytes);
    compactor = new Compactor(state, roomForCopies, space::spareBytes);
    // The folders may be new, so their directory entries must be made durable.
    RecordFiles.sync(folder, READ);
    RecordFiles.sync(folder.resolve(".."), READ);
    logSyncs =
        new DiskThread<>(
            "log-sync", folder, SchedulerHint::raiseForThisThread, log::write, afterSync);
    var pace = new BackgroundPace(state::all, tuning, folder.toFile()::getUsableSpace);
    stateWrites = new DiskThread<>("state-write", folder, state::write, _ -> pace.adjust());
    stateFlushes = new DiskThread<>("state-flush", folder, this::flush, _ -> {});
  }

  /** How much memory outside the heap the replicas' states get, all together. */
  public static long memoryBytes(long heapBytes) {
    return Math.clamp(heapBytes / 3, 128L << 20, 4L << 30);
  }

  private void flush(List<Integer> groups) {
    groups.stream().distinct().forEach(state::flush);
  }

  /**
   * Opens a folder, which may be missing, old or damaged.
   *
   * @throws IllegalStateException if it is in use or cannot be written
   */
  public static Storage open(Path dataFolder) {
    return open(dataFolder, _ -> {});
  }

  /**
   * Opens a folder whose syncs may be spaced out, so that each carries more.
   *
   * @param afterSync called after each sync with the time at which the sync began; it may block
   */
  public static Storage open(Path dataFolder, LongConsumer afterSync) {
    try {
      Path folder = PrivateFolders.createOrRestrict(dataFolder).toRealPath();
      FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
      try {
        if (lock.tryLock() == null) {
          throw new OverlappingFileLockException();
        }
        return new Storage(folder, lock, afterSync);
      } catch (IOException | RuntimeException e) {
        lock.close();
        throw e;
      }
    } catch (OverlappingFileLockException e) {
      throw new IllegalStateException(
          "The data folder %s is in use by another node. Stop that one, or give this one a folder of its own."
              .formatted(dataFolder),
          e);
    } catch (IOException e) {
      throw new IllegalStateException(
          "Cannot use the data folder %s: %s. Check that it can be written and that its disk has room."
              .formatted(dataFolder, e),
          e);
    }
  }

  /**
   * Reads one record of a folder that is not open, and changes nothing. Null if it is unreadable.
   */
  public static byte @Nullable [] peek(Path dataFolder, String name) {
    try {
      var record =
          Checksummed.open(
              Files.readAllBytes(dataFolder.resolve("node").resolve(name)), BytesValue.parser());
      return record == null ? null : record.getValue().toByteArray();
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * Records which node owns this folder. Call it before any replica is opened. Any other folder
   * that the same node has used on this machine then no longer counts as current.
   *
   * @param identity names the cluster and the node, on one line
   */
  public void claim(String identity) {
    try {
      marks.claim(identity);
    } catch (IOException e) {
      throw DiskFailure.halt(folder, e);
    }
  }

  public long logSyncs() {
    return log.syncs();
  }

  /** The time that those syncs have taken in all, with their writes. */
  public double logSyncSeconds() {
    return log.syncNanos() / 1e9;
  }

  public long logBytes() {
    return log.writtenBytes();
  }

  /** Begins to verify every file in the background, again and again. */
  public void scrub(long bytesPerSecond, Duration betweenPasses) {
    scrubber.start(bytesPerSecond, betweenPasses);
  }

  /** Tells from a group's state when much of it has been deleted. */
  public interface Sweeps {
    /**
     * A number that names the last sweep. It is 0 if there has been none, or one is under way.
     *
     * @param state looks up a key of the state machine
     */
    int last(int group, Function<byte[], byte @Nullable []> state);
  }

  /** Begins to give back, in the background, the room of what has been deleted. */
  public void compactAfter(Sweeps sweeps) {
    compactor.start(sweeps);
  }

  /**
   * What scrubs and reads have found.
   *
   * @param damageFound how many damaged databases and records, since the process started
   * @param damagedReplicas how many replicas' states wait for their repair
   */
  public record Health(
      long damageFound, long damagedReplicas, long bytesScrubbed, Duration sinceLastScrub) {}

  /** The size on disk of all replicas' states. */
  public long stateBytes() {
    return space.stateBytes();
  }

  public Health health() {
    long damaged = state.all().stream().filter(database -> database.damage() != null).count();
    return new Health(
        damageReports.count(), damaged, scrubber.bytesRead(), scrubber.sinceLastPass());
  }

  /** Returns the disk for one lane. Callbacks go through {@code loop}, from other threads. */
  public Disk diskFor(Executor loop) {
    return new LoopDisk(loop);
  }

  /** A damaged record counts as missing. */
  @Override
  public byte @Nullable [] read(String name) {
    try {
      return records.read(name);
    } catch (IOException e) {
      throw DiskFailure.halt(folder, e);
    }
  }

  @Override
  public void write(String name, byte[] value) {
    try {
      records.write(name, value);
    } catch (IOException e) {
      throw DiskFailure.halt(folder, e);
    }
  }

  @Override
  public boolean foundReplicas() {
    return foundReplicas;
  }

  /** Stop the loops first: a read after this throws. */
  @Override
  public void close() {
    scrubber.close();
    List.of(logSyncs, stateWrites, stateFlushes).forEach(DiskThread::close);
    deleter.close();
    log.close();
    state.close();
    compactor.close();
    tuning.close();
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class LoopDisk implements Disk {
    private final Executor loop;

    LoopDisk(Executor loop) {
      this.loop = loop;
    }

    @Override
    public Reader log() {
      return log;
    }

    @Override
    public boolean logHasGap() {
      return log.hasGap;
    }

    @Override
    public void syncLog(List<Change> changes, Runnable durable) {
      logSyncs.submit(changes, loop, durable);
    }

    @Override
    public Reader state() {
      return state;
    }

    @Override
    public View freezeState(int group) {
      return state.freeze(group);
    }

    @Override
    public void writeState(List<Change> changes, Runnable readable) {
      stateWrites.submit(changes, loop, readable);
    }

    @Override
    public void keepStates(int group, long except) {
      state.keep(group, except);
    }

    @Override
    public void stopCompacting(int group) {
      state.stopCompacting(group);
    }

    @Override
    public void restoreWrites(int group, long generation) {
      state.restoreWrites(group, generation);
    }

    @Override
    public boolean headPrecedesGap(int group) {
      return log.groupsBeforeAGap.contains(group);
    }

    @Override
    public void keepLog(int group) {
      log.setAside(group);
    }

    @Override
    public void flushState(int group, Runnable durable) {
      stateFlushes.submit(List.of(group), loop, durable);
    }

    @Override
    public @Nullable Damage stateDamage(int group, long generation) {
      return state.damage(group, generation);
    }

    /**
     * Limits a log to a snapshot's size and to the free space, so it takes at most half of that.
     */
    @Override
    public long roomForLog(int group) {
      return Math.min(
          STATE_COMPRESSION * state.bytes(group), folder.resolve("log").toFile().getUsableSpace());
    }

    @Override
    public long stateBytes(int group) {
      return state.bytes(group);
    }

    @Override
    public long spareBytes() {
      return space.spareBytes();
    }

    @Override
    public LogBudget logBudget() {
      return space.logBudget();
    }

    /** What is being deleted is no reason to give up a state, so such a copy waits. */
    @Override
    public RoomForCopies.@Nullable Reservation reserveRoomForCopy(int group, boolean alone) {
      boolean deleting = deleter.isBusy();
      var reservation = roomForCopies.reserve(state.bytes(group), alone);
      if (reservation != null && !reservation.fits && deleting) {
        reservation.release();
        return null;
      }
      return reservation;
    }

    @Override
    public void release(RoomForCopies.Reservation reservation) {
      stateWrites.submit(List.of(), Runnable::run, reservation::release);
    }

    @Override
    public boolean takeLogLoss(int group) {
      return log.takeLoss(group);
    }

    @Override
    public @Nullable Mark mark(int group) {
      return marks.get(group);
    }

    @Override
    public void mark(int group, Mark mark) {
      marks.set(group, mark);
    }
  }
}
