package dev.fermata.verification.checker;

import java.util.ArrayList;
import java.util.List;

/** Finds the steps that began after an ack or a read had ended, and yet are ordered before it. */
final class RealTime {
  private RealTime() {}

  /** Sweeps down the serial order, remembering which of the higher steps ended first. */
  static List<Violation> judge(List<Step> serial, long clockErrorMicros) {
    var violations = new ArrayList<Violation>();
    Step firstEnded = null;
    int higher = serial.size();
    for (var step : serial.reversed()) {
      while (Step.SERIAL_ORDER.compare(serial.get(higher - 1), step) > 0) {
        var candidate = serial.get(--higher);
        if (firstEnded == null || endedAt(candidate) < endedAt(firstEnded)) {
          firstEnded = candidate;
        }
      }
      if (firstEnded != null && endedAt(firstEnded) < step.beganAt() - clockErrorMicros) {
        violations.add(
            new Violation(
                Rule.REAL_TIME,
                "%s has position %s, but began %d µs after %s had ended with position %s"
                    .formatted(
                        step.name(),
                        step.position(),
                        step.beganAt() - endedAt(firstEnded),
                        firstEnded.name(),
                        firstEnded.position())));
      }
    }
    return violations;
  }

  private static long endedAt(Step step) {
    return switch (step) {
      case Step.Commit commit -> commit.endedAt();
      case Step.Look look -> look.read().endedAt();
      case Step.Abort _ -> Long.MAX_VALUE; // The contract orders nothing after an abort.
    };
  }
}
