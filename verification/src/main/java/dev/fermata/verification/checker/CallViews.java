package dev.fermata.verification.checker;

import dev.fermata.verification.checker.WorkflowEffects.Observation;
import dev.fermata.verification.history.Event.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Judges {@link Rule#TRUE_VIEW}, which is opacity (Guerraoui and Kapalka) for outside calls: even a
 * run that is later rewound or aborted shows the world only a state that existed. That state may be
 * stale, but cannot include a commit that began after the call arrived.
 */
final class CallViews {
  /** The observations of the space on which one request depends. */
  record View(Call call, List<Observation> observations) {}

  private final List<View> unexplained;
  private final long clockErrorMicros;
  private long latestBeginning = Long.MIN_VALUE;

  CallViews(List<View> views, long clockErrorMicros) {
    this.unexplained = new ArrayList<>(views);
    this.clockErrorMicros = clockErrorMicros;
  }

  void onCommit(Step.Commit commit) {
    latestBeginning = Math.max(latestBeginning, commit.beganAt());
  }

  /**
   * Tries the observations against one state. It is called for the empty space, and then after each
   * commit.
   */
  void tryState(Predicate<Observation> holds) {
    unexplained.removeIf(
        view ->
            latestBeginning <= view.call.arrivedAt() + clockErrorMicros
                && view.observations.stream().allMatch(holds));
  }

  List<Violation> violations() {
    return unexplained.stream()
        .map(
            view ->
                new Violation(
                    Rule.TRUE_VIEW,
                    "%s: %s rests on %s, which was true at no position before it"
                        .formatted(view.call.workflow(), view.call, view.observations)))
        .toList();
  }
}
