package dev.fermata.core.worker;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.home.tables.Revisions;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns, for each wait of each type of workflow, whether its runs are woken within some time. A
 * worker spends memory on a waiting run only where they have lately been.
 */
final class HitRates {
  /** A workflow's later waits count as one, since it may loop. So do those for more answers. */
  private static final int TOLD_APART = 8;

  /** Far more than a lane has at once. Beyond that, all are learnt anew. */
  private static final int MAX_WAITS = 4_000;

  /** The wait for so many answers that follows so many appends of a workflow of this type. */
  private record Wait(String type, long appends, int answers) {}

  /** How many of the runs that were kept at one wait have been woken in time. */
  static final class HitRate {
    /** The average is over about so many runs. */
    private static final double MEMORY = 64;

    private static final double WORTH_KEEPING = 0.25;

    /** So many at a time stay all the same, to show when the waits have become shorter. */
    private static final int SAMPLE = 16;

    private double rate = 1;
    private int kept;

    /** Returns whether to keep one more run. If so, {@link #release} must follow. */
    boolean keepsAnother() {
      boolean keeps = rate >= WORTH_KEEPING || kept < SAMPLE;
      kept += keeps ? 1 : 0;
      return keeps;
    }

    void add(boolean wasWoken) {
      rate += ((wasWoken ? 1 : 0) - rate) / MEMORY;
    }

    void release() {
      invariant(kept > 0, "a run is released twice");
      kept--;
    }
  }

  private final Map<Wait, HitRate> byWait = new HashMap<>();

  /** The rate at the wait that this run is at. */
  HitRate at(Run run) {
    if (byWait.size() > MAX_WAITS) {
      byWait.clear();
    }
    var execution = run.execution();
    int answers = Math.min(execution == null ? 0 : execution.awaitedAnswers(), TOLD_APART);
    long appends = Math.min(Revisions.count(run.home.revision()), TOLD_APART);
    return byWait.computeIfAbsent(
        new Wait(run.supervision.type(), appends, answers), _ -> new HitRate());
  }
}
