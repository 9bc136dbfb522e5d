package dev.fermata.benchmarks.peers;

/**
 * Searches for the highest sustained rate: it steps up or down until one rate has passed and one
 * has failed, and then bisects. No rate is tried twice, so a failure stands.
 */
final class Search {
  private static final double FIRST_STRIDE = 1.25;
  private static final double STRIDE = 1.6;
  private static final double PRECISION = 1.07;

  private double passed;
  private double failed = Double.POSITIVE_INFINITY;
  private double stride = FIRST_STRIDE;
  private double next;

  Search(double firstRate) {
    this.next = firstRate;
  }

  boolean isDone() {
    return failed <= passed * PRECISION;
  }

  double next() {
    return next;
  }

  /** Takes the result of a trial at the {@link #next} rate. */
  void learn(boolean sustained) {
    if (sustained) {
      passed = next;
    } else {
      failed = next;
    }
    if (Double.isInfinite(failed)) {
      next = passed * stride;
    } else {
      next = passed == 0 ? failed / stride : Math.sqrt(passed * failed);
    }
    stride = STRIDE;
  }
}
