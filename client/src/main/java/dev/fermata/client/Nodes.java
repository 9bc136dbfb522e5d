package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.fermata.client.json.JsonValues;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request until some node answers it. Every request of the API is safe to repeat, so an
 * unknown outcome just moves on to the next node, with the same bytes.
 */
final class Nodes implements AutoCloseable {
  static final int MAX_OPEN_CALLS = 100_000;

  private static final Duration UNTIL_DELAYED = Duration.ofSeconds(2);

  /** Beyond the patience, so that even a short one gets past nodes that are down. */
  private static final Duration FOR_UNTRIED_NODES = Duration.ofSeconds(3);

  /** A try gets this long, however little patience is left. */
  private static final Duration SHORTEST_TRY = Duration.ofSeconds(2);

  /** A poll that fails sooner was refused, and not held. */
  private static final Duration SHORTEST_HOLD = Duration.ofMillis(500);

  private static final Backoff BETWEEN_ROUNDS =
      new Backoff(Duration.ofMillis(20), Duration.ofMillis(800));

  /** A node's URL, or that of a reverse proxy, which may have a path. */
  private static final Pattern URL = Pattern.compile("https?://[^/\\s?#]+(/[^\\s?#]*)?");

  private final List<String> urls;
  private final Credentials credentials;
  private final Duration patience;
  private final int maxOpenCalls;
  private final Transport transport;
  private final Endpoints endpoints;
  private final Set<Call> open = ConcurrentHashMap.newKeySet();
  private volatile Consumer<String> delayListener = trouble -> {};
  private volatile boolean closed;
  private boolean usesAdvertised;
  private @Nullable Nodes forWorkers;

  Nodes(List<String> urls, Duration patience, Credentials credentials) {
    this(urls, patience, credentials, MAX_OPEN_CALLS);
  }

  Nodes(List<String> urls, Duration patience, Credentials credentials, int maxOpenCalls) {
    this(urls, patience, credentials, maxOpenCalls, Pool.COMMON);
  }

  private Nodes(
      List<String> urls, Duration patience, Credentials credentials, int maxOpenCalls, Pool pool) {
    this.urls = List.copyOf(urls);
    this.credentials = credentials;
    this.maxOpenCalls = maxOpenCalls;
    if (urls.isEmpty() || !urls.stream().allMatch(URL.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "Give the URL of at least one node, such as http://127.0.0.1:7100, not " + urls + ".");
    }
    this.patience = patience;
    this.transport =
        new Transport(
            credentials,
            urls.stream().anyMatch(Transport::isTls),
            Transport.UNTIL_RECONNECTING,
            pool);
    this.endpoints =
        new Endpoints(urls.stream().map(url -> url.replaceAll("/+$", "")).toList(), transport);
  }

  void onDelay(Consumer<String> listener) {
    delayListener = listener;
  }

  synchronized void useAdvertisedAddresses() {
    usesAdvertised = true;
    endpoints.useAdvertisedAddresses();
    if (forWorkers != null) {
      forWorkers.useAdvertisedAddresses();
    }
  }

  /**
   * The same nodes, through threads and connections that handlers cannot use up. They are closed
   * with these.
   */
  synchronized Nodes forWorkers() {
    if (closed) {
      return this;
    } else if (forWorkers == null) {
      forWorkers = new Nodes(urls, patience, credentials, MAX_OPEN_CALLS, Pool.PRIVATE);
      if (usesAdvertised) {
        forWorkers.useAdvertisedAddresses();
      }
    }
    return forWorkers;
  }

  /** The body of the first 2xx. Cancelling the future ends the attempts. */
  CompletableFuture<byte[]> ask(Request request) {
    return Futures.map(askForResponse(request), HttpResponse::body);
  }

  /** The same, for a caller who needs the status too. */
  CompletableFuture<HttpResponse<byte[]>> askForResponse(Request request) {
    return admit(new Call(request, System.nanoTime(), false));
  }

  /** The same for a later request of a call. That has had effects, so it never ends as unsent. */
  CompletableFuture<HttpResponse<byte[]>> continueWith(Request request) {
    var call = new Call(request, System.nanoTime(), false);
    call.inDoubt = call.mayHaveWritten = request.workflow() != null;
    return begin(call);
  }

