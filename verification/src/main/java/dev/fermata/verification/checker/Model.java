package dev.fermata.verification.checker;

import dev.fermata.api.Retry;
import dev.fermata.verification.history.Event.Call;
import java.util.List;

/** The sequential specification of one type of workflow. Called from many threads. */
@FunctionalInterface
public interface Model {

  /**
   * Judges an outcome by what the outside saw, and says what must have been true of the space, and
   * what changed there, at the outcome's position.
   */
  WorkflowEffects judge(WorkflowEvidence ended);

  /** Judges what the services saw, also of a workflow that was cancelled. */
  default void judgeRequests(WorkflowEvidence ended) {}

  /** Whether an equal request under another key may be another call, and so no repeat. */
  default boolean mayBeAskedAnew(Call call) {
    return false;
  }

  /** Whether one run may give this call up, and a later one want it again. */
  default boolean mayBeGivenUp(Call call) {
    return false;
  }

  /** Whether the program makes this call as a once call, and not as a keyed one. */
  default boolean isOnce(WorkflowEvidence ended, Call call) {
    return false;
  }

  /** Whether the program stages this call, to be made once it has committed. */
  default boolean followsCommit(Call call) {
    return false;
  }

  /** Whether no branch waits for this call, so that it is retried even after the workflow's end. */
  default boolean isDetached(Call call) {
    return followsCommit(call);
  }

  /** The operations that a commit of this workflow promises to call. */
  default List<String> promises() {
    return List.of();
  }

  /** How many retried statuses end one of its keyed calls. */
  default int attempts(WorkflowEvidence ended) {
    return Retry.standard().attempts();
  }

  /** What the program must have observed of the space, to make this very request. */
  default List<WorkflowEffects.Observation> viewBehind(WorkflowEvidence ended, Call call) {
    return List.of();
  }
}
