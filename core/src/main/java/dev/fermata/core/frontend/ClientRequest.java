package dev.fermata.core.frontend;

import dev.fermata.core.admission.Door;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's request about one workflow. It completes exactly once. If it times out, its outcome
 * is "unknown".
 */
final class ClientRequest<T> {
  static final String OVERLOADED =
      "The cluster has more work than it can take. Send the same request again shortly.";

  private final String workflow;
  private final Router router;
  private final Consumer<Outcome<T>> then;
  private final Loop loop;
  private final long deadlineMillis;
  private final Loop.Timer deadline;
  private @Nullable PendingRequest pending;
  private Runnable atEnd = () -> {};
  private Runnable release = () -> {};
  private Door.@Nullable Window place;
  private boolean over;

  ClientRequest(
      String workflow, long timeoutMillis, Router router, Loop loop, Consumer<Outcome<T>> then) {
    this.workflow = workflow;
    this.router = router;
    this.then = then;
    this.loop = loop;
    this.deadlineMillis = loop.millis() + timeoutMillis;
    this.deadline = loop.after(timeoutMillis, this::giveUp);
  }

  /** Sends a request to the workflow's home, and cancels any earlier one. */
  void ask(HomeRequest.Builder request, Consumer<HomeResponse> answered) {
    if (!over) {
      stopAsking();
      pending =
          router.ask(
              Groups.ofShard(router.homeOf(workflow)),
              Request.newBuilder().setHome(request).setTimeoutMillis(timeoutMillis()).build(),
              request.getAwait().getWaitMillis() + request.getClaim().getWaitMillis(),
              response -> answered.accept(response.getHome()));
      pending.ifCutOff(this::giveUp);
    }
  }

  /** Counts its body against its home's bound, until it completes. */
  void hold(Door.Way way, Priority priority, int bytes) {
    way.hold(priority, bytes);
    release = () -> way.hold(priority, -bytes);
  }

  /** Ends that sooner, for a request that only waits from here on. */
  void releaseBody() {
    var held = release;
    release = () -> {};
    held.run();
  }

  /** Like {@link #ask}, with a place in the window until the home answers. */
  void askThrough(
      Door.Window window, HomeRequest.Builder request, Consumer<HomeResponse> answered) {
    if (!over) {
      place = window;
      window.sent(request.getStart().getProgram().isEmpty());
      ask(
          request,
          response -> {
            place = null;
            window.noteScarce(response.getScarceShardsList());
            window.answered(
                response.getHasEnoughStarts()
                    || response.getRefusal() == HomeResponse.Refusal.OVERLOADED,
                response.getBacklog());
            answered.accept(response);
          });
    }
  }

  /** The time that remains until the deadline. */
  long timeoutMillis() {
    return Math.max(1, deadlineMillis - loop.millis());
  }

  /** Runs the task when the request completes, or now if it already has. */
  void atEnd(Runnable task) {
    if (over) {
      task.run();
    } else {
      var earlier = atEnd;
      atEnd =
          () -> {
            earlier.run();
            task.run();
          };
    }
  }

  /** Wraps a step that must not keep the request's body on the heap once the request is over. */
  <V> Consumer<V> whileOpen(Consumer<V> step) {
    var callback = new Callback<>(step);
    atEnd(callback::cancel);
    return callback;
  }

  void done(T value) {
    end(new Outcome.Done<>(value));
  }

  void refuse(Outcome.Why why, String detail) {
    end(new Outcome.Refused<>(why, detail));
  }

  /**
   * Refuses the request for overload. A refusal promises that nothing changed, so the outcome is
   * "unknown" if an earlier send may have taken effect.
   */
  void refuseForOverload() {
    refuseForOverload(OVERLOADED);
  }

  void refuseForOverload(String detail) {

    boolean uncertain = pending != null && pending.isUncertain();
    end(
        uncertain
            ? new Outcome.Unknown<>(detail)
            : new Outcome.Refused<>(Outcome.Why.OVERLOADED, detail));
  }

  /** Answers a write to a read-only cluster with "unknown", because that makes clients retry it. */
  void deferForReadOnly() {
    end(
        new Outcome.Unknown<>(
            "The cluster is read-only, or cannot reach its standby's archive. Send the same request again later, or to the cluster that replaces it."));
  }

  private void giveUp() {
    end(
        new Outcome.Unknown<>(
            "No answer came in time; shard %d, the home of '%s', or a shard that it needs may lack"
                    .formatted(router.homeOf(workflow), workflow)
                + " a majority. The request may have taken effect. Send it again, to any node."));
  }

  void end(Outcome<T> outcome) {
    if (!over) {
      over = true;
      deadline.cancel();
      releaseBody();
      atEnd.run();
      stopAsking();
      if (place != null) {
        place.givenUp();
      }
      then.accept(outcome);
    }
  }

  private void stopAsking() {
    if (pending != null) {
      pending.cancel();
    }
  }
}
