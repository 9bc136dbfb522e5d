package dev.fermata.core.workflow;

import dev.fermata.core.schema.CommitActions;

/** Stages the calls and starts that follow the commit. They are dropped if their branch is. */
final class AfterCommitActions {
  private AfterCommitActions() {}

  static void add(Branch branch, CommitActions more) {
    var all = branch.commitActions.toBuilder().mergeFrom(more).build();
    Budget.COMMIT_ACTIONS.check(all.getCallsCount() + all.getWorkflowsCount(), branch);
    Budget.COMMIT_ACTION_BYTES.check(all.getSerializedSize(), branch);
    branch.commitActions = all;
  }

  static CommitActions startingAt(CommitActions commitActions, long wallMillis) {
    var timed = commitActions.toBuilder();
    timed.getWorkflowsBuilderList().forEach(start -> start.setWallMillis(wallMillis));
    return timed.build();
  }
}
