package dev.fermata.core.port.timing;

/**
 * The timings of one area, as final fields. A field that calls {@link #vary} is a setting of its
 * own, and any other field is derived. The constructor checks the relations within the area.
 */
public abstract class TimingGroup {
  private final Variation variation;

  TimingGroup(Variation variation) {
    this.variation = variation;
  }

  final long vary(long production) {
    return variation.of(production);
  }

  final long threshold(long production) {
    return variation.ofThreshold(production);
  }

  /** Throws an {@link IllegalArgumentException} unless a relation between timings holds. */
  public static void require(boolean holds, String relation) {
    if (!holds) {
      throw new IllegalArgumentException("the timings break the rule that " + relation);
    }
  }
}
