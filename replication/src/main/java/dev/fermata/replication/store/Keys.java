package dev.fermata.replication.store;

import dev.fermata.replication.disk.Change;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of a group's keys. In both maps a key starts with the group and a number, and number 0
 * is the head. In the log the other numbers are indexes. In the state they are generations, and the
 * state machine's own key follows.
 */
public final class Keys {
  private static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;

  private Keys() {}

  public static byte[] head(int group) {
    return of(group, 0);
  }

  public static byte[] of(int group, long number) {
    return ByteBuffer.allocate(PREFIX_BYTES).putInt(group).putLong(number).array();
  }

  public static byte[] of(int group, long generation, byte[] key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length)
        .putInt(group)
        .putLong(generation)
        .put(key)
        .array();
  }

  public static boolean isHead(byte[] key) {
    return key.length == head(0).length && number(key) == 0;
  }

  public static int group(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  public static long number(byte[] key) {
    return ByteBuffer.wrap(key).getLong(Integer.BYTES);
  }

  static byte[] withoutPrefix(byte[] key) {
    return Arrays.copyOfRange(key, PREFIX_BYTES, key.length);
  }

  /** Deletes the numbers from {@code from} up to but without {@code to}. */
  static Change.DeleteRange delete(int group, long from, long to) {
    return new Change.DeleteRange(of(group, from), of(group, to));
  }

  public static Change deleteGroup(int group) {
    return new Change.DeleteRange(head(group), head(group + 1));
  }
}
