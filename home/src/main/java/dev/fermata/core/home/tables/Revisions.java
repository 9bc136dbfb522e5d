package dev.fermata.core.home.tables;

/**
 * Numbers the states of a workflow, for the compare-and-set of its appends.
 *
 * <p>Invariant: a workflow that reuses an id starts above the revisions of the one before.
 */
public final class Revisions {
  private static final int REVISION_COUNT_BITS = 16;

  private Revisions() {}

  /**
   * The revision of a workflow that starts at this shard time. A late append for a purged workflow
   * with the same id matches none from then on.
   */
  public static long first(long time) {
    return (time << REVISION_COUNT_BITS) + 1;
  }

  /** The shard time at which the workflow started. It is 1 ms late for each 65,536 revisions. */
  public static long startedAt(long revision) {
    return revision >> REVISION_COUNT_BITS;
  }

  /** How many revisions a workflow has had up to this one. The count wraps at 65,536. */
  public static long count(long revision) {
    return revision & ((1 << REVISION_COUNT_BITS) - 1);
  }
}
