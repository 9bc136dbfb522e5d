package dev.fermata.core.home.calls;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * The calls that wait at one home for their turn at a service, and how long each has lately taken
 * to leave. Only the time in which some were waiting counts, so that is the service's capacity, and
 * not the rate at which calls happened to come.
 */
public final class HeldCalls {
  /** Once it has seen this many calls and this much time, it halves the weight of both. */
  private static final int CALLS_REMEMBERED = 8;

  private static final long MILLIS_REMEMBERED = 2_000;

  private final LongSupplier count;
  private final DoubleSupplier leastMillisPerCall;
  private double busyMillis;
  private double left;
  private double cancelled;
  private long passedOver;
  private long tickedAt;
  long sentAt = Long.MIN_VALUE;

  HeldCalls(LongSupplier count, DoubleSupplier leastMillisPerCall, long now) {
    this.leastMillisPerCall = leastMillisPerCall;
    this.count = count;
    this.tickedAt = now;
  }

  private long count() {
    return count.getAsLong();
  }

  public boolean isEmpty() {
    return count() == 0;
  }

  public double waitMillis() {
    return isEmpty() ? 0 : (count() + 1) * Math.max(millisPerCall(), leastMillisPerCall());
  }

  /** Counts as if one more were about to leave, so it grows while none does. */
  public double millisPerCall() {
    return busyMillis / (left + 1);
  }

  /**
   * The quickest pace that the service's rate or limit allows, or 0. It needs no queue. It does not
   * hold for calls that their workflows often do without.
   */
  public double leastMillisPerCall() {
    return 4 * cancelled > left ? 0 : leastMillisPerCall.getAsDouble();
  }

  void sent(int calls) {
    left += calls;
    sentAt = calls > 0 ? tickedAt : sentAt;
  }

  void cancelled() {
    left++;
    cancelled++;
  }

  void passedOver() {
    passedOver++;
  }

  /** How many have waited until it was too late to send them. */
  public long passedOverCount() {
    return passedOver;
  }

  void tick(long now) {
    busyMillis += count() == 0 ? 0 : (double) (now - tickedAt);
    tickedAt = now;
    if (left >= CALLS_REMEMBERED && busyMillis >= MILLIS_REMEMBERED) {
      left /= 2;
      cancelled /= 2;
      busyMillis /= 2;
    }
  }
}
