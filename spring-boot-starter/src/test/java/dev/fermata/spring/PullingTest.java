package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.builder.SpringApplicationBuilder;

/** The beans of {@link StarterTest}, in an application that has no web server and no secret. */
class PullingTest {
  private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();

  @Test
  void itsBeansServeTheCallsThatItClaims() throws Exception {
    var threads = Executors.newCachedThreadPool();
    var node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    node.createContext("/v1/services/billing/claims/", this::claim);
    node.createContext("/v1/replies/", this::reply);
    node.setExecutor(threads);
    node.start();
    var application =
        new SpringApplicationBuilder(StarterTest.Application.class, StarterTest.Billing.class)
            .web(WebApplicationType.NONE)
            .properties("spring.main.banner-mode=off", "logging.level.root=off")
            .properties("fermata.pull.enabled=true")
            .properties("fermata.urls=http://127.0.0.1:" + node.getAddress().getPort())
            .run();
    try {
      assertThat(replyTo("bill", "{'total': 1.50, 'due': '2030-01-01T00:00:00Z', 'tags': []}"))
          .startsWith("status=200 ")
          .contains("\"total\":1.50", "\"key\":\"k1\"", "\"workflow\":\"po\"");
      assertThat(replyTo("slow/approve", "{'kind': ''}")).startsWith("status=202&lease=l1");
      assertThat(replyTo("bill", "{'total': 'much'}")).startsWith("status=400&lease=l1");
      assertThat(replyTo("fail", "{'kind': 'spring'}")).startsWith("status=409&").contains("taken");
      assertThat(replyTo("fail", "{'kind': 'bug'}"))
          .startsWith("status=500&")
          .doesNotContain("hunter2");
    } finally {
      application.close();
      node.stop(0);
      threads.shutdownNow();
    }
  }

  private String replyTo(String operation, String body) throws InterruptedException {
    calls.add(
        """
        {'token': 't1', 'lease': 'l1', 'call': 'c1', 'key': 'k1', 'workflow': 'po',
         'namespace': 'default', 'operation': '%s', 'body': %s}"""
            .formatted(operation, body));
    return replies.poll(1, TimeUnit.MINUTES);
  }

  private void claim(HttpExchange exchange) throws IOException {
    try {
      var call = calls.poll(100, TimeUnit.MILLISECONDS);
      respond(exchange, "{'calls': " + (call == null ? List.of() : List.of(call)) + "}");
    } catch (InterruptedException stopped) {
      exchange.close();
    }
  }

  private void reply(HttpExchange exchange) throws IOException {
    var body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    replies.add(exchange.getRequestURI().getQuery() + " " + body);
    respond(exchange, "{}");
  }

  private static void respond(HttpExchange exchange, String json) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    exchange.close();
  }
}
