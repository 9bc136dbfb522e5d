package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A node that answers every request about a workflow alike, and can be made to misbehave. */
final class FakeNode implements AutoCloseable {
  static final String NEVER_ANSWERED = "/never";

  final String url;
  final AtomicInteger asked = new AtomicInteger();
  volatile String cluster = "{}";
  final Queue<Integer> nextCodes = new ConcurrentLinkedQueue<>();
  volatile String lastRequest = "";
  volatile String status;
  volatile boolean ready = true;
  volatile boolean frozen;

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  FakeNode(String name) throws IOException {
    status = "{\"id\": \"a\", \"state\": \"running\", \"worker\": \"" + name + "\"}";
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/health/ready", exchange -> answer(exchange, ready ? 200 : 503, "{}"));
    server.createContext("/health/live", exchange -> answer(exchange, 200, "{}"));
    server.createContext("/v1/map", exchange -> answer(exchange, 200, cluster));
    server.createContext(
        "/",
        exchange -> {
          asked.incrementAndGet();
          lastRequest =
              exchange.getRequestURI()
                  + " "
                  + new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          answer(exchange, Objects.requireNonNullElse(nextCodes.poll(), 200), status);
        });
    server.createContext(NEVER_ANSWERED, exchange -> {});
    server.setExecutor(threads);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void answer(HttpExchange exchange, int code, String body) throws IOException {
    if (!frozen) {
      exchange.sendResponseHeaders(code, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
