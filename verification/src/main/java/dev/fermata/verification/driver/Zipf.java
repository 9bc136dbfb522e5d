package dev.fermata.verification.driver;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Ranks from 0, of which rank r comes in proportion to (r + 1) to the power of minus the skew. */
public final class Zipf {
  private final double[] cumulative;

  public Zipf(int ranks, double skew) {
    cumulative = new double[ranks];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -skew));
    Arrays.parallelPrefix(cumulative, Double::sum);
  }

  public int draw(RandomGenerator random) {
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return found >= 0 ? found : -found - 1;
  }
}
