package dev.fermata.core.admission;

/**
 * An adaptive limit on a lane's work in progress. At each step it shrinks by a tenth if the event
 * loop's queue delay is over its target. It grows by a tenth if it has held work back while that
 * delay was under half the target.
 *
 * <p>A limit on rate swings, since half of a purchase's cost comes a second after its start. A
 * limit on work in progress needs no foresight: when the commits come, they take the starts'
 * places.
 */
final class ConcurrencyLimit {
  static final long STEP_MILLIS = 25;

  /** A commit waits for some twenty turns of the event loop, so each must be short. */
  private static final long TARGET_LAG_MILLIS = 8;

  private static final double CHANGE = 1.1;

  /** The share of the way back to the resting limit that a quiet step goes. */
  private static final double RELAXATION = 0.02;

  private final Budgets budgets;
  private double limit;
  private long steppedAt;
  private boolean heldWorkBack;

  ConcurrencyLimit(Budgets budgets, long now) {
    this.budgets = budgets;
    this.limit = budgets.restingLimit();
    this.steppedAt = now;
  }

  double value() {
    return limit;
  }

  void heldWorkBack() {
    heldWorkBack = true;
  }

  /** Takes a step if one is due, and says whether it did. */
  boolean step(long now, long lagMillis) {
    long steps = (now - steppedAt) / STEP_MILLIS;
    if (steps == 0) {
      return false;
    }
    if (lagMillis > TARGET_LAG_MILLIS) {
      limit = Math.max(limit / CHANGE, budgets.minLimit());
    } else if (heldWorkBack) {
      limit =
          lagMillis < TARGET_LAG_MILLIS / 2 ? Math.min(limit * CHANGE, budgets.maxLimit()) : limit;
    } else {
      double kept = StrictMath.pow(1 - RELAXATION, (double) steps);
      limit = budgets.restingLimit() + (limit - budgets.restingLimit()) * kept;
    }
    steppedAt = now;
    heldWorkBack = false;
    return true;
  }
}
