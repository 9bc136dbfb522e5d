package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event.Read;
import java.util.Comparator;

/** A commit, an abort or a read, with its position in the serial order. */
sealed interface Step {

  /**
   * A read at a position sees the commits below it, so it sorts before the commit at that position.
   */
  Comparator<Step> SERIAL_ORDER =
      Comparator.comparing(Step::position).thenComparing(step -> step instanceof Commit);

  String name();

  String position();

  long beganAt();

  record Commit(
      String name, String position, long beganAt, long endedAt, WorkflowEffects workflowEffects)
      implements Step {}

  /** An abort that rests on what the program observed. */
  record Abort(String name, String position, long beganAt, WorkflowEffects workflowEffects)
      implements Step {}

  record Look(Read read) implements Step {
    @Override
    public String name() {
      return "the read begun at " + read.beganAt();
    }

    @Override
    public String position() {
      return read.position();
    }

    @Override
    public long beganAt() {
      return read.beganAt();
    }
  }
}
