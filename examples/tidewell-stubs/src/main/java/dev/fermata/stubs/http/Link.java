package dev.fermata.stubs.http;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connection to one node. A node that dies silently resets no connection, and a
 * long poll is silent anyway. So the link sends pings, and fails its requests if the pings go
 * unanswered.
 */
final class Link {
  static final long TICK_MILLIS = 100;

  /** Silence is counted in ticks, so that a pause of this process is not held against the node. */
  private static final int USUAL_SILENT_TICKS = 7;

  /** That is 300 to 400 ms, which is a little longer than the Java client waits. */
  private static final int PROMPT_SILENT_TICKS = 3;

  /** A node that has thousands of requests to read gets longer; moving them would only add load. */
  private static final int REQUESTS_A_TICK = 1000;

  private static final double GRACE_FADE = 0.1;

  /** One failed probe may only have met an election. */
  private static final int PROBES_UNTIL_UNREADY = 2;

  private static final Response LOST = new Response(599, "The connection was lost.");

  private final HttpClientAgent client;
  private final HttpConnectOptions address;
  private final ApiPaths apiPaths;
  private final @Nullable String authorization;
  private final Set<Consumer<Response>> waiting = new LinkedHashSet<>();
  private @Nullable Future<HttpClientConnection> connection;

  /** If set, requests go through this, and the connection only pings. */
  private @Nullable HttpClientAgent pool;

  private int maxSilentTicks = USUAL_SILENT_TICKS;
  private boolean suspect;
  private int silentTicks;
  private int failedProbes;
  private boolean probing;

  /**
   * Extra time before the node counts as lost. It doubles each time that happens, since such a node
   * is probably only slow, and then decays.
   */
  private double graceTicks;

  Link(HttpClientAgent client, URI node, ApiPaths apiPaths, @Nullable String token) {
    boolean tls = node.getScheme().equals("https");
    this.authorization = tls && token != null ? "Bearer " + token : null;
    this.apiPaths = apiPaths;
    this.client = client;
    this.address =
        new HttpConnectOptions().setHost(node.getHost()).setPort(node.getPort()).setSsl(tls);
  }

  /** Whether the node was lost and has not been heard from since. */
  boolean isSuspect() {
    return suspect;
  }

  /** Whether it answers, and has not lately said that it is unready. */
  boolean isReady() {
    return !suspect && failedProbes < PROBES_UNTIL_UNREADY;
  }

  void probeReadiness() {
    if (!probing) {
      probing = true;
      send(
          Request.get("/health/ready"),
          response -> {
            probing = false;
            failedProbes =
                response.isUnknown() ? Math.min(failedProbes + 1, PROBES_UNTIL_UNREADY) : 0;
          });
    }
  }

  static boolean isLoss(Response response) {
    return response.status() == LOST.status();
  }

  void leavePromptly() {
    maxSilentTicks = PROMPT_SILENT_TICKS;
  }

  void sendThrough(HttpClientAgent other) {
    pool = other;
  }

  /** Calls back exactly once, with a 5xx if the connection is lost. */
  void send(Request request, Consumer<Response> callback) {
    waiting.add(callback);
    var said = apiPaths.translateRequest(request);
    var options = new RequestOptions().setMethod(said.method()).setURI(said.path());
    if (authorization != null) {
      options.putHeader(HttpHeaders.AUTHORIZATION, authorization);
    }
    if (said.flow() != null) {
      options.putHeader("fermata-flow", said.flow());
    }
    if (said.isRepeat()) {
      options.putHeader("fermata-repeat", "true");
    }
    open(options)
        .compose(stream -> exchange(stream, said.body()))
        .onComplete(
            result -> {
              if (result.succeeded()) {
                heard();
              }
              if (waiting.remove(callback)) {
                callback.accept(
                    result.succeeded()
                        ? apiPaths.translateResponse(request, result.result())
                        : LOST);
              }
            });
  }

  void tick() {
    graceTicks = Math.max(0, graceTicks - GRACE_FADE);
    if (waiting.isEmpty() && !suspect) {
      silentTicks = 0;
    } else if (++silentTicks
        > maxSilentTicks + (int) graceTicks + waiting.size() / REQUESTS_A_TICK) {
      graceTicks += suspect ? 0 : maxSilentTicks + graceTicks;
      lose(connection());
    } else if (silentTicks > 1 || suspect) {
      connection().compose(open -> open.ping(Buffer.buffer(new byte[8]))).onSuccess(_ -> heard());
    }
  }

  private Future<HttpClientRequest> open(RequestOptions options) {
    return pool == null
        ? connection().compose(open -> open.request(options))
        : pool.request(
            options.setHost(address.getHost()).setPort(address.getPort()).setSsl(address.isSsl()));
  }

  private static Future<Response> exchange(HttpClientRequest stream, String body) {
    stream.exceptionHandler(_ -> {}); // The future fails too, and Vert.x would log it otherwise.
    var sent =
        body.isEmpty()
            ? stream.send()
            : stream.putHeader(HttpHeaders.CONTENT_TYPE, "application/json").send(body);
    return sent.compose(
        head -> {
          long retryAfter = head.statusCode() == 429 ? retryAfterSeconds(head) : 0;
          return head.body().map(it -> new Response(head.statusCode(), it.toString(), retryAfter));
        });
  }

  private static long retryAfterSeconds(HttpClientResponse head) {
    var seconds = head.getHeader("retry-after");
    return seconds == null ? 1 : Long.parseLong(seconds);
  }

  private Future<HttpClientConnection> connection() {
    if (connection != null) {
      return connection;
    }
    var opening = client.connect(address);
    connection = opening;
    return opening
        .onSuccess(ManyStreams::fit)
        .onSuccess(open -> open.exceptionHandler(_ -> {}).closeHandler(_ -> lose(opening)))
        .onFailure(_ -> lose(opening));
  }

  private void heard() {
    suspect = false;
    silentTicks = 0;
  }

  private void lose(Future<HttpClientConnection> lost) {
    if (connection != lost) {
      return;
    }
    connection = null;
    suspect = true;
    silentTicks = 0;
    var abandoned = List.copyOf(waiting);
    waiting.clear();
    lost.onSuccess(HttpClientConnection::close);
    abandoned.forEach(callback -> callback.accept(LOST));
  }
}
