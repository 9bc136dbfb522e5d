package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/**
 * Sends a request until some node answers it. Every request of the API is safe to repeat, so an
 * unknown outcome just moves on to the next node, with the same bytes.
 */
final class Nodes implements AutoCloseable {
  private static final Duration TO_CONNECT = Duration.ofSeconds(1);
  private static final Duration TO_SHAKE_HANDS = Duration.ofSeconds(3);
  private static final Duration UNTIL_DELAYED = Duration.ofSeconds(2);
  private static final long FIRST_PAUSE_MILLIS = 20;
  private static final int MAX_DOUBLINGS = 6;
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(500);

  /**
   * One request.
   *
   * @param timeout how long one node may take over it
   */
  record Request(String method, String path, String type, byte[] body, Duration timeout) {}

  private final List<String> urls;
  private final Duration patience;
  private final Credentials credentials;
  private final HttpClient http;

  /** The node that answered last, unless it has since said that it is not ready. */
  private final AtomicInteger current = new AtomicInteger();

  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile long probedAtNanos = System.nanoTime();
  private volatile Consumer<String> delayListener = _ -> {};

  Nodes(List<String> urls, Duration patience, Credentials credentials) {
    if (urls.isEmpty() || !urls.stream().allMatch(url -> url.matches("https?://[^/]+/?"))) {
      throw new IllegalArgumentException(
          "Give the URL of at least one node, such as http://127.0.0.1:7100, not " + urls + ".");
    }
    this.urls = urls.stream().map(url -> url.replaceAll("/$", "")).toList();
    this.patience = patience;
    this.credentials = credentials;
    boolean tls = urls.stream().anyMatch(Nodes::isTls);
    var builder = HttpClient.newBuilder().connectTimeout(tls ? TO_SHAKE_HANDS : TO_CONNECT);
    if (tls && credentials.authority() != null) {
      builder.sslContext(Credentials.trusting(credentials.authority()));
    }
    this.http = builder.build();
  }

  private static boolean isTls(String url) {
    return url.startsWith("https:");
  }

  void onDelay(Consumer<String> listener) {
    delayListener = listener;
  }

  byte[] ask(Request request) {
    try {
      return persist(request);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnknownOutcomeException("This thread was interrupted.");
    }
  }

  private byte[] persist(Request request) throws InterruptedException {
    long began = System.nanoTime();
    boolean told = false;
    probeIfDue();
    for (int tries = 1; ; tries++) {
      int node = current.get();
      long pauseMillis = pauseAfter(tries);
      String trouble;
      try {
        var response = send(urls.get(node), request);
        int status = response.statusCode();
        if (status / 100 == 2) {
          return response.body();
        }
        if (status / 100 == 4 && status != 429) {
          throw new RefusedException(status, detail(response));
        }
        trouble = detail(response);
        if (status == 429) {
          pauseMillis += retryAfterMillis(response);
        }
      } catch (IOException e) {
        trouble = explain(e);
      }
      trouble = urls.get(node) + ": " + trouble;
      current.compareAndSet(node, (node + 1) % urls.size());
      var spent = Duration.ofNanos(System.nanoTime() - began);
      if (tries >= urls.size() && spent.plusMillis(pauseMillis).compareTo(patience) > 0) {
        throw new UnknownOutcomeException(trouble);
      }
      if (!told && spent.compareTo(UNTIL_DELAYED) > 0) {
        told = true;
        delayListener.accept(trouble);
      }
      Thread.sleep(pauseMillis);
    }
  }

  /** Asks in the background whether the current node is ready, and moves on to one that is. */
  private void probeIfDue() {
    if (urls.size() > 1
        && System.nanoTime() - probedAtNanos > BETWEEN_PROBES.toNanos()
        && probing.compareAndSet(false, true)) {
      probe(current.get(), 0);
    }
  }

  private void probe(int first, int tried) {
    int node = (first + tried) % urls.size();
    var request = HttpRequest.newBuilder(URI.create(urls.get(node) + "/health/ready"));
    var _ =
        http.sendAsync(request.timeout(TO_CONNECT).build(), BodyHandlers.discarding())
            .whenComplete(
                (response, _) -> {
                  boolean ready = response != null && response.statusCode() == 200;
                  if (ready) {
                    current.compareAndSet(first, node);
                  }
                  if (ready || tried + 1 == urls.size()) {
                    probedAtNanos = System.nanoTime();
                    probing.set(false);
                  } else {
                    probe(first, tried + 1);
                  }
                });
  }

  private static String explain(IOException failure) {
    return switch (failure) {
      case ConnectException _ -> "Nothing listens there. Is the cluster up?";
      case HttpTimeoutException _ -> "It did not answer in time.";
      case SSLHandshakeException e ->
          e.getMessage() + ". Is the client given this cluster's authority.pem?";
      case SSLException e -> e.getMessage() + " A node without --security speaks http.";
      default ->
          "It hung up (%s). A node does so at its peer port, and to http if it is secured."
              .formatted(failure.getMessage());
    };
  }

  /** Each node is tried at once. Only when all have failed does it pause, and longer each time. */
  private long pauseAfter(int tries) {
    if (tries % urls.size() != 0) {
      return 0;
    }
    long most = FIRST_PAUSE_MILLIS << Math.min(tries / urls.size(), MAX_DOUBLINGS);
    return ThreadLocalRandom.current().nextLong(most / 2, most);
  }

  private static long retryAfterMillis(HttpResponse<?> response) {
    var seconds = response.headers().firstValue("Retry-After").filter(s -> s.matches("[0-9]{1,4}"));
    return 1000 * Long.parseLong(seconds.orElse("1"));
  }

  private HttpResponse<byte[]> send(String url, Request request)
      throws IOException, InterruptedException {
    var built =
        HttpRequest.newBuilder(URI.create(url + request.path()))
            .method(request.method(), BodyPublishers.ofByteArray(request.body()))
            .header("Content-Type", request.type())
            .timeout(request.timeout());
    if (credentials.token() != null && isTls(url)) {
      built.header("Authorization", "Bearer " + credentials.token());
    }
    return http.send(built.build(), BodyHandlers.ofByteArray());
  }

  private static String detail(HttpResponse<byte[]> response) {
    try {
      return Requests.JSON
          .readTree(response.body())
          .path("detail")
          .asText("HTTP " + response.statusCode());
    } catch (IOException _) {
      return "HTTP %d: %.200s".formatted(response.statusCode(), new String(response.body(), UTF_8));
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