  /**
   * The same for an operator's change, whose patience has been running since this time. Its refusal
   * is final only if no earlier try can still take effect.
   */
  CompletableFuture<byte[]> change(Request request, long beganNanos) {
    return Futures.map(admit(new Call(request, beganNanos, true)), HttpResponse::body);
  }

  private CompletableFuture<HttpResponse<byte[]>> admit(Call call) {
    if (closed) {
      return CompletableFuture.failedFuture(new IllegalStateException("This client is closed."));
    }
    if (open.size() >= maxOpenCalls) {
      return CompletableFuture.failedFuture(
          new RejectedExecutionException(
              "This client has %s calls open, and did not send another. Wait for some to end."
                  .formatted(maxOpenCalls)));
    }
    return begin(call);
  }

  private CompletableFuture<HttpResponse<byte[]>> begin(Call call) {
    open.add(call);
    Futures.whenDone(call.answer, call::end);
    if (closed) {
      call.abandon();
    } else {
      call.begin();
    }
    return call.answer;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    open.forEach(Call::abandon);
    transport.close();
    synchronized (this) {
      if (forWorkers != null) {
        forWorkers.close();
      }
    }
  }

  /** One request and its attempts, of which one is open at a time. */
  private final class Call {
    final CompletableFuture<HttpResponse<byte[]>> answer = new CompletableFuture<>();

    private Request request;

    /** When the patience began to run. The time for which nodes held a poll moves it on. */
    private long beganNanos;

    private long triedAtNanos;
    private volatile Future<?> attempt = answer;

    /** How many of the given nodes were tried. An attempt at the home comes on top of those. */
    private int tries;

    private boolean told;

    /** What a node has last said, which explains more than a last try that was cut short. */
    private String lastSaid = "";

    private final boolean isChange;

    /** Whether a try may have reached a node, and has had no definite answer. */
    private boolean inDoubt;

    /** Whether this is a write, or asks how an earlier one has turned out. */
    private boolean mayHaveWritten;

    Call(Request request, long beganNanos, boolean isChange) {
      this.isChange = isChange;
      this.mayHaveWritten = !request.onlyReads();
      this.beganNanos = beganNanos;
      this.request = request;
    }

    void begin() {
      endpoints
          .begin(request)
          .ifPresentOrElse(
              home -> follow(home, home.sendShortcut(withinPatience())), this::tryNext);
    }

    void abandon() {
      answer.completeExceptionally(new UnknownOutcomeException("The client was closed."));
    }

    void end() {
      open.remove(this);
      attempt.cancel(true);
    }

    private void tryNext() {
      if (!answer.isDone()) {
        tries++;
        var node = endpoints.current();
        follow(node, node.send(withinPatience()));
      }
    }

    /**
     * Cuts a node's usual time to the patience that is left. What the request allows on top of
     * that, such as a poll's wait, stays. No patience at all asks for one whole try.
     */
    private Request withinPatience() {
      var left = Collections.max(List.of(patience.minus(spent()), SHORTEST_TRY));
      if (patience.isZero()
          || left.compareTo(TO_ANSWER) >= 0
          || request.timeout().minus(request.pollWait()).compareTo(TO_ANSWER) < 0) {
        return request;
      }
      return request.withTimeout(request.timeout().minus(TO_ANSWER).plus(left));
    }

    private Duration spent() {
      return Duration.ofNanos(System.nanoTime() - beganNanos);
    }

    private void follow(Endpoint node, CompletableFuture<HttpResponse<byte[]>> response) {
      attempt = response;
      triedAtNanos = System.nanoTime();
      if (answer.isDone()) {
        response.cancel(true);
      }
      response
          .handle(
              (received, failure) -> {
                if (received != null) {
                  onResponse(node, received);
                } else if (Futures.causeOf(failure) instanceof IllegalArgumentException bad) {
                  answer.completeExceptionally(bad);
                } else if (!answer.isDone()) {
                  var cause = Futures.causeOf(failure);
                  inDoubt |=
                      !(cause instanceof ConnectException
                          || cause instanceof HttpConnectTimeoutException);
                  retry(node, Transport.explain(cause), Duration.ZERO);
                }
                return true;
              })
          .exceptionally(answer::completeExceptionally);
    }

