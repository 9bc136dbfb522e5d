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

  /** A shared lane gives up large batches of writes for short turns, so its floor is lower. */
  private static final int SHARED_FLOORS_IN_A_FLOOR = 8;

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

  /** What the flows' shares are parts of. A hot channel needs its batches on a shared lane too. */
  double forFlows() {
    return Math.max(limit, budgets.minLimit());
  }

  void heldWorkBack() {
    heldWorkBack = true;
  }

  /**
   * Adjusts the limit if a step is due, and returns whether one was.
   *
   * @param shared whether several namespaces use the lane
   */
  boolean step(long now, long lagMillis, boolean shared) {
    long steps = (now - steppedAt) / timings.limitStepMillis;
    if (steps == 0) {
      return false;
    }
    long target = shared ? Math.ceilDiv(timings.sharedLagMicros, 1_000) : timings.targetLagMillis;
    int floor = Math.ceilDiv(budgets.minLimit(), shared ? SHARED_FLOORS_IN_A_FLOOR : 1);
    if (lagMillis > target) {
      limit /= CHANGE;
    } else if (heldWorkBack) {
      limit = lagMillis < Math.max(1, target / 2) ? limit * CHANGE : limit;
    } else {
      double kept = StrictMath.pow(1 - RELAXATION, (double) steps);
      limit = budgets.idleLimit() + (limit - budgets.idleLimit()) * kept;
    }
    limit = Math.clamp(limit, floor, budgets.maxLimit());
    steppedAt = now;
    heldWorkBack = false;
    return true;
  }
}
