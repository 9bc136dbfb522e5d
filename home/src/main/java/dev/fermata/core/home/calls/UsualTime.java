package dev.fermata.core.home.calls;

import dev.fermata.core.home.state.AwaitedCall;

/** For how long a successful request to one service has lately kept its place. */
final class UsualTime {
  /** It rises slowly, since a stall of the cluster makes all the requests in flight look slow. */
  private static final int SAMPLES_TO_RISE = 16;

  private static final int SAMPLES_TO_FALL = 4;

  private final long since;
  private double millis;
  private int samples;

  UsualTime(long now) {
    this.since = now;
  }

  /** A request from before this leader does not count, since its time includes the failover. */
  void add(long now, long tookMillis) {
    if (tookMillis <= now - since) {
      samples = Math.min(samples + 1, SAMPLES_TO_RISE);
      int weight = tookMillis < millis ? Math.min(samples, SAMPLES_TO_FALL) : samples;
      millis += ((double) tookMillis - millis) / weight;
    }
  }

  double millis() {
    return millis;
  }

  /**
   * Whether a call has waited for most of its timeout, and would hardly be answered in the rest. If
   * it were sent, it would time out and give up its place while its service still works on it. The
   * calls behind it would follow, far above the limit, and none of them would be answered in time.
   */
  boolean isTooLateFor(AwaitedCall call, long shardTime) {
    long left = call.madeAt() + call.timeoutMillis() - shardTime;
    return !call.isPatient() && left < Math.min(2 * millis, call.timeoutMillis() / 2.0);
  }
}
