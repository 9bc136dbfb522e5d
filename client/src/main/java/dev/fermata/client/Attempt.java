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
import org.jspecify.annotations.Nullable;

/** Runs one claimed call, and keeps its lease until the cluster has its outcome. */
final class Attempt {
  private final Requests requests;
  private final PulledCall call;
  private final Duration betweenBeats;
  private final String path;
  private volatile boolean over;

  Attempt(Requests requests, PulledCall call, Duration lease) {
    this.requests = requests;
    this.call = call;
    this.betweenBeats = lease.dividedBy(3);
    this.path = "/v1/replies/" + encode(call.replyToken());
  }

  void run(Worker.Handler<JsonNode> handler) {
    Futures.after(betweenBeats, this::beat);
    try {
      post(outcomeOf(handler));
    } catch (RefusedException e) {
      if (e.status() == 400 || e.status() == 413) {
        Worker.LOG.log(ERROR, () -> "The answer to " + this + " is refused. " + e.getMessage());
        failUnlessEnded(new AttemptFailedException(500, "Its answer was refused."));
      }
    } finally {
      over = true;
    }
  }

  private Request outcomeOf(Worker.Handler<JsonNode> handler) {
    try {
      var answer = handler.handle(call.body(), call);
      return call.isDeferred() ? response(202, "", null) : answer(answer);
    } catch (AttemptFailedException failed) {
      return failure(failed);
    } catch (Exception e) {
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
    long seconds = failed.retryAfter().plusNanos(999_999_999).toSeconds();
    var terms = (seconds > 0 ? "&retryAfter=" + seconds : "") + "&busy=" + failed.isBusy();
    return response(failed.status(), terms, String.valueOf(failed.getMessage()));
  }

  private Request response(int status, String terms, @Nullable String detail) {
    var problem = JsonNodeFactory.instance.objectNode().put("status", status).put("detail", detail);
    var target = path + "?status=" + status + "&lease=" + call.lease() + terms;
    var body = detail == null ? new byte[0] : JsonValues.print(problem);
    return new Request("POST", target, "application/json", body, TO_ANSWER, call.workflowId());
  }

  /** Gives up after the client's patience. The call's lease then runs out. */
  private void post(Request outcome) {
    try {
      Futures.block(requests.askForResponse(outcome));
    } catch (IllegalStateException e) {
      Worker.LOG.log(WARNING, () -> "The outcome of " + this + " may be lost. " + e.getMessage());
    }
  }

  private void failUnlessEnded(AttemptFailedException failed) {
    try {
      post(failure(failed));
    } catch (RefusedException ended) {
      call.cancel();
    }
  }

  /** A try is short, so that a frozen node leaves time to ask the next. */
  private void beat() {
    if (over) {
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
              }
              return granted;
            }),
        () -> {
          if (!call.isCancelled()) {
            Futures.after(betweenBeats, this::beat);
          }
        });
  }

  @Override
  public String toString() {
    return call.operation() + " for the workflow " + call.workflowId();
  }
}
