package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.encode;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.client.json.JsonValues;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Runs one claimed call, and keeps its lease and its outcome until the cluster has decided. */
final class Attempt {
  /** These two keep a failure within what a node accepts. */
  private static final int MAX_DETAIL_CHARS = 100_000;

  private static final Duration MAX_RETRY_AFTER = Duration.ofSeconds(999_999_999);

  private final Requests requests;
  private final PulledCall call;
  private final Duration betweenBeats;
  private final CompletableFuture<Void> closing;
  private final String path;
  private volatile boolean over;

  Attempt(Requests requests, PulledCall call, Duration lease, CompletableFuture<Void> closing) {
    this.requests = requests;
    this.call = call;
    this.betweenBeats = lease.dividedBy(3);
    this.closing = closing;
    this.path = "/v1/replies/" + encode(call.replyToken());
  }

  void run(Worker.Handler<JsonNode> handler) {
    Pool.PRIVATE.after(betweenBeats, this::beat);
    try {
      if (isRefused(outcomeOf(handler))) {
        isRefused(failure(new AttemptFailedException(500, "Its answer was refused.")));
      }
    } finally {
      over = true;
    }
  }

  private Request outcomeOf(Worker.Handler<JsonNode> handler) {
    try {
      var answer = handler.handle(call.claimed(), call);
      return call.isDeferred() ? response(202, "", null) : answer(answer);
    } catch (AttemptFailedException failed) {
      return failure(failed);
    } catch (Throwable e) {
      Worker.LOG.log(ERROR, () -> "The handler of " + this + " has failed.", e);
      // The message could hold data that does not belong in a workflow's journal.
      var detail = e.getClass().getName() + ". The worker's log has more.";
      return failure(new AttemptFailedException(500, detail));
    }
  }

  private Request answer(@Nullable Object answer) {
    return AnswerBody.of(Objects.requireNonNullElse(answer, Map.of()), 200)
        .postTo(path + "?status=200", TO_ANSWER, call.workflowId());
  }

  private Request failure(AttemptFailedException failed) {
    var wait = Collections.min(List.of(failed.retryAfter(), MAX_RETRY_AFTER));
    long seconds = wait.plusNanos(999_999_999).toSeconds();
    var terms = (seconds > 0 ? "&retryAfter=" + seconds : "") + "&busy=" + failed.isBusy();
    var detail = String.valueOf(failed.getMessage());
    return response(
        failed.status(), terms, detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)));
  }

  private Request response(int status, String terms, @Nullable String detail) {
    var problem = JsonNodeFactory.instance.objectNode().put("status", status).put("detail", detail);
    var target = path + "?status=" + status + "&lease=" + call.lease() + terms;
    var body = detail == null ? new byte[0] : JsonValues.print(problem);
    return new Request("POST", target, "application/json", body, TO_ANSWER, call.workflowId());
  }

  /**
   * Posts an outcome until the cluster decides about it, and says whether it was refused for its
   * form. A round lasts for the client's patience. One that begins after the lease has ended, or
   * after the worker was told to stop, is the last.
   */
  private boolean isRefused(Request outcome) {
    while (true) {
      boolean isLast = call.isCancelled() || closing.isDone() || requests.nodes().isClosed();
      try {
        requests.askForResponse(outcome).join(); // A handler may leave its thread interrupted.
        return false;
      } catch (CompletionException e) {
        var why = Futures.causeOf(e).getMessage();
        if (Futures.causeOf(e) instanceof RefusedException refused) {
          if (refused.status() != 410) {
            Worker.LOG.log(ERROR, () -> "The outcome of " + this + " is refused. " + why);
          }
          return refused.status() == 400 || refused.status() == 413;
        } else if (isLast) {
          Worker.LOG.log(ERROR, () -> "The outcome of " + this + " may be lost. " + why);
          return false;
        }
        Worker.LOG.log(WARNING, () -> "The outcome of " + this + " is posted again. " + why);
        Worker.pauseAfterTrouble(closing);
      }
    }
  }

  /** A try is short, so that a frozen node leaves time to ask the next. */
  private void beat() {
    if (over || requests.nodes().isClosed()) {
      return;
    }
    var timeout = Collections.min(List.of(betweenBeats.dividedBy(2), TO_ANSWER));
    var target = path + "/heartbeat?lease=" + call.lease();
    var sent = requests.askAsync(call.workflowId(), "POST", target, null, timeout, JsonNode.class);
    Futures.whenDone(
        sent.handle(
            (granted, failure) -> {
              if (failure != null
                  && Futures.causeOf(failure) instanceof RefusedException refused
                  && refused.status() == 410) {
                call.cancel();
              } else if (failure != null && !over) {
                var why = Futures.causeOf(failure).getMessage();
                Worker.LOG.log(WARNING, () -> "A heartbeat of " + this + " has failed. " + why);
              }
              return granted;
            }),
        () -> {
          if (!call.isCancelled()) {
            Pool.PRIVATE.after(betweenBeats, this::beat);
          }
        });
  }

  @Override
  public String toString() {
    return call.operation() + " for the workflow " + call.workflowId();
  }
}
