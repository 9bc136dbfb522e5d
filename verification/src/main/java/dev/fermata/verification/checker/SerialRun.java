package dev.fermata.verification.checker;

import dev.fermata.verification.checker.WorkflowEffects.AnyOf;
import dev.fermata.verification.checker.WorkflowEffects.Count;
import dev.fermata.verification.checker.WorkflowEffects.Observation;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Row;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * Replays commits, aborts and reads in serial order on a sequential space, and checks that each
 * agrees with it.
 */
final class SerialRun {
  private static final int ROWS_SHOWN = 3;

  private final SequentialSpace space = new SequentialSpace();
  private final List<Violation> violations = new ArrayList<>();
  private final CallViews views;
  private String lastCommitted = "";

  private SerialRun(CallViews views) {
    this.views = views;
  }

  static List<Violation> judge(List<Step> serial, CallViews views) {
    var run = new SerialRun(views);
    views.tryState(run::holds);
    serial.forEach(run::take);
    run.violations.addAll(views.violations());
    return run.violations;
  }

  private void take(Step step) {
    switch (step) {
      case Step.Commit commit -> commit(commit);
      case Step.Abort abort -> observe(abort, abort.workflowEffects());
      case Step.Look(var read) -> {
        for (int i = 0; i < read.queries().size(); i++) {
          compare(step, read.queries().get(i), read.results().get(i));
        }
      }
    }
  }

  private void commit(Step.Commit commit) {
    if (commit.position().equals(lastCommitted)) {
      disagrees(commit, "shares its position with another commit");
    }
    lastCommitted = commit.position();
    observe(commit, commit.workflowEffects());
    for (var delta : commit.workflowEffects().deltas()) {
      long left = space.apply(delta);
      if (left < 0 && delta.count() < 0) {
        disagrees(commit, "took what was not there: %s leaves %d".formatted(delta, left));
      }
    }
    views.onCommit(commit);
    views.tryState(this::holds);
  }

  private void observe(Step step, WorkflowEffects workflowEffects) {
    for (var observation : workflowEffects.observations()) {
      if (!holds(observation)) {
        disagrees(step, "rests on %s, which was not so".formatted(observation));
      }
    }
  }

  private boolean holds(Observation observation) {
    return switch (observation) {
      case AnyOf(var alternatives) -> alternatives.stream().anyMatch(this::holds);
      case Count(var query, long min, long max) -> {
        long count = space.count(query);
        yield min <= count && count <= max;
      }
    };
  }

  private void compare(Step step, Query query, List<Row> seen) {
    var missing = new HashSet<>(space.rows(query));
    var surplus = new ArrayList<Row>();
    for (var row : seen) {
      if (!missing.remove(row)
          && !missing.remove(new Row(row.key(), Json.canonical(row.tuple()), row.count()))) {
        surplus.add(row);
      }
    }
    if (!missing.isEmpty() || !surplus.isEmpty()) {
      disagrees(
          step,
          "asked %s; it lacks %d rows, such as %s, and has %d too many, such as %s"
              .formatted(
                  query,
                  missing.size(),
                  missing.stream().limit(ROWS_SHOWN).toList(),
                  surplus.size(),
                  surplus.stream().limit(ROWS_SHOWN).toList()));
    }
  }

  private void disagrees(Step step, String how) {
    violations.add(
        new Violation(
            Rule.SERIAL_ORDER, "%s, at %s, %s".formatted(step.name(), step.position(), how)));
  }
}
