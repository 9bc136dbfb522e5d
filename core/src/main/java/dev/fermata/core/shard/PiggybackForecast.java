package dev.fermata.core.shard;

import dev.fermata.core.port.timing.ShardTimings;

/**
 * Predicts whether a shard will soon write an urgent entry, on which work that is not urgent can
 * piggyback. That saves the three syncs and four packets of an entry of its own.
 *
 * <p>Urgent entries must have been frequent lately. But they may all come from the very clients
 * whose work would wait, so waits must also keep ending in such an entry. When too many have timed
 * out, nothing waits for a while.
 */
final class PiggybackForecast {
  /** A silence of this many mean gaps shows that the rate has fallen. */
  private static final int GAPS_IN_A_SILENCE = 3;

  /** The weight of the latest gap in the moving average. */
  private static final double WEIGHT = 1 / 16.0;

  /** A wait that times out costs as much credit as this many successful ones earn. */
  private static final int COST_OF_A_TIMEOUT = 8;

  private static final int MAX_CREDIT = 4 * COST_OF_A_TIMEOUT;

  private final ShardTimings timings;
  private long urgentAtMillis;
  private double meanGapMillis;
  private int credit;
  private long pausedUntilMillis;

  PiggybackForecast(ShardTimings timings, long nowMillis) {
    this.timings = timings;
    this.urgentAtMillis = nowMillis;
    this.meanGapMillis = (double) timings.piggybackMillis;
    this.pausedUntilMillis = nowMillis;
  }

  boolean isWorthWaiting(long nowMillis) {
    double silenceMillis = (double) (nowMillis - urgentAtMillis);
    double gapMillis = Math.max(meanGapMillis, silenceMillis / GAPS_IN_A_SILENCE);
    return nowMillis >= pausedUntilMillis && gapMillis * timings.piggybackPerSecond <= 1_000;
  }

  /** The commands of one millisecond probably share an entry, and so count once. */
  void onUrgentCommand(long nowMillis) {
    long gapMillis =
        Math.min(nowMillis - urgentAtMillis, GAPS_IN_A_SILENCE * timings.piggybackMillis);
    if (gapMillis > 0) {
      meanGapMillis += WEIGHT * (gapMillis - meanGapMillis);
      urgentAtMillis = nowMillis;
    }
  }

  void onPiggybacked() {
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  void onTimeout(long nowMillis) {
    credit -= COST_OF_A_TIMEOUT;
    if (credit < 0) {
      credit = 0;
      pausedUntilMillis = nowMillis + timings.piggybackPauseMillis;
    }
  }
}
