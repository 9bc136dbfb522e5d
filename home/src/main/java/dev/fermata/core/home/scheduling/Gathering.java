package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.port.Loop;

/**
 * Lets parked workflows gather their answers in a rush, as in interrupt coalescing. Waking one
 * costs a load, a replay and an append, several times what recording an answer does. So it is then
 * woken only by the last answer that it expects, or by a failure or a timeout.
 *
 * <p>Its program may need no more answers, so it stands in a line of the {@link Backlog}, which
 * keeps moving. Workflows that began long ago have a line for each shape, as in stochastic fair
 * queueing, so that others do not wait behind a crowd. See journal/mass-approval.md.
 */
final class Gathering {
  /** The line of the workflows that have just begun. The sleepers' lines have lower numbers. */
  private static final int RECENT = Backlog.TO_RUN - 1;

  private static final int LINES_OF_SLEEPERS = 16;

  /** This takes about a twentieth of a tick. It doubles with each in which the lane keeps up. */
  private static final int WOKEN_IN_A_BUSY_TICK = 16;

  private final LaneScheduler lane;
  private final Loop loop;
  private int recentInATick = WOKEN_IN_A_BUSY_TICK;
  private int sleepersInATick = WOKEN_IN_A_BUSY_TICK;
  private long calmAt;

  Gathering(LaneScheduler lane, Loop loop) {
    this.lane = lane;
    this.loop = loop;
    calmAt = loop.millis();
  }

  static boolean hasLine(int line) {
    return line <= RECENT;
  }

  /** Whether the workflow is better left asleep, even with so many more answers. */
  boolean suits(WorkflowState workflow, int arriving) {
    return (lane.isBehindOnAnswers() || (lane.hasACrowdOfAnswers() && isSleeper(workflow)))
        && workflow.phase() instanceof Phase.Parked
        && workflow.calls().isGathering(arriving);
  }

  boolean isSleeper(WorkflowState workflow) {
    long ageMillis = loop.wallMillis() - workflow.start().getWallMillis();
    return ageMillis > loop.timings().admission().sleeperMillis;
  }

  int lineOf(WorkflowState workflow) {
    int shape = workflow.start().getType().hashCode() + workflow.calls().size();
    return isSleeper(workflow) ? RECENT - 1 - Math.floorMod(shape, LINES_OF_SLEEPERS) : RECENT;
  }

  /** Sets how fast the lines move. A rush that does not end must not stop the sleepers' lines. */
  void tick() {
    recentInATick = lane.isBehindOnAnswers() ? WOKEN_IN_A_BUSY_TICK : doubled(recentInATick);
    if (!lane.isBehindOnAnswers() && !lane.hasACrowdOfAnswers()) {
      calmAt = loop.millis();
      sleepersInATick = doubled(sleepersInATick);
    } else if (loop.millis() - calmAt < loop.timings().admission().rushMillis) {
      sleepersInATick = 1;
    } else {
      sleepersInATick = WOKEN_IN_A_BUSY_TICK;
    }
  }

  /** How many of a line are woken in this tick. */
  int wokenFrom(int line) {
    return line == RECENT ? recentInATick : sleepersInATick;
  }

  private static int doubled(int woken) {
    return Math.min(2 * woken, Backlog.MAX_RELEASED);
  }
}
