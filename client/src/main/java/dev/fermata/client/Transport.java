package dev.fermata.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Sends one request to one node, once, with the JDK's HTTP client. */
final class Transport implements AutoCloseable {
  static final Duration TO_CONNECT = Duration.ofSeconds(1);
  static final Duration TO_CONNECT_WITH_TLS = Duration.ofSeconds(3);

  /**
   * A node that has sent nothing for so long, and lets a request time out, gets new connections.
   */
  static final Duration UNTIL_RECONNECTING = Duration.ofSeconds(5);

  /** Bounds the addresses that come and go over the years. */
  private static final int MAX_LINKS = 8_192;

  /** To one URL. That is room for all open calls, at the 100 streams that HTTP/2 recommends. */
  private static final int MAX_CONNECTIONS = Nodes.MAX_OPEN_CALLS / 100;

  /**
   * The HTTP client through which a node is reached, and when that node last sent anything.
   *
   * @param renewals how many new clients it has had since then
   */
  private record Link(
      HttpClient http, AtomicLong heardAtNanos, AtomicInteger renewals, Streams streams) {
    Link(HttpClient http, int renewals) {
      this(http, new AtomicLong(System.nanoTime()), new AtomicInteger(renewals), new Streams());
    }
  }

  /**
   * One of the connections to a URL. An HTTP client opens just one over HTTP/2, however few streams
   * a proxy allows on it. So all first ones share a client, and each further one has its own.
   */
  private record Place(String url, int number) {}

  final Pool pool;
  private final Credentials credentials;
  private final Backoff untilReconnecting;
  private final HttpClient.Builder builder;
  private final Map<Place, Link> links = new ConcurrentHashMap<>();
  private volatile HttpClient newest;
  private boolean closed;

  Transport(Credentials credentials, boolean tls) {
    this(credentials, tls, UNTIL_RECONNECTING);
  }

  Transport(Credentials credentials, boolean tls, Duration untilReconnecting) {
    this(credentials, tls, untilReconnecting, Pool.COMMON);
  }

  Transport(Credentials credentials, boolean tls, Duration untilReconnecting, Pool pool) {
    this.pool = pool;
    this.untilReconnecting = new Backoff(untilReconnecting, untilReconnecting.multipliedBy(16));
    this.credentials = credentials;
    this.builder = HttpClient.newBuilder().connectTimeout(tls ? TO_CONNECT_WITH_TLS : TO_CONNECT);
    if (tls && credentials.authority() != null) {
      builder.sslContext(Credentials.trusting(credentials.authority()));
    }
    this.newest = builder.build();
  }

  static boolean isTls(String url) {
    return url.startsWith("https:");
  }