    private void onResponse(Endpoint node, HttpResponse<byte[]> response) {
      int status = response.statusCode();
      if (status / 100 == 2) {
        answer.complete(response);
      } else if (status == 412) {
        // A later request has overtaken this one, of which an earlier try may have taken effect.
        answer.completeExceptionally(new UnknownOutcomeException(detail(response)));
      } else if (status / 100 == 4 && status != 429 && status != 408) {
        answer.completeExceptionally(
            inDoubt && !rulesOutEarlierTries(response)
                ? new UnknownOutcomeException(
                    detail(response) + " But an earlier try got no answer, and may take effect.")
                : new RefusedException(status, detail(response), says(response, "recorded")));
      } else {
        inDoubt |= status != 429;
        lastSaid = node.url + ": " + detail(response);
        retry(node, detail(response), status == 429 ? retryAfter(response) : Duration.ZERO);
      }
    }

    /**
     * A token or a grant may have lapsed since an earlier try, and so may the record of it. A
     * proxy's refusal, which has no detail, says nothing of it.
     */
    private boolean rulesOutEarlierTries(HttpResponse<byte[]> refusal) {
      boolean isUnjudged =
          refusal.statusCode() == 401
              || refusal.statusCode() == 403
              || says(refusal, "forgotten")
              || !fieldOf(refusal, "detail").isTextual();
      return !isChange && !(mayHaveWritten && isUnjudged);
    }

    private void retry(Endpoint node, String why, Duration retryAfter) {
      endpoints.failed(node);
      deductWaiting();
      request = inDoubt ? request.repeated() : request;
      var trouble = node.url + ": " + why;
      var pause = Backoff.withJitter(backoff().plus(retryAfter));
      var spent = spent();
      var allowed = tries < endpoints.size() ? patience.plus(FOR_UNTRIED_NODES) : patience;
      if (spent.plus(pause).compareTo(allowed) > 0) {
        var earlier = lastSaid.isEmpty() || lastSaid.equals(trouble) ? "" : " Earlier, " + lastSaid;
        answer.completeExceptionally(new UnknownOutcomeException(trouble + earlier));
        return;
      }
      if (!told && spent.compareTo(UNTIL_DELAYED) > 0) {
        told = true;
        delayListener.accept(trouble);
      }
      transport.pool.after(pause, this::tryNext);
    }

    /** What a failed poll has waited comes off its wait, and not off the patience. */
    private void deductWaiting() {
      var tried = Duration.ofNanos(System.nanoTime() - triedAtNanos);
      if (!patience.isZero() && tried.compareTo(SHORTEST_HOLD) >= 0) {
        var held = Collections.min(List.of(tried, request.pollWait()));
        request = request.afterWaiting(held);
        beganNanos += held.toNanos();
      }
    }

    /** Each node is tried at once. Only when all have failed does it pause, longer each time. */
    private Duration backoff() {
      return tries == 0 || tries % endpoints.size() != 0
          ? Duration.ZERO
          : BETWEEN_ROUNDS.after(tries / endpoints.size() - 1);
    }
  }

  private static Duration retryAfter(HttpResponse<?> response) {
    var seconds = response.headers().firstValue("Retry-After").filter(s -> s.matches("[0-9]{1,4}"));
    return Duration.ofSeconds(Long.parseLong(seconds.orElse("1")));
  }

  private static boolean says(HttpResponse<byte[]> response, String flag) {
    return fieldOf(response, flag).asBoolean();
  }

  private static JsonNode fieldOf(HttpResponse<byte[]> response, String name) {
    try {
      return JsonValues.parse(response.body()).path(name);
    } catch (IllegalArgumentException notJson) {
      return MissingNode.getInstance();
    }
  }

  private static String detail(HttpResponse<byte[]> response) {
    try {
      return JsonValues.parse(response.body())
          .path("detail")
          .asText("HTTP " + response.statusCode());
    } catch (IllegalArgumentException notJson) {
      return "HTTP %d: %.200s".formatted(response.statusCode(), new String(response.body(), UTF_8));
    }
  }
}
