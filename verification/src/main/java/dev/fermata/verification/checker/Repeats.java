package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Handling;
import java.util.HashMap;
import java.util.List;

/** Judges the requests that ask a service what the workflow had asked it before. */
record Repeats(Faults faults, long inFlightMicros) {
  /** How long a 429 takes to be recorded, and a request that was sent just before to arrive. */
  private static final long CROSSING_MICROS = 100_000;

  /** Returns how many of the workflow's requests were repeats. */
  int judge(WorkflowEvidence ended, Model model) {
    var latest = new HashMap<List<String>, Call>();
    var failures = new HashMap<List<String>, Integer>();
    for (var call : ended.calls()) {
      var name =
          List.of(call.operation(), call.subject(), model.mayBeAskedAnew(call) ? call.key() : "");
      var earlier = latest.put(name, call);
      if (earlier != null) {
        boolean recorded = earlier.handling().isRetriable() && !mayHaveBeenLost(earlier, call);
        judge(ended, model, earlier, call, failures.merge(name, recorded ? 1 : 0, Integer::sum));
      }
    }
    return ended.calls().size() - latest.size();
  }

  /** {@code failures} counts the call's failed attempts that must have been recorded by now. */
  private void judge(WorkflowEvidence ended, Model model, Call earlier, Call repeat, int failures) {
    // An operator may resend an after-commit call that has failed.
    boolean mayRetry =
        model.isDetached(repeat)
            ? earlier.handling().isRetriable() || earlier.handling() == Handling.REJECTED
            : earlier.handling().isRetriable() && failures < model.attempts(ended);
    if (model.isOnce(ended, repeat)) {
      ended.violates(Rule.SENT_ONCE, "a once call came twice: %s, then %s", earlier, repeat);
    } else if (!isSameRequest(earlier, repeat)) {
      ended.violates(Rule.FETCHED_ONCE, "%s came again, changed: %s", earlier, repeat);
    } else if (!mayRetry && !model.mayBeGivenUp(repeat) && !mayHaveBeenLost(earlier, repeat)) {
      ended.violates(Rule.FETCHED_ONCE, "%s was not lost, yet came again: %s", earlier, repeat);
    } else if (wasDecidedAfterRecording(ended, model, repeat)) {
      ended.violates(Rule.FETCHED_ONCE, "%s came after its answer was recorded", repeat);
    } else if (isEarly(model, earlier, repeat) && !mayHaveBeenLost(earlier, repeat)) {
      ended.violates(Rule.RETRY_AFTER, "%s came again too soon: %s", earlier, repeat);
    }
  }

  /** A call that was given up may be wanted again while its first attempt is still under way. */
  private static boolean isEarly(Model model, Call earlier, Call repeat) {
    boolean crossed =
        model.mayBeGivenUp(repeat) && repeat.arrivedAt() < earlier.answeredAt() + CROSSING_MICROS;
    return earlier.handling() == Handling.THROTTLED
        && !crossed
        && repeat.arrivedAt() < earlier.answeredAt() + earlier.value() * 1_000;
  }

  private static boolean isSameRequest(Call earlier, Call repeat) {
    return earlier.key().equals(repeat.key())
        && earlier.token().equals(repeat.token())
        && earlier.bodyDigest() == repeat.bodyDigest();
  }

  /** A fault explains a repeat only if it struck before the response could have been recorded. */
  private boolean mayHaveBeenLost(Call earlier, Call repeat) {
    long exposedUntil =
        earlier.handling() == Handling.IGNORED
            ? repeat.arrivedAt()
            : Math.min(repeat.arrivedAt(), earlier.answeredAt() + inFlightMicros);
    return earlier.handling() == Handling.DROPPED
        || faults.anyDuring(earlier.arrivedAt(), exposedUntil);
  }

  /**
   * A send that was decided in time may arrive a little late, or very late from a frozen worker.
   * The time that it may have waited in its service's socket does not count.
   */
  private boolean wasDecidedAfterRecording(WorkflowEvidence ended, Model model, Call repeat) {
    long closedBy = model.isDetached(repeat) ? repeat.arrivedAt() : ended.outcome().seenAt();
    long recordedBy = ended.confirmedAt(repeat).orElse(closedBy);
    long lastArrival = recordedBy + inFlightMicros;
    return repeat.arrivedAt() - repeat.unreadMicros() > lastArrival
        && !faults.frozenThroughout(lastArrival, repeat.arrivedAt());
  }
}
