package dev.fermata.core.workflow;

import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationBaseline.LastStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows the steps of a program that a migration replays. A <em>step</em> takes a branch from one
 * wait to the next, or to its end. A journal does not say where the last step of a branch has
 * ended, so the old program's replay tells that to {@link PassedPlaces}.
 */
final class Steps {
  /** The latest step of one branch. */
  static final class Step {
    /** How many steps the branch has made before. */
    final int number;

    /** Whether the event that began it was in the journal already. */
    final boolean isJournaled;

    /** A hash of the wait or the outcome that it has come to. It is 0 if the step never ended. */
    long end;

    /** The step whose exception a join has passed to this one. */
    private @Nullable Step cause;

    private boolean isFatal;

    private Step(int number, boolean isJournaled) {
      this.number = number;
      this.isJournaled = isJournaled;
    }
  }

  private static final long RETURNED = 1;

  private final JournalTail journal;

  // Both are by the branch's path.
  private final Map<Long, Step> latest = new HashMap<>();
  private final Map<Long, Step> lastJournaled = new HashMap<>();

  @SuppressWarnings("IdentityHashMapUsage") // It is never iterated, and runs no code of a program.
  private final IdentityHashMap<Throwable, Step> throwers = new IdentityHashMap<>();

  private final Map<String, MigrationBaseline.Passes.Builder> patchPasses = new HashMap<>();

  Steps(JournalTail journal) {
    this.journal = journal;
  }

  void begin(Branch branch, @Nullable Reply reply) {
    var before = latest.get(branch.path);
    var step = new Step(before == null ? 0 : before.number + 1, !journal.hasGrown());
    if (reply instanceof Reply.Failure failure) {
      step.cause = throwers.get(failure.exception());
    }
    latest.put(branch.path, step);
    if (step.isJournaled) {
      lastJournaled.put(branch.path, step);
    }
  }

  /** It is not called if the step has stopped the whole workflow. */
  void end(Branch branch) {
    var step = of(branch);
    var wait = branch.waitingFor;
    if (wait != null) {
      step.end = Keys.mix(wait.verb().getNumber(), wait.digest());
    } else if (branch.outcome instanceof Reply.Failure failure) {
      step.end = Keys.mix(RETURNED, failure.exception().getClass().getName().hashCode());
      throwers.put(failure.exception(), step);
    } else {
      step.end = RETURNED;
    }
  }

  /** The branch calls {@code patched}, and has done so this often with that name. */
  void notePatch(Branch branch, String name, int passes) {
    if (of(branch).isJournaled) {
      patchPasses
          .computeIfAbsent(name, _ -> MigrationBaseline.Passes.newBuilder())
          .putByBranch(branch.path, passes);
    }
  }

  Step of(Branch branch) {
    return Objects.requireNonNull(latest.get(branch.path));
  }

  /** Says how each branch's last step has ended. The tree is as the run has left it. */
  void addTo(MigrationBaseline.Builder baseline, Tree tree) {
    List<Step> fatal = new ArrayList<>();
    latest.values().stream().filter(it -> it.end == 0).forEach(fatal::add);
    for (var branch : tree.branches()) {
      if (branch.outcome instanceof Reply.Failure failure) {
        fatal.add(throwers.get(failure.exception()));
      }
    }
    for (var last : fatal) {
      for (var step = last; step != null && !step.isFatal; step = step.cause) {
        step.isFatal = true;
      }
    }
    patchPasses.forEach((name, passes) -> baseline.putPatchPasses(name, passes.build()));
    lastJournaled.forEach(
        (path, step) -> {
          var last = LastStep.newBuilder().setNumber(step.number).setEnd(step.end);
          baseline.putLastSteps(path, last.setIsFatal(step.isFatal).build());
        });
  }
}
