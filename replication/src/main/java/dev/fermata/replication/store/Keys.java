package dev.fermata.replication.store;

import dev.fermata.replication.disk.Change;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of a group's keys. In both maps a key starts with the group and a number, and number 0
 * is the head. In the log the other numbers are indexes. In the state they are generations, and the
 * state machine's own key follows.
 */
public final class Keys {
  private static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Keys() {}

  public static byte[] head(int group) {
    return of(group, 0);
  }

  public static byte[] of(int group, long number) {
    return withRoom(group, number, 0);
  }

  public static byte[] of(int group, long generation, byte[] key) {
    byte[] whole = withRoom(group, generation, key.length);
    System.arraycopy(key, 0, whole, PREFIX_BYTES, key.length);
    return whole;
  }

  private static byte[] withRoom(int group, long number, int bytes) {
    byte[] key = new byte[PREFIX_BYTES + bytes];
    INT.set(key, 0, group);
    LONG.set(key, Integer.BYTES, number);
    return key;
  }

  public static boolean isHead(byte[] key) {
    return key.length == head(0).length && number(key) == 0;
  }

  public static int group(byte[] key) {
    return (int) INT.get(key, 0);
  }

  public static long number(byte[] key) {
    return (long) LONG.get(key, Integer.BYTES);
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
