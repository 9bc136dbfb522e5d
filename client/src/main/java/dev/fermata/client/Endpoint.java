package dev.fermata.client;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** One node as the client sees it: its URL, and what its readiness probe said last. */
final class Endpoint {
  static final Duration BETWEEN_PROBES = Duration.ofMillis(500);
  private static final Request PROBE = Request.get("/health/ready", Transport.TO_CONNECT);
  private static final Request PING = Request.get("/health/live", Transport.TO_CONNECT);

  /**
   * Without a connection, the JDK opens one for each request. So unless the node has just answered,
   * only this many are sent at once, and the rest of a burst waits for one HTTP/2 connection.
   */
  private static final int MAX_CONNECTING = 8;

  final String url;
  private final Transport transport;

  /** The open first tries that another node could answer as well. */
  private final Set<CompletableFuture<?>> shortcuts = ConcurrentHashMap.newKeySet();

  private final SilenceDetector silence;

  private final Semaphore connecting = new Semaphore(MAX_CONNECTING);
  private CompletableFuture<?> connection = CompletableFuture.completedFuture(null);

  /** Until when the last response shows a connection. The JDK does not say when one ends. */
  private volatile long connectedUntilNanos = System.nanoTime();

  private volatile boolean ready;

  /** Whether a probe is under way, or has ended too recently for another. */
  private final AtomicBoolean probing = new AtomicBoolean();

  Endpoint(String url, Transport transport) {
    this.url = url;
    this.transport = transport;
    silence =
        new SilenceDetector(transport.pool, () -> !shortcuts.isEmpty(), this::ping, this::leave);
  }

  CompletableFuture<HttpResponse<byte[]>> send(Request request) {
    if (connectedUntilNanos - System.nanoTime() > 0) {
      return sendNow(request);
    }
    if (!connecting.tryAcquire()) {
      // It fails unsent if the connection does. The copy keeps its cancel from the others.
      return Futures.flatMap(connection().copy(), any -> send(request));
    }
    var response = sendNow(request);
    Futures.whenDone(response, connecting::release);
    return response;
  }

  private CompletableFuture<HttpResponse<byte[]>> sendNow(Request request) {
    var response = transport.send(url, request);
    var noted =
        response.whenComplete(
            (received, failure) -> {
              connectedUntilNanos =
                  System.nanoTime() + (failure == null ? BETWEEN_PROBES.toNanos() : 0);
              if (failure == null) {
                silence.onResponse();
              }
            });
    Futures.whenDone(noted, () -> response.cancel(true));
    return noted;
  }

  /**
   * Completes once a short request has opened a connection that others can share, or has failed.
   */
  private synchronized CompletableFuture<?> connection() {
    if (connection.isDone()) {
      connection = sendNow(PROBE.withTimeout(Transport.TO_CONNECT_WITH_TLS));
    }
    return connection;
  }

  /**
   * Sends a request that another node could answer as well. It is cancelled if this node stops
   * answering its probes, so that a frozen node does not hold it until its timeout.
   */
  @SuppressWarnings("CollectionUndefinedEquality") // A future is known by its identity.
  CompletableFuture<HttpResponse<byte[]>> sendShortcut(Request request) {
    var response = send(request);
    shortcuts.add(response);
    Futures.whenDone(response, () -> shortcuts.remove(response));
    silence.watch();
    keepProbing();
    return response;
  }

  /** Whether it has passed its last probe and failed no request since. Starts a probe if due. */
  boolean isReady() {
    keepProbing();
    return ready;
  }

  /** Like {@link #isReady}, but starts no probe. */
  boolean wasReady() {
    return ready;
  }

  void markFailed() {
    ready = false;
  }

  CompletableFuture<Boolean> probe() {
    return timed(PROBE)
        .handle(
            (response, failure) -> {
              ready = response != null && response.statusCode() == 200;
              if (response == null) {
                leave();
              }
              return ready;
            });
  }

  private CompletableFuture<HttpResponse<byte[]>> timed(Request probe) {
    long sentAtNanos = System.nanoTime();
    return sendNow(probe)
        .thenApply(
            response -> {
              silence.onProbed(System.nanoTime() - sentAtNanos);
              return response;
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The detector hears of its answer.
  private void ping() {
    timed(PING);
  }

  private void leave() {
    markFailed();
    shortcuts.forEach(open -> open.cancel(true));
  }

  private void keepProbing() {
    if (probing.compareAndSet(false, true)) {
      Futures.whenDone(probe(), () -> transport.pool.after(BETWEEN_PROBES, this::endPause));
    }
  }

  private void endPause() {
    probing.set(false);
    if (!shortcuts.isEmpty()) {
      keepProbing();
    }
  }
}
