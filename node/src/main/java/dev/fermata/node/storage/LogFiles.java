package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fermata.core.port.Store;
import dev.fermata.node.storage.LogSegment.Location;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.store.Keys;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of all of a node's replicas, in one series of append-only files, so that they share each
 * sync and each entry is written once. The design is that of Bitcask and of TiKV's Raft Engine: an
 * index in memory says where each key's value is, and old segments are dropped whole.
 *
 * <p>A value that is damaged reads as missing, and its replica is told. Any other failure of the
 * disk ends the process.
 */
final class LogFiles implements Disk.Reader, AutoCloseable {
  static final int SEGMENT_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  /** Under small batches, a new segment's file grows to its size in this many steps. */
  private static final int GROWTH_STEPS = 128;

  /** How much the cleaner moves in one batch. The replicas' next sync waits for that batch. */
  private static final int MOVE_BYTES = 128 << 10;

  /** See {@link Disk#logHasGap}. */
  final boolean hasGap;

  /** See {@link Disk#headPrecedesGap}. */
  final Set<Integer> groupsBeforeAGap;

  private final Path folder;
  private final DamageReports damageReports;
  private final int segmentBytes;
  private final DirectIo io;
  private final LogIndex index = new LogIndex();
  private final SegmentWriter writer;
  private final LogCleaner cleaner;
  private final Set<Integer> groupsWithLosses = ConcurrentHashMap.newKeySet();
  private final LongAdder syncs = new LongAdder();
  private final LongAdder syncNanos = new LongAdder();
  private final LongAdder writtenBytes = new LongAdder();
  private volatile @Nullable LogSegment next;
  private volatile boolean nextIsWanted;
  private volatile boolean closed;

  LogFiles(Path folder, int segmentBytes, DamageReports damageReports) throws IOException {
    this(folder, segmentBytes, damageReports, folder.toFile()::getUsableSpace);
  }

  LogFiles(Path folder, int segmentBytes, DamageReports damageReports, LongSupplier usableBytes)
      throws IOException {
    this.folder = Files.createDirectories(folder);
    var reserve = new LogReserve(folder, segmentBytes, usableBytes.getAsLong());
    this.damageReports = damageReports;
    this.segmentBytes = segmentBytes;
    io = DirectIo.in(folder);

    var files = new SegmentFiles(folder);
    var replay = new LogReplay(io, index, damageReports);
    for (var segment : files.list()) {
      replay.read(segment);
    }
    replay.rewriteLastBatch();
    hasGap = replay.foundGap();
    groupsBeforeAGap = Set.copyOf(replay.groupsBeforeAGap());
    writer =
        new SegmentWriter(
            io, index, files.create(), replay.lastBatch(), segmentBytes / GROWTH_STEPS);
    cleaner = new LogCleaner(folder, this, index, files, reserve, usableBytes, segmentBytes);
    cleaner.start();
  }

  /** Applies the changes atomically, and returns once they are durable. */
  synchronized void write(List<Change> changes) {
    if (changes.isEmpty()) {
      return;
    }
    try {
      if (writer.segment().damaged.get()) {
        moveOn();
      }
      long began = System.nanoTime();
      writtenBytes.add(writer.append(changes));
      syncNanos.add(System.nanoTime() - began);
      syncs.increment();
      long length = writer.segment().length;
      // Until the next segment is ready, this one grows. No sync waits for a file to be made.
      if (length >= segmentBytes && next != null) {
        moveOn();
      } else if (length >= segmentBytes / 2 && !nextIsWanted) {
        nextIsWanted = true;
        cleaner.wake();
      }
    } catch (IOException e) {
      throw DiskFailure.halt(folder, e);
    }
  }

