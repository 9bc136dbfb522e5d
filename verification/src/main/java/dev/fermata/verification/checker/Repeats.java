package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Handling;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Judges the requests that ask a service what the workflow had asked it before.
 *
 * <p>A busy service may read a request long after it was written, and after a later one. So a
 * repeat is judged by when its sender says it wrote it, and the sender's reason is checked against
 * what the service did. A repeat that says nothing counts as written when it was read.
 */
record Repeats(Faults faults, Limits limits) {
  /** How long a 429 takes to be recorded, and a request that was sent just before to arrive. */
  private static final long CROSSING_MICROS = 100_000;

  /** The reason of a sender that has heard nothing from the service for too long. */
  private static final String SILENCE = "silence";

  /**
   * A node leaves a connection after 10 s of silence, and sends nothing on it after the first 1.5
   * s. So each call that it gives up has waited for at least the rest.
   */
  private static final long LEAST_SILENCE_MICROS = 8_500_000;

  /** Returns how many of the workflow's requests were repeats. */
  int judge(WorkflowEvidence ended, Model model) {
    var attemptsByCall = new LinkedHashMap<List<String>, List<Call>>();
    for (var call : ended.calls()) {
      var name =
          List.of(call.operation(), call.subject(), model.mayBeAskedAnew(call) ? call.key() : "");
      attemptsByCall.computeIfAbsent(name, _ -> new ArrayList<>()).add(call);
    }
    for (var arrived : attemptsByCall.values()) {
      var attempts = inOrderOfWriting(arrived);
      int failures = 0;
      for (int i = 1; i < attempts.size(); i++) {
        var earlier = attempts.get(i - 1);
        var repeat = attempts.get(i);
        failures += earlier.handling().isRetriable() && !mayBeLost(ended, earlier, repeat) ? 1 : 0;
        judge(ended, model, earlier, repeat, failures);
      }
    }
    return ended.calls().size() - attemptsByCall.size();
  }

  /** The first attempt does not say when it was written, but that was before any repeat. */
  private static List<Call> inOrderOfWriting(List<Call> arrived) {
    var attempts = new ArrayList<>(arrived);
    var first = arrived.stream().filter(call -> call.repeat() == null).findFirst();
    first.ifPresent(attempts::remove);
    attempts.sort(Comparator.comparingLong(Call::writtenAt));
    first.ifPresent(attempts::addFirst);
    return attempts;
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
    } else if (!mayRetry && !model.mayBeGivenUp(repeat) && !mayBeLost(ended, earlier, repeat)) {
      ended.violates(Rule.FETCHED_ONCE, "%s was not lost, yet came again: %s", earlier, repeat);
    } else if (wasWrittenAfterRecording(ended, model, repeat)) {
      ended.violates(Rule.FETCHED_ONCE, "%s came after its answer was recorded", repeat);
    } else if (isEarly(model, earlier, repeat) && !mayBeLost(ended, earlier, repeat)) {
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

  /** A loss explains a repeat only if it came before the response could have been recorded. */
  private boolean mayBeLost(WorkflowEvidence ended, Call earlier, Call repeat) {
    long exposedUntil =
        earlier.handling() == Handling.IGNORED
            ? Long.MAX_VALUE
            : ended.respondedAt(earlier) + limits.inFlightMicros();
    var said = repeat.repeat();
    long from = Math.min(earlier.arrivedAt(), said == null ? Long.MAX_VALUE : said.failedAt());
    long writtenBy = Math.min(repeat.arrivedAt(), repeat.writtenAt() + limits.clockErrorMicros());
    return earlier.handling() == Handling.DROPPED
        || faults.anyDuring(from, Math.min(writtenBy, exposedUntil))
        || wasSilent(earlier, repeat, exposedUntil);
  }

  /**
   * Whether the sender says that the service was silent for long enough, and the service had indeed
   * not responded to the attempt that was given up. If it never read that attempt, it had not.
   */
  private static boolean wasSilent(Call earlier, Call repeat, long exposedUntil) {
    var said = repeat.repeat();
    return said != null
        && said.reason().equals(SILENCE)
        && said.waitedMicros() >= LEAST_SILENCE_MICROS
        && (said.attempt() > earlier.attempt() + 1 || said.failedAt() <= exposedUntil);
  }

  /** A send that was decided in time may leave a little late, or very late from a frozen worker. */
  private boolean wasWrittenAfterRecording(WorkflowEvidence ended, Model model, Call repeat) {
    long closedBy = model.isDetached(repeat) ? repeat.writtenAt() : ended.outcome().seenAt();
    long lastWrite = ended.confirmedAt(repeat).orElse(closedBy) + limits.inFlightMicros();
    return repeat.writtenAt() > lastWrite
        && !faults.frozenThroughout(lastWrite, repeat.writtenAt());
  }
}
