package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import java.util.Comparator;

/**
 * A row's sort key in a read: its value in the read's {@link Ordering}, its key's code points, and
 * then its tuple's name. No commit changes that order, so a cursor stays valid while the channels
 * change, on another replica, and on another shard.
 *
 * @param value empty in a read without an order
 * @param key in UTF-8
 */
public record RowId(ByteString value, ByteString key, TupleName name) implements Comparable<RowId> {
  private static final Comparator<ByteString> BYTES =
      ByteString.unsignedLexicographicalComparator();

  /** Stands before the value in a cursor. No UTF-8 has this byte. */
  private static final byte SEPARATOR = (byte) 0xff;

  public RowId(ByteString key, TupleName name) {
    this(ByteString.EMPTY, key, name);
  }

  public static RowId firstOf(String key) {
    return new RowId(ByteString.copyFromUtf8(key), TupleName.FIRST);
  }

  /** An empty cursor stands before all rows. */
  public static RowId ofCursor(ByteString cursor) {
    if (cursor.size() < TupleName.BYTES) {
      return firstOf("");
    }
    int end = TupleName.BYTES;
    while (end < cursor.size() && cursor.byteAt(end) != SEPARATOR) {
      end++;
    }
    return new RowId(
        cursor.substring(Math.min(end + 1, cursor.size())),
        cursor.substring(TupleName.BYTES, end),
        new TupleName(cursor.substring(0, TupleName.BYTES)));
  }

  public ByteString cursor() {
    var plain = name.bytes().concat(key);
    return value.isEmpty()
        ? plain
        : plain.concat(ByteString.copyFrom(new byte[] {SEPARATOR})).concat(value);
  }

  public boolean isBefore(RowId other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(RowId other) {
    int order = BYTES.compare(value, other.value);
    order = order != 0 ? order : BYTES.compare(key, other.key);
    return order != 0 ? order : name.compareTo(other.name);
  }
}
