package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.SuspendedIndex;
import dev.fermata.core.home.state.SuspendedIndex.Due;
import dev.fermata.core.home.state.WorkflowTable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runnable workflows for which a leader had no room even for an id. They are in the
 * home's index of active workflows, which this reads again, from where it last stopped.
 *
 * <p>Invariant: each workflow that was left out is visited by the current pass or by the next.
 */
final class Overflow {
  private static final int PAGE = 1_024;

  /** A pass runs each stuck workflow again in vain, which must leave the lane to the others. */
  private static final int PAGE_IN_AN_OUTAGE = PAGE / 8;

  private final WorkflowTable workflows;
  private boolean needsPass;
  private boolean mayBeginPass;

  /** The last entry that the current pass has visited; null between passes. */
  private @Nullable Due cursor;

  Overflow(WorkflowTable workflows) {
    this.workflows = workflows;
  }

  /** Notes that some runnable workflow is left out. */
  void add() {
    needsPass = true;
  }

  /** Passes are paced, since one may only find that its workflows must be left out again. */
  void allowPass() {
    mayBeginPass = true;
  }

  boolean isEmpty() {
    return !needsPass && cursor == null;
  }

  /** Visits the next few active workflows, until the visitor returns false. */
  void visitSome(boolean inOutage, Predicate<String> visitor) {
    var after = cursor;
    if (after == null) {
      if (!needsPass || !mayBeginPass) {
        return;
      }
      needsPass = false;
      mayBeginPass = false;
      after = new Due(SuspendedIndex.NOW, "");
      // The index may not list these yet. By the next pass it does.
      if (!workflows.unwritten().stream().allMatch(it -> visitor.test(it.id()))) {
        needsPass = true;
      }
    }
    int limit = inOutage ? PAGE_IN_AN_OUTAGE : PAGE;
    var page = workflows.due(after, SuspendedIndex.NOW + 1, limit);
    cursor = page.size() < limit ? null : page.getLast();
    for (var entry : page) {
      if (!visitor.test(entry.workflow())) {
        cursor = entry;
        return;
      }
    }
  }
}
