package dev.fermata.verification.simulation.world;

import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.AdmissionTimings;
import dev.fermata.core.port.timing.CommitTimings;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.port.timing.DetectorTimings;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.port.timing.Variation;
import dev.fermata.core.port.timing.WorkflowTimings;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Draws a run's timings. Half of the seeds keep the production values. In the others each timing
 * lies between a quarter of its production value and twice that value. A draw that breaks a
 * relation of {@link Timings} is repeated, so the relations are stated only there.
 */
public final class RandomTimings implements Variation {
  private static final double MIN_FACTOR = 0.25;
  private static final double MAX_FACTOR = 2;

  /** About the commits a second of a simulated burst. */
  private static final long MAX_THRESHOLD = 30;

  private static final int MAX_DRAWS = 10_000;

  private final SplittableRandom random;

  private RandomTimings(SplittableRandom random) {
    this.random = random;
  }

  /** It has a generator of its own, so that a new timing changes no other choice of a seed. */
  public static Timings draw(long seed) {
    var random = new SplittableRandom(seed).split();
    return random.nextBoolean() ? Timings.DEFAULT : new RandomTimings(random).all();
  }

  /** Log-uniform, so that halving is as likely as doubling. */
  @Override
  public long of(long production) {
    double factor = MIN_FACTOR * StrictMath.pow(MAX_FACTOR / MIN_FACTOR, random.nextDouble());
    return Math.max(1, Math.round(production * factor));
  }

  @Override
  public long ofThreshold(long production) {
    return random.nextBoolean() ? 0 : random.nextLong(MAX_THRESHOLD);
  }

  private Timings all() {
    return valid(
        _ ->
            new Timings(
                valid(RaftTimings::new),
                valid(DetectorTimings::new),
                valid(RpcTimings::new),
                valid(ControlTimings::new),
                valid(AdmissionTimings::new),
                valid(CommitTimings::new),
                valid(ShardTimings::new),
                valid(WorkflowTimings::new),
                valid(RequestTimings::new)));
  }

  private <T> T valid(Function<Variation, T> constructor) {
    for (int draws = 1; ; draws++) {
      try {
        return constructor.apply(this);
      } catch (IllegalArgumentException brokenRelation) {
        if (draws == MAX_DRAWS) {
          throw new IllegalStateException("no draw keeps the relations", brokenRelation);
        }
      }
    }
  }
}
