package dev.fermata.core.workflow;

import dev.fermata.core.schema.MigrationBaseline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Decides which places of a new program the old one has passed. See journal/patches.md.
 *
 * <p>The rule: a place is passed only if, from there, the new program comes to a point that the old
 * one has reached. That shows only afterwards. So a trial first <em>assumes</em> that a place is
 * passed. If nothing bears that out, the trial is void, and the next one knows better.
 */
public final class PassedPlaces {
  /**
   * @param number how many places of new patches its branch had come to before
   * @param forked how many branches there had been
   */
  private record Assumption(int number, int forked) {}

  private final MigrationBaseline old;
  private final boolean hasRun;

  // All three are by the branch's path.
  private final Map<Long, Integer> firstUnreached;
  private final Map<Long, Integer> places = new HashMap<>();
  private final Map<Long, Deque<Assumption>> assumptions = new HashMap<>();

  /**
   * @param hasRun whether the old program has appended anything
   * @param firstUnreached the {@link #disproved} places of the earlier trials
   */
  PassedPlaces(MigrationBaseline old, boolean hasRun, Map<Long, Integer> firstUnreached) {
    this.old = old;
    this.hasRun = hasRun;
    this.firstUnreached = firstUnreached;
  }

  /** Whether the place is passed at which this branch now asks for a patch that is new to it. */
  boolean isPassed(Interpreter run, Branch branch, Steps.Step step) {
    int number = places.merge(branch.path, 1, Integer::sum) - 1;
    var last = old.getLastStepsMap().get(branch.path);
    // The old side of a patch may be the very code that has failed, or that never ends.
    boolean hasFailedHere =
        last != null && last.getIsFatal() && step.number >= last.getNumber() && !wasFurther();
    if (!hasRun
        || hasFailedHere
        || number >= firstUnreached.getOrDefault(branch.path, Integer.MAX_VALUE)
        || !(step.isJournaled || run.ledger().isInDebt())) {
      return false;
    }
    assumptions
        .computeIfAbsent(branch.path, _ -> new ArrayDeque<>())
        .add(new Assumption(number, run.tree().forked()));
    return true;
  }

  /** A replayed event shows that the branch has come to the wait that the old program had. */
  void begin(Branch branch, Steps.Step step) {
    if (step.number > 0 && step.isJournaled) {
      bearOut(branch, Integer.MAX_VALUE);
    }
  }

  void end(Interpreter run, Branch branch, Steps.Step step) {
    var last = old.getLastStepsMap().get(branch.path);
    var wait = branch.waitingFor;
    boolean wasReached;
    if (last != null && step.number < last.getNumber()) {
      wasReached = true;
    } else if (wait instanceof Wait.Calling || wait instanceof Wait.Sleeping) {
      wasReached = run.calls().isRecorded(branch.awaitedCall().getCall());
    } else {
      // If the old program cannot tell, only the journal shows that it went on.
      wasReached = !old.getReplayed() && branch.outcome instanceof Reply.Value && run.isReplaying();
    }
    if (wasReached) {
      bearOut(branch, Integer.MAX_VALUE);
    } else if (last != null && last.getEnd() == step.end && !last.getIsFatal()) {
      var open = assumptions.get(branch.path);
      boolean joins = wait instanceof Wait.Joining || wait instanceof Wait.Closing;
      // Any two joins of new branches look alike, so there those branches must show it.
      if (!joins || (open != null && open.getFirst().forked() == run.tree().forked())) {
        bearOut(branch, Integer.MAX_VALUE);
      }
    }
  }

  /**
   * By each branch's path, the first of its places that the finished trial has wrongly taken for
   * passed. A run that still owes deeds has yet to come as far as the old program, so there only a
   * failure shows that.
   */
  public Map<Long, Integer> disproved(Execution trial) {
    var disproved = new HashMap<Long, Integer>();
    assumptions.forEach((path, open) -> disproved.put(path, open.getFirst().number()));
    var run = trial.interpreter();
    if (wasFurther() && run.ledger().isInDebt() && !trial.hasFailed()) {
      var failed = run.tree().branches().stream().filter(it -> it.outcome instanceof Reply.Failure);
      disproved.keySet().retainAll(failed.map(it -> it.path).collect(Collectors.toSet()));
    }
    return disproved;
  }

  /** Whether a rewind has cut off calls or timers of the old program. */
  private boolean wasFurther() {
    return old.getCutOffCount() > 0 || !old.getReplayed();
  }

  /** The branch has passed its places from before the fork of this one, and so have its parents. */
  private void bearOut(Branch branch, int child) {
    for (var it = branch; it != null && !assumptions.isEmpty(); it = it.parent) {
      var open = assumptions.get(it.path);
      while (open != null && !open.isEmpty() && open.getFirst().forked() <= child) {
        open.removeFirst();
      }
      if (open != null && open.isEmpty()) {
        assumptions.remove(it.path);
      }
      child = it.number();
    }
  }
}