  /** Goes on in the next segment, if that is ready. One whose file has vanished is made again. */
  private void moveOn() throws IOException {
    var ready = next;
    if (ready != null) {
      try {
        writer.moveTo(ready);
        nextIsWanted = false;
      } catch (NoSuchFileException _) {
        damageReports.report(ready.path, "it is missing");
      }
      next = null;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try (var reader = new Reader(_ -> {})) {
      for (var location = index.get(key); location != null; location = index.get(key)) {
        var value = reader.valueAt(location);
        if (value != null) {
          return value;
        }
      }
      return null;
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    try (var reader = new Reader(_ -> {})) {
      var location = index.ceiling(from);
      while (location != null && Arrays.compareUnsigned(location.key, to) < 0) {
        var key = location.key;
        var value = reader.valueAt(location);
        if (value != null && !visitor.visit(key, value)) {
          return;
        }
        // A value that could not be read has moved, or is no longer in the index.
        location = index.ceiling(value == null ? key : Arrays.copyOf(key, key.length + 1));
      }
    }
  }

  /**
   * Verifies every frame that holds a value by reading it from disk, until {@code stop} is true.
   */
  void scrub(IntConsumer afterRead, BooleanSupplier stop) {
    try (var reader = new Reader(afterRead)) {
      for (var segment : index.segments()) {
        long end = segment.length;
        long verifiedAt = -1;
        Location location;
        for (int i = 0; (location = index.locationIn(segment, i)) != null; i++) {
          if (location.frameAt >= end || segment.dropped || stop.getAsBoolean()) {
            break;
          }
          if (location.frameAt != verifiedAt) {
            verifiedAt = location.frameAt;
            reader.verify(location);
          }
        }
      }
    }
  }

  /** Writes a group's entries to a file of their own, each after its key, as delimited messages. */
  void setAside(int group) {
    byte[] from = Keys.of(group, 1);
    byte[] to = Keys.head(group + 1);
    var first = index.ceiling(from);
    if (first == null || Arrays.compareUnsigned(first.key, to) >= 0) {
      return;
    }
    Path aside = SetAside.freeName(folder, group + ".entries");
    try {
      Files.createDirectories(folder);
      try (var out = new BufferedOutputStream(Files.newOutputStream(aside))) {
        scan(from, to, (key, value) -> writeRecord(out, key, value));
      }
      RecordFiles.sync(aside, WRITE);
      RecordFiles.sync(folder, READ);
    } catch (IOException | UncheckedIOException e) {
      throw DiskFailure.halt(aside, e);
    }
    LOG.warn("The log of group {} may be the only copy, so it was saved as {}", group, aside);
  }

  private static boolean writeRecord(OutputStream out, byte[] key, byte[] value) {
    try {
      BytesValue.of(ByteString.copyFrom(key)).writeDelimitedTo(out);
      BytesValue.of(ByteString.copyFrom(value)).writeDelimitedTo(out);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns whether a record of this group was found damaged, and clears that flag. The replica
   * then writes its records again, so it is told only once those will go to a sound file.
   */
  boolean takeLoss(int group) {
    return !groupsWithLosses.isEmpty() && !needsNextSegment() && groupsWithLosses.remove(group);
  }

  boolean isEmpty() {
    return index.ceiling(new byte[0]) == null;
  }

  /** The size of the records that have not been deleted or replaced. */
  long liveBytes() {
    return index.liveBytes();
  }

  long syncs() {
    return syncs.sum();
  }

  long syncNanos() {
    return syncNanos.sum();
  }

  long writtenBytes() {
    return writtenBytes.sum();
  }

  /**
   * Whether old segments must stay as they are. Only they show that a head came before a gap, and a
   * process may end before its replicas have seen that. One that has filled a segment runs them
   * all.
   */
  boolean keepsEvidenceOfAGap() {
    return !groupsBeforeAGap.isEmpty() && writtenBytes() < segmentBytes;
  }

  boolean needsNextSegment() {
    return next == null && (nextIsWanted || writer.segment().damaged.get());
  }

  void setNextSegment(LogSegment segment) {
    next = segment;
  }

  /** Copies an old segment's live records to the end of the log, so that it can be dropped. */
  void appendAgain(LogSegment segment, BooleanSupplier stop) {
    var values = new LinkedHashMap<Location, byte[]>();
    long bytes = 0;
    try (var reader = new Reader(_ -> {})) {
      Location location;
      for (int i = 0; (location = index.locationIn(segment, i)) != null; i++) {
        var value = index.isLive(location) ? reader.valueAt(location) : null;
        if (value != null) {
          values.put(location, value);
          bytes += location.bytes;
        }
        if (bytes >= MOVE_BYTES) {
          appendIfStillLive(values);
          bytes = 0;
        }
        if (stop.getAsBoolean()) {
          return;
        }
      }
    }
    appendIfStillLive(values);
  }

  private synchronized void appendIfStillLive(Map<Location, byte[]> values) {
    var changes = new ArrayList<Change>();
    values.forEach(
        (location, value) -> {
          if (index.isLive(location)) {
            changes.add(new Change.Put(location.key, value));
          }
        });
    write(changes);
    values.clear();
  }

  /** Whether the error means damage. A permission error or a lack of descriptors does not. */
  static boolean isDamage(IOException e) {
    String message = String.valueOf(e.getMessage());
    return e instanceof NoSuchFileException || isBadSector(message) || isOfTheWrongKind(message);
  }

  /** Whether a message says that a folder stands in the place of a file. */
  static boolean isOfTheWrongKind(String message) {
    return message.contains("Is a directory");
  }

  /**
   * Whether a message has the words for EIO, or for the errors by which a file system reports its
   * own damage. A node keeps those words from being translated.
   */
  static boolean isBadSector(String message) {
    return Stream.of("Input/output error", "I/O error", "Bad message", "Structure needs cleaning")
        .anyMatch(message::contains);
  }

  private void onUnreadable(LogSegment segment, long frameAt) {
    if (!segment.dropped && !segment.damaged.getAndSet(true)) {
      damageReports.report(segment.path, "the records at byte " + frameAt + " cannot be read");
    }
    for (var key : index.lose(segment, frameAt)) {
      groupsWithLosses.add(ByteBuffer.wrap(Arrays.copyOf(key, Integer.BYTES)).getInt());
    }
  }

  @Override
  public void close() {
    cleaner.close();
    synchronized (this) {
      closed = true;
      try {
        writer.close();
      } catch (IOException e) {
        throw DiskFailure.halt(folder, e);
      }
    }
  }

  private interface FrameRead<T> {
    @Nullable T at(SegmentReader reader, long position) throws IOException;
  }

  /** Reads values for one thread, and caches the last segment and frame. */
  private final class Reader implements AutoCloseable {
    private final IntConsumer afterRead;
    private @Nullable SegmentReader open;

    Reader(IntConsumer afterRead) {
      if (closed) {
        throw new IllegalStateException(folder + " has been closed");
      }
      this.afterRead = afterRead;
    }

    /** Returns the value, or null if it is unreadable. The location then leaves the index. */
    byte @Nullable [] valueAt(Location location) {
      var frame = read(location, SegmentReader::frameAt);
      if (frame == null) {
        onUnreadable(location.segment, location.frameAt);
        return null;
      }
      return ((Change.Put) frame.changes().get(location.change)).value().toArray();
    }

    /** Takes the location's frame out of the index if it is unreadable. */
    void verify(Location location) {
      if (!Boolean.TRUE.equals(read(location, SegmentReader::hasIntactFrameAt))) {
        onUnreadable(location.segment, location.frameAt);
      }
    }

    /** Null if the file is damaged. */
    private <T> @Nullable T read(Location location, FrameRead<T> read) {
      try {
        if (open == null || open.segment != location.segment || open.length <= location.frameAt) {
          close();
          open = new SegmentReader(io, location.segment, afterRead);
        }
        return read.at(open, location.frameAt);
      } catch (ClosedByInterruptException e) {
        throw new IllegalStateException("The node is stopping", e);
      } catch (IOException e) {
        if (isDamage(e)) {
          return null;
        }
        throw DiskFailure.halt(folder, e);
      }
    }

    @Override
    public void close() {
      try (var _ = open) {
        open = null;
      } catch (IOException e) {
        throw DiskFailure.halt(folder, e);
      }
    }
  }
}
