package dev.fermata.node.storage;

import dev.fermata.node.storage.LogSegment.Location;
import dev.fermata.replication.disk.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the value of each key of the log is, and how much of each segment is live. It is only in
 * memory, at about 200 bytes for each entry of a log. Any thread may use it.
 */
final class LogIndex {
  private static final int MAX_PENDING_BYTES = 64 << 10;

  private record Frame(LogSegment segment, long at, List<Change> changes) {}

  private final List<Frame> pending = new ArrayList<>();
  private long pendingBytes;
  private final NavigableMap<byte[], Location> current = new TreeMap<>(Arrays::compareUnsigned);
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
        case Change.Put put -> {
          var location = new Location(segment, frameAt, i, put.key(), LogFrame.bytesOf(put));
          segment.locations.add(location);
          segment.liveBytes += location.bytes;
          release(current.put(put.key(), location));
        }
        case Change.Delete(var key) -> release(current.remove(key));
        case Change.DeleteRange(var from, var to) -> {
          if (Arrays.compareUnsigned(from, to) < 0) {
            var range = current.subMap(from, to);
            range.values().forEach(LogIndex::release);
            range.clear();
          }
        }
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
    var entry = current.ceilingEntry(key);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the segment's nth location, which may be dead, or null past the last. */
  synchronized @Nullable Location locationIn(LogSegment segment, int number) {
    enterPending();
    return number < segment.locations.size() ? segment.locations.get(number) : null;
  }

  synchronized boolean isLive(Location location) {
    enterPending();
    return location.live;
  }

  synchronized long liveBytes(LogSegment segment) {
    enterPending();
    return segment.liveBytes;
  }

  /**
   * Forgets the values of a frame that cannot be read, and returns the keys that are now missing.
   */
  synchronized List<byte[]> lose(LogSegment segment, long frameAt) {
    enterPending();
    var lost = segment.locations.stream().filter(it -> it.frameAt == frameAt && it.live).toList();
    lost.forEach(location -> release(current.remove(location.key)));
    return lost.stream().map(location -> location.key).toList();
  }

  private static void release(@Nullable Location location) {
    if (location != null) {
      location.live = false;
      location.segment.liveBytes -= location.bytes;
    }
  }
}
