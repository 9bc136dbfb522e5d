package dev.fermata.cli.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tidewell's services, written from the contract alone. Quotes and credit are answered at once. The
 * approver says 202, and leaves the answer to the test. A supplier named "flaky" hangs up on its
 * first request, one named "failing" says 500, and one named "slow" says 202.
 */
final class FakeServices implements AutoCloseable {
  record Call(String path, Headers headers, JsonNode body) {
    String header(String name) {
      return headers.getFirst(name);
    }
  }

  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 512);
  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private final Map<String, CompletableFuture<String>> tokens = new ConcurrentHashMap<>();

  FakeServices() throws IOException {
    server.createContext("/", this::serve);
    server.start();
  }

  String url(String service) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + service;
  }

  /** Waits until the approver has been asked, and gives the path for its answer. */
  String approvalPath(String order) {
    return "/v1/replies/" + token(order).join();
  }

  String slowQuotePath(String order) {
    return "/v1/replies/" + token(order + "/quote").join();
  }

  List<Call> calls(String order) {
    return calls.stream().filter(call -> call.body().path("order").asText().equals(order)).toList();
  }

  List<Call> quotes(String order, String supplier) {
    return calls(order).stream()
        .filter(call -> call.body().path("supplier").asText().equals(supplier))
        .toList();
  }

  private CompletableFuture<String> token(String call) {
    return tokens.computeIfAbsent(call, _ -> new CompletableFuture<>());
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      var body = Http.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      var call = new Call(exchange.getRequestURI().getPath(), exchange.getRequestHeaders(), body);
      calls.add(call);
      var order = body.path("order").asText();
      switch (call.path()) {
        case "/supplier/quote" -> quote(exchange, order, body.path("supplier").asText());
        case "/credit/check" -> answer(exchange, 200, "{'ref': 'credit', 'ok': true}");
        case "/approver/approve" -> {
          answer(exchange, 202, "{}");
          token(order).complete(call.header("Fermata-Reply-Token"));
        }
        default -> answer(exchange, 200, "{}");
      }
    }
  }

  private void quote(HttpExchange exchange, String order, String supplier) throws IOException {
    if (supplier.equals("slow")) {
      answer(exchange, 202, "{}");
      token(order + "/quote")
          .complete(exchange.getRequestHeaders().getFirst("Fermata-Reply-Token"));
    } else if (supplier.equals("failing")) {
      answer(exchange, 500, "out to lunch");
    } else if (!supplier.equals("flaky") || quotes(order, supplier).size() > 1) {
      int amount = 100 * supplier.length();
      answer(exchange, 200, "{'ref': '%s', 'amount': %d, 'terms': ''}".formatted(supplier, amount));
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    var bytes = body.replace('\'', '"').getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
