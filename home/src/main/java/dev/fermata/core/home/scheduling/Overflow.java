package dev.fermata.core.home.scheduling;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.tables.SuspendedIndex.Due;
import java.util.HashMap;
import java.util.Map;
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
  private static final int RECORD_BYTES = 1 << 10;

  /** A pass runs each stuck workflow again in vain, which must leave the lane to the others. */
  private static final int PAGE_IN_AN_OUTAGE = PAGE / 8;

  private final WorkflowTable workflows;
  private final long maxBytes;

  /** By type, the bytes that were left out before the current pass, and that it has not visited. */
  private Map<String, Long> unvisited = new HashMap<>();

  /** The same for those that have been left out since it began. */
  private Map<String, Long> added = new HashMap<>();

  private boolean needsPass;
  private boolean mayBeginPass;

  /** The last entry that the current pass has visited; null between passes. */
  private @Nullable Due cursor;

  Overflow(WorkflowTable workflows, long maxBytes) {
    this.maxBytes = maxBytes;
    this.workflows = workflows;
  }

  /** Notes that a runnable workflow is left out. */
  void add(WorkflowState workflow) {
    needsPass = true;
    added.merge(StartGates.typeOf(workflow.start()), bytesOf(workflow), Long::sum);
  }

  /** Notes that a pass has come to a workflow that was left out. */
  void visited(WorkflowState workflow) {
    unvisited.computeIfPresent(
        StartGates.typeOf(workflow.start()), (_, bytes) -> Math.max(0, bytes - bytesOf(workflow)));
  }

  /** Whether so many of this type wait that no more may be accepted. */
  boolean isFullOf(String type) {
    return !isEmpty()
        && unvisited.getOrDefault(type, 0L) + added.getOrDefault(type, 0L) >= maxBytes;
  }

  private static long bytesOf(WorkflowState workflow) {
    return RECORD_BYTES + workflow.historyBytes();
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
      unvisited = added;
      added = new HashMap<>();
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
    if (cursor == null) {
      unvisited.clear();
    }
  }
}
