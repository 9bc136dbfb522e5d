package dev.fermata.core.home.state;

import java.util.OptionalInt;

/**
 * A direct-mapped cache of the flows of waiting workflows whose records have left memory. With it a
 * burst of answers is queued without a read of the store for each. A wrong entry only puts an
 * answer in another flow, so entries are never removed and ids are compared by their hashes.
 */
final class FlowCache {
  private static final int SLOTS = 1 << 14;

  /** Each has the hash of an id in its upper half, and the flow in its lower. 0 is empty. */
  private long[] slots = {};

  void put(String id, int flow) {
    if (slots.length == 0) {
      slots = new long[SLOTS];
    }
    slots[slotOf(id)] = ((long) id.hashCode() << Integer.SIZE) | Integer.toUnsignedLong(flow);
  }

  OptionalInt get(String id) {
    long entry = slots.length == 0 ? 0 : slots[slotOf(id)];
    boolean hit = entry != 0 && (int) (entry >> Integer.SIZE) == id.hashCode();
    return hit ? OptionalInt.of((int) entry) : OptionalInt.empty();
  }

  /** Fibonacci hashing, since ids that count up have hashes that cluster. */
  private static int slotOf(String id) {
    return (id.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(SLOTS - 1);
  }
}
