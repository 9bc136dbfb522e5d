package dev.fermata.node.storage;

import dev.fermata.node.storage.LogSegment.Location;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The keys and places of one segment's values, numbered in the order of the file. They are columns
 * of primitives, since the collector would mark and copy an object for each of them several times.
 */
final class SegmentRecords {
  private static final int FIRST_CAPACITY = 64;

  private final BitSet live = new BitSet();
  private byte[] keys = new byte[0];

  /** Each key ends where the next begins, so this has one element more than there are records. */
  private int[] keyStarts = new int[FIRST_CAPACITY + 1];

  private long[] frames = new long[FIRST_CAPACITY];
  private int[] changes = new int[FIRST_CAPACITY];
  private int[] sizes = new int[FIRST_CAPACITY];
  private int count;
  private long liveBytes;

  /** Adds a live record, and returns its number. */
  int add(byte[] key, long frameAt, int change, int bytes) {
    if (count == frames.length) {
      keyStarts = Arrays.copyOf(keyStarts, 2 * count + 1);
      frames = Arrays.copyOf(frames, 2 * count);
      changes = Arrays.copyOf(changes, 2 * count);
      sizes = Arrays.copyOf(sizes, 2 * count);
    }
    int keyEnd = Math.addExact(keyStarts[count], key.length);
    if (keyEnd > keys.length) {
      keys = Arrays.copyOf(keys, Math.max(keyEnd, 2 * keys.length));
    }
    System.arraycopy(key, 0, keys, keyStarts[count], key.length);
    keyStarts[count + 1] = keyEnd;
    frames[count] = frameAt;
    changes[count] = change;
    sizes[count] = bytes;
    live.set(count);
    liveBytes += bytes;
    return count++;
  }

  int count() {
    return count;
  }

  /** Whether it is its key's current value. */
  boolean isLive(int record) {
    return live.get(record);
  }

  void release(int record) {
    live.clear(record);
    liveBytes -= sizes[record];
  }

  /** The size of the live records, before compression. */
  long liveBytes() {
    return liveBytes;
  }

  long frameAt(int record) {
    return frames[record];
  }

  byte[] key(int record) {
    return Arrays.copyOfRange(keys, keyStarts[record], keyStarts[record + 1]);
  }

  int compareKey(int record, byte[] other) {
    return Arrays.compareUnsigned(
        keys, keyStarts[record], keyStarts[record + 1], other, 0, other.length);
  }

  Location location(LogSegment segment, int record) {
    return new Location(
        segment, record, frames[record], changes[record], key(record), sizes[record]);
  }
}
