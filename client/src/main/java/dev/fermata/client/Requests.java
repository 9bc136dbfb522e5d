package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.json.JsonValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes requests and reads answers, as the HTTP API has them.
 *
 * @param continues whether these belong to calls that have begun, and so cannot be turned away
 * @param flow the value of the header Fermata-Flow, or null
 */
record Requests(Nodes nodes, boolean continues, @Nullable String flow) {
  /** How long one node may take over a usual request. */
  static final Duration TO_ANSWER = Duration.ofSeconds(15);

  /** The same, for one that makes it load or run a program. */
  static final Duration TO_WORK = Duration.ofSeconds(90);

  Requests(Nodes nodes, boolean continues) {
    this(nodes, continues, null);
  }

  /** JSON both ways. It blocks. */
  <T> T ask(String method, String path, @Nullable Object body, Duration timeout, Class<T> answer) {
    return Futures.block(askAsync(null, method, path, body, timeout, answer));
  }

  /**
   * JSON both ways. A body that has no JSON is refused at once, and not through the future.
   *
   * @param workflow the one that the request is about, or null
   */
  <T> CompletableFuture<T> askAsync(
      @Nullable String workflow,
      String method,
      String path,
      @Nullable Object body,
      Duration timeout,
      Class<T> answer) {
    var bytes = body == null ? new byte[0] : JsonValues.print(JsonValues.toJson(body));
    var request =
        new Request(method, path, "application/json", bytes, timeout, workflow, flow, false);
    return askAsync(request, answer);
  }

  <T> CompletableFuture<T> askAsync(Request request, Class<T> answer) {
    return Futures.map(askForResponse(request), response -> parse(response.body(), answer));
  }

  CompletableFuture<HttpResponse<byte[]>> askForResponse(Request request) {
    return continues ? nodes.continueWith(request) : nodes.askForResponse(request);
  }

  /** Like {@link #ask}, for an operator's request that must not undo a later one. */
  <T> T change(
      String method, String path, @Nullable Object body, Duration timeout, Class<T> answer) {
    var bytes = body == null ? new byte[0] : JsonValues.print(JsonValues.toJson(body));
    return parse(sendStamped(method, path, "application/json", bytes, timeout), answer);
  }

  /** All tries carry one stamp, by which the cluster knows a try that comes late. */
  byte[] sendStamped(String method, String path, String type, byte[] body, Duration timeout) {
    return Futures.block(sendStampedAsync(method, path, type, body, timeout));
  }

  <T> CompletableFuture<T> changeAsync(String method, String path, Class<T> answer) {
    var sent = sendStampedAsync(method, path, "application/json", new byte[0], TO_ANSWER);
    return Futures.map(sent, body -> parse(body, answer));
  }

  private CompletableFuture<byte[]> sendStampedAsync(
      String method, String path, String type, byte[] body, Duration timeout) {
    long beganNanos = System.nanoTime();
    var separator = path.endsWith("?") ? "" : path.contains("?") ? "&" : "?";
    return Futures.flatMap(
        askAsync(null, "POST", "/v1/stamps", null, TO_ANSWER, JsonNode.class),
        given -> {
          var target = path + separator + "stamp=" + encode(given.required("stamp").asText());
          return nodes.change(new Request(method, target, type, body, timeout, null), beganNanos);
        });
  }

  byte[] send(String method, String path, String type, byte[] body, Duration timeout) {
    return Futures.block(nodes.ask(new Request(method, path, type, body, timeout, null)));
  }

  /** A record that is read from an answer marks each number that may be absent as Omittable. */
  static <T> T parse(byte[] body, Class<T> type) {
    try {
      return JsonValues.fromJson(JsonValues.parse(body), type);
    } catch (IllegalArgumentException e) {
      throw new UncheckedIOException(
          "That is not a Fermata node's answer: " + e.getMessage(), new IOException(e));
    }
  }

  /** Refuses half a surrogate pair, which would become a question mark and join two ids in one. */
  static String encode(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException(
          "An id or a name holds half of a surrogate pair, which is not Unicode.");
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
