package dev.fermata.verification.simulation.world;

import dev.fermata.core.port.Timings;
import java.util.SplittableRandom;

/**
 * Draws a run's protocol timings. Half of the seeds keep the defaults. In the others each timing
 * lies between a quarter of its default and twice that default, within the relations that {@link
 * Timings} demands.
 */
public final class RandomTimings {
  private static final double MIN_FACTOR = 0.25;
  private static final double MAX_FACTOR = 2;

  private final SplittableRandom random;

  private RandomTimings(SplittableRandom random) {
    this.random = random;
  }

  /** It has a generator of its own, so that a new timing changes no other choice of a seed. */
  public static Timings draw(long seed) {
    var random = new SplittableRandom(seed).split();
    return random.nextBoolean()
        ? Timings.DEFAULT
        : new RandomTimings(random).around(Timings.DEFAULT);
  }

  private Timings around(Timings usual) {
    long leaderTimeout = Timings.HEARTBEAT_MILLIS * random.nextInt(4, 13);
    long suspect = vary(usual.suspectMillis());
    long confirmedGone = Math.max(suspect + 1, vary(usual.confirmedGoneMillis()));
    long parkAfter = vary(usual.parkAfterMillis());
    return new Timings(
        leaderTimeout,
        vary(usual.raftResendMillis()),
        vary(usual.headStartMillis()),
        vary(usual.handOverMillis()),
        vary(usual.diskStallMillis()),
        vary(usual.dropVoterMillis()),
        vary(usual.pipelineGapMillis()),
        suspect,
        Math.max(confirmedGone, vary(usual.goneMillis())),
        confirmedGone,
        vary(usual.requestResendMillis()),
        vary(usual.positionResendMillis()),
        Math.max(leaderTimeout + 1, vary(usual.prepareTimeoutMillis())),
        vary(usual.inDoubtSweepMillis()),
        vary(usual.forgetGapMillis()),
        vary(usual.conflictTurnMillis()),
        parkAfter,
        Math.max(parkAfter + 1, vary(usual.remindAfterMillis())),
        vary(usual.evictAfterMillis()),
        vary(usual.callResendMillis()));
  }

  /** Log-uniform, so that halving is as likely as doubling. */
  private long vary(long millis) {
    double factor = MIN_FACTOR * StrictMath.pow(MAX_FACTOR / MIN_FACTOR, random.nextDouble());
    return Math.round(millis * factor);
  }
}
