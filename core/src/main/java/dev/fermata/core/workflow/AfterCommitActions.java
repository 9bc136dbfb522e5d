package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.CommitActions;
import java.util.function.Supplier;

/** Stages the calls and starts that follow the commit. They are dropped if their branch is. */
final class AfterCommitActions {
  private AfterCommitActions() {}

  static void add(Branch branch, CommitActions more, Supplier<Location> where) {
    var all = branch.commitActions.toBuilder().mergeFrom(more).build();
    Budget.COMMIT_ACTIONS.check(all.getCallsCount() + all.getWorkflowsCount(), where);
    Budget.COMMIT_ACTION_BYTES.check(all.getSerializedSize(), where);
    branch.commitActions = all;
  }

  static CommitActions startingAt(CommitActions commitActions, long wallMillis) {
    var timed = commitActions.toBuilder();
    timed.getWorkflowsBuilderList().forEach(start -> start.setWallMillis(wallMillis));
    return timed.build();
  }
}
