package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Identifies a tuple in keys and cursors: the tuple itself if it is short, or else its SHA-256.
 * Unlike its age, a tuple's name stays the same when it is taken and put again, so paging in the
 * order of names neither skips nor repeats a tuple.
 */
public record TupleName(ByteString bytes) implements Comparable<TupleName> {
  public static final int BYTES = 32;
  public static final TupleName FIRST = of(new byte[BYTES]);

  public static TupleName ofTuple(ByteString tuple) {
    if (tuple.size() <= BYTES) {
      return of(Arrays.copyOf(tuple.toByteArray(), BYTES));
    }
    return new TupleName(Digests.sha256(tuple));
  }

  public static TupleName of(byte[] bytes) {
    return new TupleName(ByteString.copyFrom(bytes));
  }

  @Override
  public int compareTo(TupleName other) {
    return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
  }
}
