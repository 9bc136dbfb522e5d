package dev.fermata.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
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
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Sends one request to one node, once, with the JDK's HTTP client. */
final class Transport implements AutoCloseable {
  static final Duration TO_CONNECT = Duration.ofSeconds(1);
  private static final Duration TO_CONNECT_WITH_TLS = Duration.ofSeconds(3);

  private final Credentials credentials;
  private final HttpClient http;

  Transport(Credentials credentials, boolean tls) {
    this.credentials = credentials;
    var builder = HttpClient.newBuilder().connectTimeout(tls ? TO_CONNECT_WITH_TLS : TO_CONNECT);
    if (tls && credentials.authority() != null) {
      builder.sslContext(Credentials.trusting(credentials.authority()));
    }
    this.http = builder.build();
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
      var heardAtNanos = new AtomicLong(System.nanoTime());
      var response = http.sendAsync(built.build(), headers -> collecting(heardAtNanos));
      // The JDK's timeout ends when the headers arrive.
      cancelOnceStalled(response, heardAtNanos, request.timeout());
      return response;
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static BodySubscriber<byte[]> collecting(AtomicLong heardAtNanos) {
    var body = new ByteArrayOutputStream();
    heardAtNanos.set(System.nanoTime());
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            chunk -> {
              heardAtNanos.set(System.nanoTime());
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

  /** Before Java 21 an HTTP client cannot be closed, and ends when it is garbage. */
  @Override
  public void close() {
    if (Runtime.version().feature() >= 21) {
      try {
        HttpClient.class.getMethod("shutdownNow").invoke(http);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot close the HTTP client", e);
      }
    }
  }
}
