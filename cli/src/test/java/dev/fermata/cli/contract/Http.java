package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Plain requests, each to the next node and repeated only after a 429. Bodies may use ' for ". */
final class Http {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Response(HttpResponse<String> raw) {
    /** The body, which must have come with this status. */
    JsonNode is(int status) {
      assertThat(raw.statusCode()).as(raw.request().uri() + ": " + raw.body()).isEqualTo(status);
      return parse(raw.body());
    }

    /** The detail of what must be a problem document with this status. */
    String isProblem(int status) {
      var problem = is(status);
      assertThat(raw.headers().firstValue("content-type")).hasValue("application/problem+json");
      assertThat(problem.path("status").asInt()).isEqualTo(status);
      assertThat(problem.path("title").asText()).isNotBlank();
      assertThat(problem.path("detail").asText()).isNotBlank();
      return problem.path("detail").asText();
    }
  }

  private final List<String> urls;
  private final HttpClient client;
  private final AtomicInteger turn = new AtomicInteger();

  Http(List<String> urls, HttpClient.Version version) {
    this.urls = urls;
    this.client = HttpClient.newBuilder().version(version).build();
  }

  static JsonNode json(String text) {
    return parse(text.replace('\'', '"'));
  }

  static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds a new stamp to the path of an operator's change. */
  String stamped(String path) {
    return withStamp(path, post("/v1/stamps", "").is(200));
  }

  static String withStamp(String path, JsonNode stamp) {
    return path + (path.contains("?") ? "&" : "?") + "stamp=" + stamp.required("stamp").asText();
  }

  Response get(String path) {
    return send("GET", path, "").join();
  }

  Response put(String path, String body) {
    return send("PUT", path, body).join();
  }

  Response post(String path, String body) {
    return send("POST", path, body).join();
  }

  Response delete(String path) {
    return send("DELETE", path, "").join();
  }

  CompletableFuture<Response> send(String method, String path, String body, String... headers) {
    var url = urls.get(turn.getAndIncrement() % urls.size());
    var request =
        HttpRequest.newBuilder(URI.create(url + path))
            .method(method, BodyPublishers.ofString(body.replace('\'', '"')))
            .timeout(Duration.ofSeconds(90));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return send(request.build());
  }

  /** The contract allows a 429 at any time, and a busy test machine brings one about. */
  private CompletableFuture<Response> send(HttpRequest request) {
    return client
        .sendAsync(request, BodyHandlers.ofString())
        .thenCompose(
            response -> {
              if (response.statusCode() != 429) {
                return CompletableFuture.completedFuture(new Response(response));
              }
              long seconds = response.headers().firstValueAsLong("Retry-After").orElseThrow();
              var later = CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS);
              return CompletableFuture.supplyAsync(() -> request, later).thenCompose(this::send);
            });
  }

  Response upload(String path, Path file) throws IOException {
    var request =
        HttpRequest.newBuilder(URI.create(urls.getFirst() + path))
            .POST(BodyPublishers.ofFile(file));
    return new Response(client.sendAsync(request.build(), BodyHandlers.ofString()).join());
  }

  JsonNode transact(String id, String body) {
    return put("/v1/transactions/" + id, body).is(200);
  }

  JsonNode read(String queries) {
    return post("/v1/reads", "{'queries': [" + queries + "]}").is(200);
  }

  JsonNode ending(String id) {
    return get("/v1/workflows/" + id + "?wait=60s").is(200);
  }
}
