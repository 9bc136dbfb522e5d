package dev.fermata.core.home.scheduling;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Phase;
import java.util.function.BooleanSupplier;

/**
 * Decides when a parked workflow sleeps on through an answer, as in interrupt coalescing. Waking it
 * costs a replay and an append, several times what recording the answer does. So while its lane is
 * behind on answers, it is woken only by the last that it expects, or by a failure or a timeout.
 *
 * <p>Its program may need no more answers, so those that gather are still woken, oldest first: a
 * few in each tick, and twice as many with each in which the lane keeps up. See
 * journal/mass-approval.md.
 */
final class Gathering {
  /** This takes about a twentieth of a tick. */
  private static final int RELEASES_IN_A_BUSY_TICK = 16;

  private final BooleanSupplier isBehindOnAnswers;
  private int pace = RELEASES_IN_A_BUSY_TICK;
  private int released;

  Gathering(BooleanSupplier isBehindOnAnswers) {
    this.isBehindOnAnswers = isBehindOnAnswers;
  }

  boolean pays(WorkflowState workflow, int arriving) {
    return isBehindOnAnswers.getAsBoolean()
        && workflow.phase() instanceof Phase.Parked
        && workflow.calls().isGathering(arriving);
  }

  boolean releasesOne() {
    return released++ < pace;
  }

  void tick() {
    released = 0;
    pace =
        isBehindOnAnswers.getAsBoolean()
            ? RELEASES_IN_A_BUSY_TICK
            : Math.min(2 * pace, DeferredWorkflows.MAX_RELEASED);
  }
}
