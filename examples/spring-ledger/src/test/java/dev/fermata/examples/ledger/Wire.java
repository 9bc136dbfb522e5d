package dev.fermata.examples.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A proxy between nodes and application. It holds up each workflow at the step that its id ends in.
 */
final class Wire implements AutoCloseable {
  final Set<String> held = ConcurrentHashMap.newKeySet();
  volatile CountDownLatch gate = new CountDownLatch(0);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private final Site site;

  Wire(Site site) throws IOException {
    this.site = site;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext("/", this::pass);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void pass(HttpExchange exchange) throws IOException {
    try (exchange) {
      var headers = exchange.getRequestHeaders();
      var operation = exchange.getRequestURI().getPath().substring(1);
      var step = operation.substring(operation.indexOf('/') + 1);
      var body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      holdUp(headers.getFirst("Fermata-Workflow"), "before-" + step);
      var response =
          site.send(
              operation,
              headers.getFirst("Fermata-Call"),
              headers.getFirst("Fermata-Reply-Token"),
              body);
      if (response.statusCode() < 500) {
        holdUp(headers.getFirst("Fermata-Workflow"), "after-" + step);
      }
      response
          .headers()
          .firstValue("Fermata-Busy")
          .ifPresent(it -> exchange.getResponseHeaders().set("Fermata-Busy", it));
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(response.body().getBytes(UTF_8));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A response that was held up is lost, as it is when its sender dies. */
  private void holdUp(String workflow, String step) throws InterruptedException, IOException {
    if (workflow.endsWith(step) && gate.getCount() > 0) {
      held.add(workflow);
      gate.await();
      if (step.startsWith("after")) {
        throw new IOException("lost");
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
