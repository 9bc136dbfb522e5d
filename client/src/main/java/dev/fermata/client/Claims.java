package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.encode;
import static java.lang.System.Logger.Level.WARNING;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Claims calls for a {@link Worker}, one claim at a time. A try waits for a quarter of the lease
 * and may take as long again, so a response that is lost is asked for again while its leases last.
 */
final class Claims {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

  /** A shorter try might never see a slow cluster's response. */
  private static final Duration SHORTEST_TRY = Duration.ofSeconds(2);

  private final Requests requests;
  private final String service;
  private final String terms;
  private final Duration wait;
  private final Duration toAnswer;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile CompletableFuture<?> poll = stopped;
  private String lastTrouble = "";

  Claims(Requests requests, String service, Duration lease, boolean onlyEndings) {
    this.requests = requests;
    this.service = service;
    terms = "&lease=" + lease.toMillis() + "ms" + (onlyEndings ? "&endings=true" : "");
    var quarter = lease.dividedBy(4);
    wait = Collections.min(List.of(quarter, LONGEST_WAIT));
    toAnswer = Collections.max(List.of(Collections.min(List.of(quarter, TO_ANSWER)), SHORTEST_TRY));
  }

  void stop() {
    stopped.complete(null);
    poll.cancel(true);
  }

  /** Repeats one claim until its outcome is known, and returns its calls. */
  JsonNode next(int limit) {
    var path =
        "/v1/services/%s/claims/%s?limit=%s%s"
            .formatted(encode(service), UUID.randomUUID(), limit, terms);
    while (!stopped.isDone() && !requests.nodes().isClosed()) {
      var asked = ask(path, wait);
      poll = asked;
      if (stopped.isDone()) {
        asked.cancel(true);
      }
      try {
        var calls = asked.join().path("calls");
        lastTrouble = "";
        return calls;
      } catch (CancellationException closed) {
        break;
      } catch (CompletionException e) {
        pauseAfter(Futures.causeOf(e));
        // Repeats of a claim whose response cannot be read would keep its calls leased for ever.
        if (!(Futures.causeOf(e) instanceof UnknownOutcomeException)) {
          return MissingNode.getInstance();
        }
      }
    }
    // The poll that was cut short may just have got calls, which nobody else would run.
    return ask(path, Duration.ZERO)
        .orTimeout(TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .handle((last, failure) -> last == null ? MissingNode.getInstance() : last.path("calls"))
        .join();
  }

  private CompletableFuture<JsonNode> ask(String claim, Duration held) {
    var path = claim + "&wait=" + held.toMillis() + "ms";
    return requests.askAsync(null, "PUT", path, null, toAnswer.plus(held), JsonNode.class);
  }

  private void pauseAfter(Throwable trouble) {
    var text = String.valueOf(trouble.getMessage());
    if (!text.equals(lastTrouble)) {
      Worker.LOG.log(
          WARNING, () -> "Cannot claim calls of '" + service + "', and asks on. " + text);
    }
    lastTrouble = text;
    Worker.pauseAfterTrouble(stopped);
  }
}