  CompletableFuture<HttpResponse<byte[]>> send(String url, Request request) {
    try {
      var built =
          HttpRequest.newBuilder(URI.create(url + request.path()))
              .method(request.method(), BodyPublishers.ofByteArray(request.body()))
              .header("Content-Type", request.type())
              .timeout(request.timeout());
      if (credentials.token() != null && isTls(url)) {
        built.header("Authorization", "Bearer " + credentials.token());
      }
      if (credentials.namespace() != null) {
        built.header("Fermata-Namespace", credentials.namespace());
      }
      if (request.flow() != null) {
        built.header("Fermata-Flow", request.flow());
      }
      if (request.isRepeat()) {
        built.header("Fermata-Repeat", "true");
      }
      return sendFrom(new Place(url, 0), built.build(), request.timeout());
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Uses the first connection from here on that has room. */
  private CompletableFuture<HttpResponse<byte[]>> sendFrom(
      Place first, HttpRequest request, Duration timeout) {
    for (int number = first.number; number < MAX_CONNECTIONS; number++) {
      var place = new Place(first.url, number);
      var link = linkAt(place);
      if (link.streams.tryOpen()) {
        return Futures.orElse(
            sendOver(place, link, request, timeout),
            link.streams::isRefusal,
            () -> sendFrom(new Place(place.url, place.number + 1), request, timeout));
      }
    }
    return CompletableFuture.failedFuture(new IOException("all its connections are full"));
  }

  private CompletableFuture<HttpResponse<byte[]>> sendOver(
      Place place, Link link, HttpRequest request, Duration timeout) {
    var heardAtNanos = new AtomicLong(System.nanoTime());
    var response = pool.send(link.http, request, headers -> collecting(heardAtNanos, link));
    Futures.whenDone(
        response,
        () -> {
          link.streams.close();
          if (hasTimedOut(response, heardAtNanos, timeout)) {
            reconnectIfSilent(place, link);
          }
        });
    // The JDK's timeout ends when the headers arrive.
    cancelOnceStalled(response, heardAtNanos, timeout);
    return response;
  }

  private Link linkAt(Place place) {
    if (links.size() >= MAX_LINKS) {
      links.clear();
    }
    return links.computeIfAbsent(place, any -> newLink(place, 0));
  }

  private Link newLink(Place place, int renewals) {
    return new Link(place.number == 0 ? newest : builder.build(), renewals);
  }

  /** The JDK's timer may be a little early, and a stalled response is cancelled. */
  private static boolean hasTimedOut(
      CompletableFuture<?> response, AtomicLong heardAtNanos, Duration timeout) {
    return response.isCompletedExceptionally()
        && System.nanoTime() - heardAtNanos.get() >= timeout.toNanos() / 10 * 9;
  }

  /**
   * The JDK keeps an HTTP/2 connection whose requests time out, and cannot be told to close it. So
   * the node is reached through a client that has none to it. The old one ends with its last
   * request.
   */
  private synchronized void reconnectIfSilent(Place place, Link link) {
    int renewals = link.renewals.get();
    long silentNanos = System.nanoTime() - link.heardAtNanos.get();
    if (!closed
        && link.equals(links.get(place))
        && silentNanos >= untilReconnecting.after(renewals).toNanos()) {
      if (link.http.equals(newest)) {
        newest = builder.build();
      }
      links.put(place, newLink(place, renewals + 1));
      if (links.values().stream().noneMatch(other -> other.http.equals(link.http))) {
        shutDown(link.http, "shutdown");
      }
    }
  }

  private static BodySubscriber<byte[]> collecting(AtomicLong heardAtNanos, Link link) {
    var body = new ByteArrayOutputStream();
    Runnable heard =
        () -> {
          heardAtNanos.set(System.nanoTime());
          link.heardAtNanos.set(System.nanoTime());
          link.renewals.set(0);
        };
    heard.run();
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            chunk -> {
              heard.run();
              chunk.ifPresent(body::writeBytes);
            }),
        end -> body.toByteArray());
  }

  /** Cancels a response of which nothing has arrived for so long. A slow link is no fault. */
  private static void cancelOnceStalled(
      CompletableFuture<?> response, AtomicLong heardAtNanos, Duration silence) {
    long leftNanos = silence.toNanos() - (System.nanoTime() - heardAtNanos.get());
    if (leftNanos <= 0) {
      response.cancel(true);
    } else if (!response.isDone()) {
      Futures.whenDone(
          response.copy().orTimeout(leftNanos, NANOSECONDS),
          () -> cancelOnceStalled(response, heardAtNanos, silence));
    }
  }

  static String explain(Throwable failure) {
    if (failure instanceof ConnectException) {
      return "Nothing listens there. Is the cluster up?";
    } else if (failure instanceof HttpTimeoutException
        || failure instanceof CancellationException) {
      return "It did not answer in time.";
    } else if (failure instanceof SSLHandshakeException) {
      return failure.getMessage() + ". Is the client given this cluster's authority.pem?";
    } else if (failure instanceof SSLException) {
      return failure.getMessage() + " A node without --security speaks http.";
    }
    return "It hung up (%s). A node does so at its peer port, and to http if it is secured."
        .formatted(failure.getMessage());
  }

  @Override
  public synchronized void close() {
    closed = true;
    shutDown(newest, "shutdownNow");
    links.values().stream().map(Link::http).distinct().forEach(it -> shutDown(it, "shutdownNow"));
  }

  /** Before Java 21 an HTTP client cannot be closed, and ends when it is garbage. */
  private static void shutDown(HttpClient http, String method) {
    if (Runtime.version().feature() >= 21) {
      try {
        HttpClient.class.getMethod(method).invoke(http);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot close the HTTP client", e);
      }
    }
  }
}
