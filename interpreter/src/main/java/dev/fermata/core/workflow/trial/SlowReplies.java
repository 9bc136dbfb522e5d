package dev.fermata.core.workflow.trial;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.workflow.Branch;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Keys;
import dev.fermata.core.workflow.Wait;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a wait that has got its reply, but might have timed out in a migration's program. No event
 * names the timeout of such a wait.
 *
 * <p>A wait has lasted at most from its branch's previous event to its own. If that is longer than
 * the new timeout, the old program must have had no longer one.
 */
final class SlowReplies {
  private final Execution execution;
  private final MigrationBaseline old;

  /** By each wait that may have outlasted its timeout, that timeout. */
  private final Map<Long, Long> outlasted = new HashMap<>();

  /** By a branch's number, the time of its last event. */
  private final Map<Integer, Long> resumedAt = new HashMap<>();

  /** By a branch's number, a time before the forks of all branches from that one on. */
  private final NavigableMap<Integer, Long> forkedAfter = new TreeMap<>();

  private long wallMillis;
  private @Nullable String problem;

  SlowReplies(Execution execution, MigrationQuestion question) {
    this.execution = execution;
    old = question.getBaseline();
    forkedAfter.put(0, question.getHistory().getStart().getWallMillis());
  }

  /** Sees each event, also beyond the replay. */
  void note(Branch branch, Event next) {
    wallMillis = next.getRecordedWallMillis() == 0 ? wallMillis : next.getRecordedWallMillis();
    forkedAfter.put(execution.interpreter().tree().forked(), wallMillis);
    switch (branch.waitingFor) {
      case Wait.Calling(var call, _) when next.getVerb() == Event.Verb.CALL -> {
        var answer =
            Objects.requireNonNull(execution.interpreter().calls().answerTo(call.getCall()));
        if (call.getTimeoutMillis() > 0 && answer.getKind() != Answer.Kind.TIMED_OUT) {
          check(branch, Keys.number(call.getCall()), call.getTimeoutMillis());
        }
      }
      case Wait.Matching match when next.getVerb() == Event.Verb.MATCH -> {
        var timer = match.timer();
        // Beyond the journal the wait is still open, so its timer is compared as any other is.
        if (timer != null && match.blocking() && execution.isReplaying()) {
          check(branch, execution.journal().position(), timer.getTimeoutMillis());
        }
      }
      case null, default -> {}
    }
    if (next.getVerb() != Event.Verb.RECEIVE && next.getVerb() != Event.Verb.RENAME) {
      resumedAt.put(branch.number(), wallMillis);
    }
  }

  void addTo(MigrationBaseline.Builder baseline) {
    baseline.putAllOutlastedTimeouts(outlasted);
  }

  /** Of the new program. */
  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  private void check(Branch branch, long wait, long timeoutMillis) {
    long forkedAt = forkedAfter.floorEntry(branch.number()).getValue();
    long lastedMillis = wallMillis - resumedAt.getOrDefault(branch.number(), forkedAt);
    // A negative time comes from a journal without times, or from clocks that differ.
    if (lastedMillis >= 0 && lastedMillis <= timeoutMillis) {
      return;
    }
    outlasted.put(wait, timeoutMillis);
    if (problem == null
        && timeoutMillis < old.getOutlastedTimeoutsOrDefault(wait, Long.MAX_VALUE)) {
      problem =
          ("The new code waits only %d ms at %s, and the reply that the workflow has had there may"
                  + " have taken longer. Allow repeats if that reply may count all the same.")
              .formatted(timeoutMillis, branch.location());
    }
  }
}
