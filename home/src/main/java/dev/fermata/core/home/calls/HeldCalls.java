package dev.fermata.core.home.calls;

import java.util.function.LongSupplier;

/**
 * Foresees how long a new call would wait for its service's rate or limit, by Little's law: the
 * calls that wait, times how long each has lately taken to leave.
 */
public final class HeldCalls {
  /** Once it has seen this many calls and this much time, it halves the weight of both. */
  private static final int CALLS_REMEMBERED = 32;

  private static final long MILLIS_REMEMBERED = 1_000;

  private final LongSupplier count;
  private double busyMillis;
  private double sent;
  private long tickedAt;

  HeldCalls(LongSupplier count, long now) {
    this.count = count;
    this.tickedAt = now;
  }

  public boolean isEmpty() {
    return count.getAsLong() == 0;
  }

  /** Counts as if one more were about to leave, so it grows while none does. */
  public double millisPerCall() {
    return busyMillis / (sent + 1);
  }

  public double waitMillis() {
    return isEmpty() ? 0 : (count.getAsLong() + 1) * millisPerCall();
  }

  void sent(int calls) {
    sent += calls;
  }

  void tick(long now) {
    busyMillis += isEmpty() ? 0 : (double) (now - tickedAt);
    tickedAt = now;
    if (sent >= CALLS_REMEMBERED && busyMillis >= MILLIS_REMEMBERED) {
      sent /= 2;
      busyMillis /= 2;
    }
  }
}
