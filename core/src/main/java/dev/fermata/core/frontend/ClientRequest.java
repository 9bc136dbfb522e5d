package dev.fermata.core.frontend;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client's request about one workflow. It ends exactly once, as unknown if time runs out. */
final class ClientRequest<T> {
  private final String workflow;
  private final Router router;
  private final Consumer<Outcome<T>> then;
  private final Loop loop;
  private final long deadlineMillis;
  private final Loop.Timer deadline;
  private @Nullable PendingRequest pending;
  private Runnable atEnd = () -> {};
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

  /** Asks the workflow's home, in place of whatever was being asked. */
  void ask(HomeRequest.Builder request, Consumer<HomeResponse> answered) {
    if (!over) {
      stopAsking();
      pending =
          router.ask(
              Groups.ofShard(router.shardOf(workflow)),
              Request.newBuilder().setHome(request).setTimeoutMillis(timeoutMillis()).build(),
              request.getAwait().getWaitMillis(),
              response -> answered.accept(response.getHome()));
      pending.ifCutOff(this::giveUp);
    }
  }

  /** How much longer the client is kept waiting. */
  long timeoutMillis() {
    return Math.max(1, deadlineMillis - loop.millis());
  }

  /** Runs the task when it ends, or now if it has. */
  void atEnd(Runnable task) {
    if (over) {
      task.run();
    } else {
      atEnd = task;
    }
  }

  void done(T value) {
    end(new Outcome.Done<>(value));
  }

  void refuse(Outcome.Why why, String detail) {
    end(new Outcome.Refused<>(why, detail));
  }

  /** A refusal says that nothing changed, which one that was asked twice cannot know. */
  void refuseForOverload() {
    var detail = "The cluster has more work than it can take. Send the same request again shortly.";
    boolean uncertain = pending != null && pending.isUncertain();
    end(
        uncertain
            ? new Outcome.Unknown<>(detail)
            : new Outcome.Refused<>(Outcome.Why.OVERLOADED, detail));
  }

  /** Clients repeat a request whose outcome is unknown, which is what they should do here. */
  void deferForReadOnly() {
    end(
        new Outcome.Unknown<>(
            "The cluster is read-only. Send the same request again later, or to the cluster that replaces it."));
  }

  private void giveUp() {
    end(
        new Outcome.Unknown<>(
            "No answer came in time; shard %d, the home of '%s', or a shard that it needs may lack"
                    .formatted(router.shardOf(workflow), workflow)
                + " a majority. The request may have taken effect. Send it again, to any node."));
  }

  private void end(Outcome<T> outcome) {
    if (!over) {
      over = true;
      deadline.cancel();
      atEnd.run();
      stopAsking();
      then.accept(outcome);
    }
  }

  private void stopAsking() {
    if (pending != null) {
      pending.cancel();
    }
  }
}
