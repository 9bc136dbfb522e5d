package dev.fermata.core.admission;

import dev.fermata.core.port.timing.AdmissionTimings;

/**
 * An adaptive limit on a lane's work in progress. At each step it shrinks by a tenth if the event
 * loop's lag is over its target. It grows by a tenth if it has delayed work while the lag was under
 * half the target.
 *
 * <p>A limit on the rate of starts oscillates, since half of a purchase's cost comes a second after
 * its start. A limit on work in progress does not: when the commits come, they use the capacity and
 * so delay new starts.
 */
final class ConcurrencyLimit {

  private static final double CHANGE = 1.1;

  /** The fraction of the distance to the resting limit that one idle step covers. */
  private static final double RELAXATION = 0.02;

  private final Budgets budgets;
  private final AdmissionTimings timings;
  private double limit;
  private long steppedAt;
  private boolean heldWorkBack;

  ConcurrencyLimit(Budgets budgets, AdmissionTimings timings, long now) {
    this.timings = timings;
    this.budgets = budgets;
    this.limit = budgets.idleLimit();
    this.steppedAt = now;
  }

  double value() {
    return limit;
  }

  void heldWorkBack() {
    heldWorkBack = true;
  }

  /** Adjusts the limit if a step is due, and returns whether one was. */
  boolean step(long now, long lagMillis) {
    long steps = (now - steppedAt) / timings.limitStepMillis;
    if (steps == 0) {
      return false;
    }
    if (lagMillis > timings.targetLagMillis) {
      limit = Math.max(limit / CHANGE, budgets.minLimit());
    } else if (heldWorkBack) {
      limit =
          lagMillis < timings.targetLagMillis / 2
              ? Math.min(limit * CHANGE, budgets.maxLimit())
              : limit;
    } else {
      double kept = StrictMath.pow(1 - RELAXATION, (double) steps);
      limit = budgets.idleLimit() + (limit - budgets.idleLimit()) * kept;
    }
    steppedAt = now;
    heldWorkBack = false;
    return true;
  }
}
