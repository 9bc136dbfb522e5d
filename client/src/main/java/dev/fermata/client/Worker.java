package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.encode;
import static java.lang.System.Logger.Level.WARNING;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.json.JsonValues;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves a service that is deployed with {@code --service NAME=pull}, and needs no open port. It
 * claims as many calls as it has threads free, sends their heartbeats, and posts their answers.
 *
 * <pre>{@code
 * try (var worker = client.worker("pdf").on("render", Job.class, (job, call) -> render(job)).start()) {
 *   untilShutdown();
 * }
 * }</pre>
 */
public final class Worker implements AutoCloseable {
  /**
   * The code of one operation.
   *
   * @param <Q> its request
   */
  @FunctionalInterface
  public interface Handler<Q> {
    /**
     * Returns the answer, or null for an empty one. Any exception but an {@link
     * AttemptFailedException} fails the attempt with 500.
     */
    @Nullable Object handle(Q request, PulledCall call) throws Exception;
  }

  /** Says what a worker serves. Get one from {@link Client#worker}. */
  public static final class Builder {
    private final Requests requests;
    private final String service;
    private final Map<String, Handler<JsonNode>> handlers = new LinkedHashMap<>();
    private int concurrency = 16;
    private Duration lease = Duration.ofSeconds(30);

    Builder(Requests requests, String service) {
      this.requests = requests;
      this.service = service;
    }

    /** Serves an operation. A request that does not fit this type fails with 400. */
    public <Q> Builder on(String operation, Class<Q> request, Handler<Q> handler) {
      Handler<JsonNode> reading = (body, call) -> handler.handle(read(body, request), call);
      if (handlers.putIfAbsent(operation, reading) != null) {
        throw new IllegalArgumentException("The operation '" + operation + "' has a handler.");
      }
      return this;
    }

    /** How many calls run at once, from 1 to 1,000. It is 16 unless this is called. */
    public Builder concurrency(int calls) {
      if (calls < 1 || calls > 1_000) {
        throw new IllegalArgumentException("A worker runs from 1 to 1000 calls at once.");
      }
      concurrency = calls;
      return this;
    }

    /**
     * How long after this process has died its calls go to another, from a second to a day. It is
     * 30 s unless this is called. A job may take longer, since heartbeats renew its lease.
     */
    public Builder lease(Duration length) {
      if (length.compareTo(Duration.ofSeconds(1)) < 0 || length.compareTo(Duration.ofDays(1)) > 0) {
        throw new IllegalArgumentException("A lease lasts from a second to a day.");
      }
      lease = length;
      return this;
    }

    /** Begins to claim calls. While the cluster is away or refuses, it logs that and asks on. */
    public Worker start() {
      if (handlers.isEmpty()) {
        throw new IllegalStateException("A worker needs a handler for at least one operation.");
      }
      var worker = new Worker(this);
      worker.claimer.start();
      return worker;
    }

    private static <Q> Q read(JsonNode body, Class<Q> type) {
      try {
        return JsonValues.fromJson(body, type);
      } catch (IllegalArgumentException e) {
        throw new AttemptFailedException(400, "The request does not fit: " + e.getMessage());
      }
    }
  }

  static final System.Logger LOG = System.getLogger(Worker.class.getName());

  private static final Duration LONG_POLL = Duration.ofSeconds(20);
  private static final Duration AFTER_TROUBLE = Duration.ofSeconds(1);

  private final Requests requests;
  private final String service;
  private final Map<String, Handler<JsonNode>> handlers;
  private final Duration lease;
  private final int concurrency;
  private final Semaphore places;
  private final ExecutorService threads;
  private final Thread claimer;
  private final CompletableFuture<Void> closing = new CompletableFuture<>();
  private volatile CompletableFuture<?> poll = closing;
  private String lastTrouble = "";

  private Worker(Builder settings) {
    requests = settings.requests;
    service = settings.service;
    handlers = Map.copyOf(settings.handlers);
    lease = settings.lease;
    concurrency = settings.concurrency;
    places = new Semaphore(concurrency);
    threads = Executors.newCachedThreadPool(task -> new Thread(task, "fermata-" + service));
    claimer = new Thread(this::claimUntilClosed, "fermata-" + service + "-claims");
  }

  /** Stops claiming, and returns once the calls that it has claimed are answered. */
  @Override
  public void close() {
    closing.complete(null);
    poll.cancel(true);
    try {
      claimer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void claimUntilClosed() {
    try {
      while (!closing.isDone()) {
        places.acquireUninterruptibly();
        int free = 1 + places.drainPermits();
        try {
          var calls = closing.isDone() ? null : claim(free);
          for (int i = 0; calls != null && i < calls.size(); i++, free--) {
            run(new PulledCall(calls.get(i)));
          }
        } finally {
          places.release(free);
        }
      }
    } finally {
      places.acquireUninterruptibly(concurrency);
      threads.shutdown();
    }
  }

  /** Repeats one claim until its outcome is known. Null if it got no calls. */
  private @Nullable JsonNode claim(int limit) {
    var path =
        "/v1/services/%s/claims/%s?limit=%d&lease=%dms"
            .formatted(encode(service), UUID.randomUUID(), limit, lease.toMillis());
    while (!closing.isDone()) {
      var asked = ask(path, LONG_POLL);
      poll = asked;
      if (closing.isDone()) {
        asked.cancel(true);
      }
      try {
        var calls = asked.join().path("calls");
        lastTrouble = "";
        return calls;
      } catch (CancellationException closed) {
        break;
      } catch (CompletionException e) {
        var cause = Futures.causeOf(e);
        if (requests.nodes().isClosed()) {
          closing.complete(null);
        }
        pauseAfter(cause);
        if (cause instanceof RefusedException) {
          return null;
        }
      }
    }
    // The poll that was cut short may just have got calls, which nobody else would run.
    return ask(path, Duration.ZERO)
        .orTimeout(TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .handle((last, failure) -> last == null ? null : last.path("calls"))
        .join();
  }

  private CompletableFuture<JsonNode> ask(String claim, Duration wait) {
    var path = claim + "&wait=" + wait.toMillis() + "ms";
    return requests.askAsync(null, "PUT", path, null, TO_ANSWER.plus(wait), JsonNode.class);
  }

  private void pauseAfter(Throwable trouble) {
    var text = String.valueOf(trouble.getMessage());
    if (!text.equals(lastTrouble)) {
      LOG.log(WARNING, () -> "Cannot claim calls of '" + service + "', and asks on. " + text);
    }
    lastTrouble = text;
    closing.copy().completeOnTimeout(null, AFTER_TROUBLE.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private void run(PulledCall call) {
    Handler<JsonNode> missing =
        (body, any) -> {
          throw new AttemptFailedException(501, "This worker has only " + handlers.keySet() + ".");
        };
    var attempt = new Attempt(requests, call, lease);
    threads.execute(
        () -> {
          try {
            attempt.run(handlers.getOrDefault(call.operation(), missing));
          } finally {
            places.release();
          }
        });
  }
}
