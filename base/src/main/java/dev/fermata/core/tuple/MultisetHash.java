package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Row;
import java.math.BigInteger;

/**
 * The number and the hash of some copies of tuples. The hash is the sum of each copy's, modulo a
 * prime, so a change can be added or undone in any order (Clarke and others, "Incremental Multiset
 * Hash Functions", 2003).
 */
public final class MultisetHash {
  private static final long PRIME = (1L << 61) - 1;

  private long copies;
  private long hash;

  public MultisetHash() {}

  public MultisetHash(long copies, long hash) {
    this.copies = copies;
    this.hash = hash;
  }

  public static MultisetHash of(Iterable<Row> rows) {
    var all = new MultisetHash();
    rows.forEach(row -> all.add(row.getTuple(), row.getCount()));
    return all;
  }

  public long copies() {
    return copies;
  }

  public long hash() {
    return hash;
  }

  /** Adds copies, or removes them if the change is negative. */
  public void add(ByteString tuple, long change) {
    long each = Math.floorMod(Digests.sha256(tuple).asReadOnlyByteBuffer().getLong(), PRIME);
    copies += change;
    hash = Math.floorMod(hash + times(each, change), PRIME);
  }

  public MultisetHash minus(MultisetHash other) {
    return new MultisetHash(copies - other.copies, Math.floorMod(hash - other.hash, PRIME));
  }

  /** The count of a pattern that matches just these copies. */
  public long countFor(Pattern pattern) {
    if (pattern.hasUnlessHash()) {
      return hash == pattern.getUnlessHash() ? 0 : 1;
    }
    return copies;
  }

  private static long times(long each, long change) {
    return Math.abs(change) == 1
        ? each * change
        : BigInteger.valueOf(each)
            .multiply(BigInteger.valueOf(change))
            .mod(BigInteger.valueOf(PRIME))
            .longValue();
  }
}
