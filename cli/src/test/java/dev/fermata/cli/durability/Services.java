package dev.fermata.cli.durability;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;

/** Outside services that answer every call with 200, and remember who called what. */
final class Services implements AutoCloseable {
  /** Each is a workflow's id, a space, and a path. */
  final List<String> calls = new CopyOnWriteArrayList<>();

  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 512);

  Services(UnaryOperator<String> answerByPath) throws IOException {
    server.createContext("/", exchange -> serve(exchange, answerByPath));
    server.start();
  }

  String url(String service) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + service;
  }

  private void serve(HttpExchange exchange, UnaryOperator<String> answerByPath) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      var path = exchange.getRequestURI().getPath();
      calls.add(exchange.getRequestHeaders().getFirst("Fermata-Workflow") + " " + path);
      var answer = answerByPath.apply(path).replace('\'', '"').getBytes(UTF_8);
      exchange.sendResponseHeaders(200, answer.length);
      exchange.getResponseBody().write(answer);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
