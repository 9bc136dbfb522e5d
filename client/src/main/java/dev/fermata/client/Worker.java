package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.json.CallRequest;
import dev.fermata.client.json.JsonValues;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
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
     * Returns the answer, or null for an empty one. A {@code String} is sent as text. Anything that
     * it throws but an {@link AttemptFailedException} fails the attempt with 500.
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

    /**
     * Serves an operation. A request that does not fit this type fails with 400. So does one with a
     * value in its path, query or headers for which the type has no component, as {@link
     * dev.fermata.api.Http} describes them.
     */
    public <Q> Builder on(String operation, Class<Q> request, Handler<Q> handler) {
      Handler<JsonNode> reading = (claimed, call) -> handler.handle(read(claimed, request), call);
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
      worker.endingClaimer.start();
      return worker;
    }

    private static <Q> Q read(JsonNode claimed, Class<Q> type) {
      try {
        return JsonValues.fromJson(CallRequest.fieldsOf(claimed, type), type);
      } catch (IllegalArgumentException e) {
        throw new AttemptFailedException(400, "The request does not fit: " + e.getMessage());
      }
    }
  }

  static final System.Logger LOG = System.getLogger(Worker.class.getName());

  private static final Duration AFTER_TROUBLE = Duration.ofSeconds(1);

  private final Requests requests;
  private final Map<String, Handler<JsonNode>> handlers;
  private final Duration lease;
  private final Places places;
  private final Claims usualClaims;
  private final Claims endingClaims;
  private final ExecutorService threads;
  private final Thread claimer;
  private final Thread endingClaimer;
  private final CompletableFuture<Void> closing = new CompletableFuture<>();

  private Worker(Builder settings) {
    var service = settings.service;
    requests = new Requests(settings.requests.nodes().forWorkers(), false);
    handlers = Map.copyOf(settings.handlers);
    lease = settings.lease;
    places = new Places(settings.concurrency);
    usualClaims = new Claims(requests, service, lease, false);
    endingClaims = new Claims(requests, service, lease, true);
    threads = Executors.newCachedThreadPool(task -> new Thread(task, "fermata-" + service));
    claimer = new Thread(this::claimUntilClosed, "fermata-" + service + "-claims");
    endingClaimer = new Thread(this::claimEndings, "fermata-" + service + "-endings");
  }

  /** Stops claiming, and returns at once. To end several workers, call this on all, then close. */
  public void stopClaiming() {
    closing.complete(null);
    places.stop();
    usualClaims.stop();
  }

  /**
   * Stops claiming, and returns once the calls that it has claimed are answered. If the cluster
   * takes no answer for as long as the client's patience, this gives that answer up.
   */
  @Override
  public void close() {
    stopClaiming();
    try {
      endingClaimer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void claimUntilClosed() {
    try {
      claim(usualClaims, places::awaitUsual, false);
    } finally {
      places.drainUsual();
      endingClaims.stop();
    }
  }

  private void claimEndings() {
    try {
      claim(endingClaims, places::awaitSpare, true);
    } finally {
      places.drainSpare();
      threads.shutdown();
    }
  }

  private void claim(Claims claims, IntSupplier awaitRoom, boolean isSpare) {
    for (int free = awaitRoom.getAsInt(); free > 0; free = awaitRoom.getAsInt()) {
      claims.next(free).forEach(call -> run(new PulledCall(call), isSpare));
      if (requests.nodes().isClosed()) {
        stopClaiming();
      }
    }
  }

  private void run(PulledCall call, boolean isSpare) {
    Handler<JsonNode> missing =
        (body, any) -> {
          throw new AttemptFailedException(501, "This worker has only " + handlers.keySet() + ".");
        };
    var attempt = new Attempt(requests, call, lease, closing);
    places.change(isSpare, 1);
    threads.execute(
        () -> {
          try {
            attempt.run(handlers.getOrDefault(call.operation(), missing));
          } finally {
            places.change(isSpare, -1);
          }
        });
  }

  /** Waits for a moment, or until the future is done. */
  static void pauseAfterTrouble(CompletableFuture<Void> orUntil) {
    orUntil.copy().completeOnTimeout(null, AFTER_TROUBLE.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
