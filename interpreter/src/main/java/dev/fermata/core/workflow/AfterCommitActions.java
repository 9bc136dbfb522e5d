package dev.fermata.core.workflow;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CommitActions;
import dev.fermata.core.schema.CommitActions.Confirm;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.tuple.Namespace;
import java.util.HashSet;

/**
 * Stages the calls, confirms and starts that follow the commit. They are dropped if their branch
 * is.
 */
final class AfterCommitActions {
  private AfterCommitActions() {}

  static void add(Branch branch, CommitActions more) {
    var all = branch.commitActions.toBuilder().mergeFrom(more).build();
    int prepares = all.getConfirmsCount() + all.getParticipantsCount();
    Budget.COMMIT_ACTIONS.check(all.getCallsCount() + all.getWorkflowsCount() + prepares, branch);
    long bodies = all.getConfirmsList().stream().mapToLong(Confirm::getBodyBytes).sum();
    Budget.COMMIT_ACTION_BYTES.check(all.getSerializedSize() + bodies, branch);
    var services = new HashSet<String>();
    for (var participant : all.getParticipantsList()) {
      if (!services.add(participant.getService())) {
        throw new IllegalArgumentException(
            "'%s' has two requests at the commit, which could wait for each other. Make them one."
                .formatted(Namespace.localName(participant.getService())));
      }
    }
    branch.commitActions = all;
  }

  /** Stages the confirm of a prepare whose yes the branch gets in this event. */
  static void addConfirm(Branch branch, Intent prepare, Answer yes, long event) {
    var confirm = Confirm.newBuilder().setCall(prepare.getCall()).setEvent(event);
    confirm.setBodyBytes(prepare.getRequest().size() + yes.getBody().size());
    add(branch, CommitActions.newBuilder().addConfirms(confirm).build());
  }

  static CommitActions startingAt(CommitActions commitActions, long wallMillis) {
    var timed = commitActions.toBuilder();
    timed.getWorkflowsBuilderList().forEach(start -> start.setWallMillis(wallMillis));
    return timed.build();
  }
}
