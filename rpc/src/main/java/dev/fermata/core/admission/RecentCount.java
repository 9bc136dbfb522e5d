package dev.fermata.core.admission;

/** How many events there had been by each moment of the last 40 s. */
public final class RecentCount {
  private static final int SLOTS = 2_048;
  private static final long SLOT_MILLIS = 20;

  /** How far back {@link #countAt} can tell. */
  public static final long MILLIS = (SLOTS - 1) * SLOT_MILLIS;

  /** The count at the beginning of each slot. */
  private final long[] counts = new long[SLOTS];

  private long slot;
  private long count;

  public RecentCount(long now) {
    slot = Math.floorDiv(now, SLOT_MILLIS);
  }

  /** Begins with the events of another. */
  public RecentCount(RecentCount other) {
    System.arraycopy(other.counts, 0, counts, 0, SLOTS);
    slot = other.slot;
    count = other.count;
  }

  public void add(long now) {
    long current = Math.floorDiv(now, SLOT_MILLIS);
    for (long next = Math.max(slot, current - SLOTS) + 1; next <= current; next++) {
      counts[Math.floorMod(next, SLOTS)] = count;
    }
    slot = current;
    count++;
  }

  public long count() {
    return count;
  }

  public double countAt(long millis) {
    long wanted = Math.floorDiv(millis, SLOT_MILLIS);
    long before = countBefore(wanted);
    double part = (double) Math.floorMod(millis, SLOT_MILLIS) / SLOT_MILLIS;
    return before + part * (countBefore(wanted + 1) - before);
  }

  /** In events a millisecond. */
  public double rateSince(long millis, long now) {
    return (count - countAt(millis)) / (now - millis);
  }

  private long countBefore(long wanted) {
    return wanted > slot ? count : counts[Math.floorMod(wanted, SLOTS)];
  }
}
