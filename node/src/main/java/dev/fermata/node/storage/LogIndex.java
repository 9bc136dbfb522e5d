package dev.fermata.node.storage;

import dev.fermata.node.storage.LogSegment.Location;
import dev.fermata.replication.disk.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the value of each key of the log is, and how much of each segment is live. It is only in
 * memory, at about 60 bytes for each entry of a log. Any thread may use it.
 */
final class LogIndex {
  private static final int MAX_PENDING_BYTES = 64 << 10;

  private record Frame(LogSegment segment, long at, List<Change> changes) {}

  private final List<Frame> pending = new ArrayList<>();
  private long pendingBytes;
  private final LiveRecords current = new LiveRecords();
  private final Deque<LogSegment> segments = new ArrayDeque<>();

  synchronized void add(LogSegment segment) {
    segments.add(segment);
  }

  synchronized void remove(LogSegment segment) {
    enterPending();
    segments.remove(segment);
    segment.dropped = true;
  }

  /** Oldest first. */
  synchronized List<LogSegment> segments() {
    return List.copyOf(segments);
  }

  /**
   * Adds a frame to the index. Frames are inserted in batches, and always before a lookup, because
   * single insertions missed the processor's cache and delayed each sync.
   */
  synchronized void apply(LogSegment segment, long frameAt, List<Change> changes) {
    pending.add(new Frame(segment, frameAt, List.copyOf(changes)));
    for (var change : changes) {
      pendingBytes += LogFrame.bytesOf(change);
    }
    if (pendingBytes >= MAX_PENDING_BYTES) {
      enterPending();
    }
  }

  private void enterPending() {
    pending.forEach(frame -> enter(frame.segment, frame.at, frame.changes));
    pending.clear();
    pendingBytes = 0;
  }

  private void enter(LogSegment segment, long frameAt, List<Change> changes) {
    for (int i = 0; i < changes.size(); i++) {
      switch (changes.get(i)) {
        case Change.Put put ->
            current.put(
                put.key(),
                segment,
                segment.records.add(put.key(), frameAt, i, LogFrame.bytesOf(put)));
        case Change.Delete(var key) -> current.remove(key);
        case Change.DeleteRange(var from, var to) -> current.removeRange(from, to);
      }
    }
  }

  synchronized @Nullable Location get(byte[] key) {
    enterPending();
    return current.get(key);
  }

  /** Returns the location of the first key at or after this one, or null. */
  synchronized @Nullable Location ceiling(byte[] key) {
    enterPending();
    return current.ceiling(key);
  }

  /** Returns the segment's nth location, which may be dead, or null past the last. */
  synchronized @Nullable Location locationIn(LogSegment segment, int number) {
    enterPending();
    return number < segment.records.count() ? segment.location(number) : null;
  }

  synchronized boolean isLive(Location location) {
    enterPending();
    return location.segment.records.isLive(location.record);
  }

  synchronized long liveBytes(LogSegment segment) {
    enterPending();
    return segment.records.liveBytes();
  }

  /** Over all segments. */
  synchronized long liveBytes() {
    enterPending();
    return segments.stream().mapToLong(segment -> segment.records.liveBytes()).sum();
  }

  /**
   * Forgets the values of a frame that cannot be read, and returns the keys that are now missing.
   */
  synchronized List<byte[]> lose(LogSegment segment, long frameAt) {
    enterPending();
    var records = segment.records;
    var lost =
        IntStream.range(0, records.count())
            .filter(it -> records.frameAt(it) == frameAt && records.isLive(it))
            .mapToObj(records::key)
            .toList();
    lost.forEach(current::remove);
    return lost;
  }
}
