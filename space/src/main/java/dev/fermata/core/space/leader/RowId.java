package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.space.channel.TupleName;

/**
 * A row's sort key in a read: its key's code points, and then its tuple's name. No commit changes
 * that order, so a cursor stays valid while the channels change, and on another replica.
 *
 * @param key in UTF-8
 */
record RowId(ByteString key, TupleName name) implements Comparable<RowId> {
  static RowId firstOf(String key) {
    return new RowId(ByteString.copyFromUtf8(key), TupleName.FIRST);
  }

  /** An empty cursor stands before all rows. */
  static RowId ofCursor(ByteString cursor) {
    return cursor.size() < TupleName.BYTES
        ? firstOf("")
        : new RowId(
            cursor.substring(TupleName.BYTES), new TupleName(cursor.substring(0, TupleName.BYTES)));
  }

  ByteString cursor() {
    return name.bytes().concat(key);
  }

  @Override
  public int compareTo(RowId other) {
    int byKey = ByteString.unsignedLexicographicalComparator().compare(key, other.key);
    return byKey != 0 ? byKey : name.compareTo(other.name);
  }
}
