package dev.fermata.node.storage;

import dev.fermata.node.storage.LogSegment.Location;
import dev.fermata.replication.disk.Change;
import java.util.ArrayDeque;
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
  private final NavigableMap<byte[], Location> current = new TreeMap<>(Arrays::compareUnsigned);
  private final Deque<LogSegment> segments = new ArrayDeque<>();

  synchronized void add(LogSegment segment) {
    segments.add(segment);
  }

  synchronized void remove(LogSegment segment) {
    segments.remove(segment);
    segment.dropped = true;
  }

  /** Oldest first. */
  synchronized List<LogSegment> segments() {
    return List.copyOf(segments);
  }

  synchronized void apply(LogSegment segment, long frameAt, List<Change> changes) {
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
    return current.get(key);
  }

  /** That of the first key which is not before this one. */
  synchronized @Nullable Location ceiling(byte[] key) {
    var entry = current.ceilingEntry(key);
    return entry == null ? null : entry.getValue();
  }

  /** Null past the last. It may be dead. */
  synchronized @Nullable Location locationIn(LogSegment segment, int number) {
    return number < segment.locations.size() ? segment.locations.get(number) : null;
  }

  synchronized boolean isLive(Location location) {
    return location.live;
  }

  synchronized long liveBytes(LogSegment segment) {
    return segment.liveBytes;
  }

  /**
   * Forgets the values of a frame that cannot be read, and returns the keys that are now missing.
   */
  synchronized List<byte[]> lose(LogSegment segment, long frameAt) {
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
