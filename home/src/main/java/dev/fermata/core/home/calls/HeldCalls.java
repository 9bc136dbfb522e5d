package dev.fermata.core.home.calls;

import java.util.function.LongSupplier;

/**
 * The calls that wait at one home for their turn at a service, and how long each has lately taken
 * to leave. Only the time in which some were waiting counts, so that is the service's capacity, and
 * not the rate at which calls happened to come.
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

  public long count() {
    return count.getAsLong();
  }

  public boolean isEmpty() {
    return count() == 0;
  }

  public double waitMillis() {
    return isEmpty() ? 0 : (count() + 1) * millisPerCall();
  }

  /** Counts as if one more were about to leave, so it grows while none does. */
  public double millisPerCall() {
    return busyMillis / (sent + 1);
  }

  void sent(int calls) {
    sent += calls;
  }

  void tick(long now) {
    busyMillis += count() == 0 ? 0 : (double) (now - tickedAt);
    tickedAt = now;
    if (sent >= CALLS_REMEMBERED && busyMillis >= MILLIS_REMEMBERED) {
      sent /= 2;
      busyMillis /= 2;
    }
  }
}
