package dev.fermata.core.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Who holds how much of one use of memory, so that those who have spent it cannot shut the others
 * out. Thread-safe.
 */
public final class Holdings<K> {
  private final Map<K, Long> held = new HashMap<>();
  private long total;

  /** Counts more bytes, or with a negative number fewer. */
  public synchronized void add(K holder, long bytes) {
    if (bytes != 0) {
      total += bytes;
      held.merge(holder, bytes, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  /** Whether this holder may take more though the share is spent. */
  public boolean isBelowItsPart(K holder, MemoryBudget.Account memory) {
    return isBelowItsPartWithout(0, holder, memory);
  }

  /**
   * Each is assured of half an equal part. With a whole one, two large holders would raise each
   * other's without end. At the ceiling each is assured of one item.
   */
  public synchronized boolean isBelowItsPartWithout(
      long bytes, K holder, MemoryBudget.Account memory) {
    int holders = held.size() + (held.containsKey(holder) ? 0 : 1);
    long part = (total - bytes) / holders / 2;
    return held.getOrDefault(holder, 0L) - bytes
        < (memory.isExhausted() ? Math.min(part, 1) : part);
  }
}
