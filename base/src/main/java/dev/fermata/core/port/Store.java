package dev.fermata.core.port;

import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state: an ordered map of bytes, which may outgrow memory. Keys compare as unsigned
 * bytes. A write is visible at once, and becomes durable later, in one atomic batch with all that
 * was written up to the end of some {@link StateMachine#save}. Arrays are never changed once handed
 * over. A read may throw {@link DamagedStoreException}.
 */
public interface Store {
  /** Visits one entry of a scan, and returns whether to go on. It must not write to the store. */
  interface Visitor {
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Visits the entries from {@code from} up to but without {@code to}, in order. */
  void scan(byte[] from, byte[] to, Visitor visitor);

  /** Runs a check that only a simulation makes, and whose reads are no part of the node's work. */
  default void audit(Runnable check) {
    check.run();
  }

  /** A store as it was at one moment. Any one thread at a time may scan it. */
  interface Frozen {
    void scan(byte[] from, byte[] to, Visitor visitor);

    /** Releases the snapshot's disk space. */
    default void close() {}
  }

  /** Takes a snapshot. This default copies every entry, and so suits only in-memory stores. */
  default Frozen freeze() {
    var copy = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    scan(new byte[0], new byte[] {-1, -1}, (key, value) -> copy.put(key, value) == null);
    return (from, to, visitor) -> {
      for (var entry : copy.subMap(from, to).entrySet()) {
        if (!visitor.visit(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    };
  }
}
