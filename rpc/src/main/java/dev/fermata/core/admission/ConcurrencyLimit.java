package dev.fermata.core.admission;

import dev.fermata.core.port.timing.AdmissionTimings;

/**
 * An adaptive limit on a lane's work in progress. At each step it shrinks by a tenth if the event
 * loop's own lag is over its target. It grows by a tenth if it has delayed work while that lag was
 * under the target.
 *
 * <p>Only the lane's time is worth protecting. A lane that computes for half of its time is late
 * mostly because it waits for a core, and its work in progress mostly waits for the network. A
 * lower limit would cure neither, and would refuse starts that it has time for.
 *
 * <p>A machine can also be full outside its lanes: in its network, its disk or its followers. So
 * the limit for starts falls further, as low as one, while the lane's writes {@link WriteDelay
 * stand in a queue}. Accepted work keeps its room. See journal/write-delay.md.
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

  /** A lane that is late at a lower use may be blocked by its own work, as on reads from disk. */
  private static final double LEAST_USE = 0.5;

  /** It is sent, stored and acknowledged, and then applied. Those turns' lag has its own target. */
  private static final int TURNS_OF_A_WRITE = 4;

  private final Budgets budgets;
  private final AdmissionTimings timings;
  private double limit;
  private double boundForStarts;
  private double recentLagMillis;
  private long writeDelayMillis;
  private boolean hasNewWriteDelay;
  private long steppedAt;
  private boolean heldWorkBack;

  ConcurrencyLimit(Budgets budgets, AdmissionTimings timings, long now) {
    this.timings = timings;
    this.budgets = budgets;
    this.limit = budgets.idleLimit();
    this.boundForStarts = budgets.maxLimit();
    this.steppedAt = now;
  }

  double value() {
    return limit;
  }

  /** What the flows' shares are parts of. A hot channel needs its batches on a shared lane too. */
  double forFlows() {
    return Math.max(limit, budgets.minLimit());
  }

  double forStarts() {
    return Math.min(limit, boundForStarts);
  }

  /** The least delay of a step counts, since a queue that stands delays every write. */
  void noteWriteDelay(long millis) {
    writeDelayMillis = hasNewWriteDelay ? Math.min(writeDelayMillis, millis) : millis;
    hasNewWriteDelay = true;
  }

  /** Takes back a fall of the limit for starts that has proved to be in vain. */
  void restore(double forStarts) {
    boundForStarts = Math.max(boundForStarts, forStarts);
  }

  void heldWorkBack() {
    heldWorkBack = true;
  }

  /**
   * Adjusts the limit if a step is due, and returns whether one was.
   *
   * @param use the part of its time in which the lane computes
   * @param shared whether several namespaces use the lane
   * @param inProgress a limit that fell from far above this would take long to have any effect
   */
  boolean step(long now, long lagMillis, double use, boolean shared, int inProgress) {
    long steps = (now - steppedAt) / timings.limitStepMillis;
    if (steps == 0) {
      return false;
    }
    long target = shared ? Math.ceilDiv(timings.sharedLagMicros, 1_000) : timings.targetLagMillis;
    int floor = Math.ceilDiv(budgets.minLimit(), shared ? SHARED_FLOORS_IN_A_FLOOR : 1);
    long ownLag = ownLagMillis(lagMillis, use);
    if (ownLag > target) {
      limit /= CHANGE;
    } else if (heldWorkBack) {
      limit = ownLag < target ? limit * CHANGE : limit;
    } else {
      double kept = StrictMath.pow(1 - RELAXATION, (double) steps);
      limit = budgets.idleLimit() + (limit - budgets.idleLimit()) * kept;
    }
    limit = Math.clamp(limit, floor, budgets.maxLimit());
    followWrites(lagMillis, inProgress);
    steppedAt = now;
    heldWorkBack = false;
    return true;
  }

  /** A write has passed through earlier turns, so their lag counts and not only the latest. */
  private void followWrites(long lagMillis, int inProgress) {
    recentLagMillis = Math.max((double) lagMillis, recentLagMillis / CHANGE);
    double allowedMillis =
        (double) timings.writeDelayMillis + TURNS_OF_A_WRITE * Math.floor(recentLagMillis);
    double bound =
        (double) writeDelayMillis > allowedMillis
            ? Math.min(boundForStarts, inProgress) / CHANGE
            : boundForStarts * CHANGE;
    boundForStarts = Math.clamp(bound, 1, budgets.maxLimit());
    hasNewWriteDelay = false;
  }

  /**
   * The use counts twice: as the chance that a task finds the lane at work, and as the part of its
   * wait in which the lane computes. See journal/the-lanes-limit.md.
   */
  private static long ownLagMillis(long lagMillis, double use) {
    double counted = Math.max(use, LEAST_USE);
    return Math.round(lagMillis * counted * counted);
  }
}
