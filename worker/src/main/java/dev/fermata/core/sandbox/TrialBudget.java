package dev.fermata.core.sandbox;

/**
 * Limits the share of a lane's time that goes to trying the first steps of starts. A trial runs
 * before its start is admitted, so no queue bounds that work, and a flood of costly first steps
 * would otherwise keep the lane from its heartbeats.
 */
final class TrialBudget {
  /** Trials get a quarter of the lane's time at most. */
  private static final int LANE_TIME_PER_TRIAL_TIME = 4;

  /** Trials may take this long in a row, which is far from the silence that deposes a leader. */
  private static final long BURST_MICROS = 50_000;

  /** When the trials so far will have been paid for. */
  private long paidAtMicros = Long.MIN_VALUE;

  boolean allowsTrial(long nowMicros) {
    return paidAtMicros < nowMicros + BURST_MICROS * (LANE_TIME_PER_TRIAL_TIME - 1);
  }

  void charge(long beganAtMicros, long endedAtMicros) {
    long cost = (endedAtMicros - beganAtMicros) * LANE_TIME_PER_TRIAL_TIME;
    paidAtMicros = Math.max(paidAtMicros, beganAtMicros) + cost;
  }
}
