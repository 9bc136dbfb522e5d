package dev.fermata.core.frontend;

import dev.fermata.core.home.tables.PauseIds;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.PauseWorkflow;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.view.Stamps;
import java.util.List;

/** Builds what an operator asks of one workflow, for {@link ClientService#intervene}. */
public final class Intervention {
  static final String NOTHING_TO_RETRY =
      "'%s' has no call to retry. It must be paused as failed or operator, and the call must be keyed"
          + " and have used up its attempts. If those of several operations have, name one."
          + " A call with side effects whose failure may have led to another such call must be named by its key.";

  final String id;
  final HomeRequest.Builder request;

  private Intervention(String id, HomeRequest.Builder request) {
    this.id = id;
    this.request = request;
  }

  public static Intervention cancel(String id) {
    return new Intervention(id, HomeRequest.newBuilder().setCancel(id));
  }

  /** A workflow that is committing is not paused, which its status shows. */
  public static Intervention pause(String id) {
    var paused = Paused.newBuilder().setReason("operator").setDetail("It was paused by hand.");
    var pause = PauseWorkflow.newBuilder().setWorkflow(id).setPaused(paused);
    return new Intervention(id, HomeRequest.newBuilder().setPause(pause));
  }

  /** Lets a paused workflow run again, from its journal. */
  public static Intervention resume(String id) {
    return new Intervention(id, HomeRequest.newBuilder().setResume(id));
  }

  /** Like {@link #resume}, but a workflow in a conflict goes on without the deeds that it owes. */
  public static Intervention waive(String id) {
    return new Intervention(id, resume(id).request.setWaive(true));
  }

  /**
   * Like {@link #resume}, but the workflow commits with the changed values that its pause names. It
   * leaves any other pause alone.
   */
  public static Intervention accept(String id) {
    return new Intervention(id, resume(id).request.setAccept(true));
  }

  /**
   * Like {@link #resume}, but first goes back to calls that have used up their attempts.
   *
   * @param call their service, their service and operation, a key, or empty
   */
  public static Intervention retry(String id, String call) {
    return new Intervention(id, resume(id).request.setRetry(call));
  }

  /** Resends or discards undelivered calls. */
  public static Intervention resolve(ResolveCalls calls) {
    var meant = calls.toBuilder().setOnlyFailed(calls.getOnlyFailed() || !calls.getDiscard());
    return new Intervention(calls.getWorkflow(), HomeRequest.newBuilder().setResolveCalls(meant));
  }

  /**
   * Leaves the workflow alone unless it is paused for this reason. An empty one is no condition.
   */
  public Intervention ifPausedAs(String reason) {
    request.setIfPausedAs(reason);
    return this;
  }

  /**
   * Leaves the workflow alone unless it is in the pause of this {@linkplain PauseIds id}. An empty
   * one is no condition.
   */
  public Intervention ifInPause(String pause) {
    request.setIfInPause(pause);
    return this;
  }

  /** Leaves the workflow alone unless it has all these labels. */
  public Intervention ifLabelled(List<Label> labels) {
    request.addAllIfLabelled(labels);
    return this;
  }

  public Intervention stamped(Stamp stamp) {
    if (!stamp.equals(Stamps.NONE)) {
      request.setStamp(stamp);
    }
    return this;
  }
}
