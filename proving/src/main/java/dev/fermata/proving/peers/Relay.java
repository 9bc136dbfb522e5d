package dev.fermata.proving.peers;

import dev.fermata.stubs.http.ManyStreams;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.json.JsonObject;
import java.net.URI;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One event loop of a server that has a purchase's HTTP exchanges and nothing else: the submission,
 * the wait, the calls and the approval. It stores nothing and decides nothing, and uses the HTTP
 * library that a node does.
 */
final class Relay {
  private static final int MAX_STREAMS = 1_000_000;
  private static final int HTTP1_CONNECTIONS = 4096;

  @SuppressWarnings("FieldCanBeLocal") // Vert.x closes a client that nothing refers to.
  private final HttpClientAgent agent;

  private final Future<HttpClient> stubs;
  private final Map<String, Pending> purchases;

  private record Pending(CompletableFuture<?> calls, CompletableFuture<Boolean> approval) {}

  private Relay(Vertx vertx, URI url, Map<String, Pending> purchases) {
    var options =
        new HttpClientOptions()
            .setDefaultHost(url.getHost())
            .setDefaultPort(url.getPort())
            .setProtocolVersion(
                url.getScheme().equals("h2c") ? HttpVersion.HTTP_2 : HttpVersion.HTTP_1_1)
            .setHttp2ClearTextUpgrade(false)
            .setHttp2ConnectionWindowSize(ManyStreams.WINDOW_BYTES);
    this.agent =
        vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(HTTP1_CONNECTIONS));
    var address = new HttpConnectOptions().setHost(url.getHost()).setPort(url.getPort());
    this.stubs =
        options.getProtocolVersion() == HttpVersion.HTTP_2
            ? agent.connect(address).onSuccess(ManyStreams::fit).map(connection -> connection)
            : Future.succeededFuture(agent);
    this.purchases = purchases;
  }

  /** Takes the stubs' URL, the first port, and how many loops there are, each with its own port. */
  static void main(String[] args) {
    var vertx = Vertx.vertx(new VertxOptions().setPreferNativeTransport(true));
    var purchases = new ConcurrentHashMap<String, Pending>();
    for (var url : Servers.urls(Integer.parseInt(args[1]), Integer.parseInt(args[2]))) {
      vertx
          .deployVerticle(_ -> new Relay(vertx, URI.create(args[0]), purchases).listen(vertx, url))
          .await();
    }
  }

  private Future<?> listen(Vertx vertx, URI url) {
    var options =
        new HttpServerOptions()
            .setHttp2ConnectionWindowSize(ManyStreams.WINDOW_BYTES)
            .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(MAX_STREAMS));
    return vertx
        .createHttpServer(options)
        .connectionHandler(ManyStreams::fit)
        .requestHandler(request -> request.body().onSuccess(body -> serve(request, body)))
        .listen(url.getPort(), url.getHost());
  }

  private void serve(HttpServerRequest request, Buffer body) {
    var path = request.path();
    var id = path.substring(path.lastIndexOf('/') + 1);
    var response = request.response();
    var pending = purchases.get(id);
    if (pending == null && path.startsWith("/v1/workflows/") && body.length() > 0) {
      begin(id, new JsonObject(body).getJsonObject("input"));
      response.setStatusCode(202).end(status(id, "running"));
    } else if (pending == null) {
      response.end(status(id, "committed")); // A read, or a repeat.
    } else if (path.startsWith("/v1/replies/")) {
      pending.approval().complete(true);
      response.end();
    } else {
      Future.fromCompletionStage(pending.approval().thenCompose(_ -> pending.calls()))
          .onComplete(
              _ -> response.end(status(id, "committed")).onComplete(_ -> purchases.remove(id)));
    }
  }

  private void begin(String id, JsonObject input) {
    var done = new CompletableFuture<Boolean>();
    purchases.put(id, new Pending(done, new CompletableFuture<>()));
    var summary = JsonObject.of("order", id, "buyer", input.getValue("buyer"), "listValue", 1);
    var calls = new ArrayList<Future<Buffer>>();
    calls.add(call(id, "approve", "/approver/approve", summary));
    calls.add(call(id, "check", "/credit/check", summary));
    for (var supplier : input.getJsonArray("suppliers")) {
      var name = ((JsonObject) supplier).getString("name");
      var enquiry = JsonObject.of("order", id, "supplier", name, "lines", input.getValue("lines"));
      calls.add(call(id, name, "/supplier/quote", enquiry));
    }
    Future.join(calls).onComplete(_ -> done.complete(true));
  }

  private Future<Buffer> call(String id, String name, String path, JsonObject body) {
    return stubs
        .compose(client -> client.request(HttpMethod.POST, path))
        .compose(
            request ->
                request
                    .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                    .putHeader("idempotency-key", id + "/" + name)
                    .putHeader("fermata-workflow", id)
                    .putHeader("fermata-reply-token", id)
                    .send(body.toBuffer())
                    .compose(HttpClientResponse::body));
  }

  private static String status(String id, String state) {
    return "{\"id\":\"" + id + "\",\"state\":\"" + state + "\"}";
  }
}
