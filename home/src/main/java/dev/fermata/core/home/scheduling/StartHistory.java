package dev.fermata.core.home.scheduling;

/** How many starts had been admitted by each moment of the last few seconds. */
final class StartHistory {
  private static final int SLOTS = 512;
  private static final long SLOT_MILLIS = 20;

  /** How far back {@link #countAt} can tell. */
  static final long MILLIS = (SLOTS - 1) * SLOT_MILLIS;

  /** The count at the beginning of each slot. */
  private final long[] counts = new long[SLOTS];

  private long slot;
  private long count;

  StartHistory(long now) {
    slot = Math.floorDiv(now, SLOT_MILLIS);
  }

  void add(long now) {
    long current = Math.floorDiv(now, SLOT_MILLIS);
    for (long next = Math.max(slot, current - SLOTS) + 1; next <= current; next++) {
      counts[Math.floorMod(next, SLOTS)] = count;
    }
    slot = current;
    count++;
  }

  double countAt(long millis) {
    long wanted = Math.floorDiv(millis, SLOT_MILLIS);
    long before = countBefore(wanted);
    double part = (double) Math.floorMod(millis, SLOT_MILLIS) / SLOT_MILLIS;
    return before + part * (countBefore(wanted + 1) - before);
  }

  private long countBefore(long wanted) {
    return wanted > slot ? count : counts[Math.floorMod(wanted, SLOTS)];
  }
}
