package dev.fermata.client;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** One node as the client sees it: its URL, and what its readiness probe said last. */
final class Endpoint {
  static final Duration BETWEEN_PROBES = Duration.ofMillis(500);
  private static final Request PROBE = Request.get("/health/ready", Transport.TO_CONNECT);

  /**
   * Until a node has answered, the JDK opens a connection for each request. So only this many are
   * sent at once, and the rest of a burst waits for one HTTP/2 connection.
   */
  private static final int MAX_CONNECTING = 8;

  final String url;
  private final Transport transport;

  /** The open requests that were sent here only to save a hop. */
  private final Set<CompletableFuture<?>> shortcuts = ConcurrentHashMap.newKeySet();

  private final AtomicInteger connecting = new AtomicInteger();
  private CompletableFuture<?> connection = CompletableFuture.completedFuture(null);
  private volatile boolean connected;
  private volatile boolean ready;

  /** Whether a probe is under way, or has ended too recently for another. */
  private final AtomicBoolean probing = new AtomicBoolean();

  Endpoint(String url, Transport transport) {
    this.url = url;
    this.transport = transport;
  }

  CompletableFuture<HttpResponse<byte[]>> send(Request request) {
    if (connected || connecting.incrementAndGet() <= MAX_CONNECTING) {
      return sendNow(request);
    }
    return Futures.then(connection(), () -> sendNow(request));
  }

  private CompletableFuture<HttpResponse<byte[]>> sendNow(Request request) {
    var response = transport.send(url, request);
    Futures.whenDone(
        response,
        () -> {
          connected = !response.isCompletedExceptionally();
          connecting.set(0);
        });
    return response;
  }

  /**
   * Completes once a short request has opened a connection that others can share, or has failed.
   */
  private synchronized CompletableFuture<?> connection() {
    if (connection.isDone()) {
      connection = sendNow(PROBE);
    }
    return connection;
  }

  /**
   * Sends a request that another node could answer as well. It is cancelled if this node stops
   * answering its probes, so that a frozen node holds it for seconds and not until its timeout.
   */
  @SuppressWarnings("CollectionUndefinedEquality") // A future is known by its identity.
  CompletableFuture<HttpResponse<byte[]>> sendShortcut(Request request) {
    var response = send(request);
    shortcuts.add(response);
    Futures.whenDone(response, () -> shortcuts.remove(response));
    keepProbing();
    return response;
  }

  /** Whether it has passed its last probe and failed no request since. Starts a probe if due. */
  boolean isReady() {
    keepProbing();
    return ready;
  }

  void markFailed() {
    ready = false;
  }

  CompletableFuture<Boolean> probe() {
    return sendNow(PROBE)
        .handle(
            (response, failure) -> {
              ready = response != null && response.statusCode() == 200;
              if (response == null) {
                shortcuts.forEach(open -> open.cancel(true));
              }
              return ready;
            });
  }

  private void keepProbing() {
    if (probing.compareAndSet(false, true)) {
      Futures.whenDone(probe(), () -> Futures.after(BETWEEN_PROBES, this::endPause));
    }
  }

  private void endPause() {
    probing.set(false);
    if (!shortcuts.isEmpty()) {
      keepProbing();
    }
  }
}
