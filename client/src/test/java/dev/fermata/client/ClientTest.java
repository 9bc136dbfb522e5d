package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ClientTest {
  private static final String RUNNING = "{\"id\": \"a/b c\", \"state\": \"running\"}";
  private static final int HANG_UP = 0;

  private final List<HttpServer> nodes = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  private final List<String> queries = new CopyOnWriteArrayList<>();
  private final List<String> flows = new CopyOnWriteArrayList<>();
  private final List<Boolean> repeats = new CopyOnWriteArrayList<>();

  private String node(int status, String body) throws IOException {
    return node(status, body, true);
  }

  private String node(int status, String body, boolean ready) throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/health/ready",
        exchange -> {
          exchange.sendResponseHeaders(ready ? 200 : 503, -1);
          exchange.close();
        });
    server.createContext("/v1/map", HttpExchange::close);
    server.createContext(
        "/",
        exchange -> {
          var sent = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          requests.add(exchange.getRequestURI().getRawPath() + " " + sent);
          queries.add(String.valueOf(exchange.getRequestURI().getRawQuery()));
          flows.add(String.valueOf(exchange.getRequestHeaders().getFirst("Fermata-Flow")));
          repeats.add(exchange.getRequestHeaders().containsKey("Fermata-Repeat"));
          if (status != HANG_UP) {
            exchange.getResponseHeaders().add("Retry-After", "1");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
          exchange.close();
        });
    server.start();
    nodes.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.stop(0));
  }

  @Test
  void aStartThatMayHaveBeenAcceptedIsMarkedAsARepeat() throws IOException {
    try (var client = Client.of(List.of(node(503, "{}")), Duration.ofSeconds(1))) {
      assertThatThrownBy(() -> client.start("a", "purchase", Map.of()))
          .isInstanceOf(UnknownOutcomeException.class);
      assertThat(repeats).startsWith(false, true);
    }
  }

  @Test
  void everyTryOfAStartNamesItsFlow() throws IOException {
    try (var client = Client.of(List.of(node(503, "{}"), node(202, RUNNING)))) {
      client.async().inFlow("Stühle\n").start("a", "purchase", Map.of()).join();
      assertThat(flows).containsOnly(Integer.toHexString("Stühle\n".hashCode()));
      client.start("b", "purchase", Map.of());
      assertThat(flows).endsWith("null");
    }
  }

  @Test
  void anUnknownOutcomeIsAskedAgainElsewhereInTheSameWords() throws IOException {
    try (var client = Client.of(List.of(node(HANG_UP, ""), node(503, "{}"), node(202, RUNNING)))) {
      assertThat(client.start("a/b c", "purchase", Map.of("n", 1)).running()).isTrue();
      assertThat(requests)
          .hasSize(3)
          .containsOnly("/v1/workflows/a%2Fb%20c {\"type\":\"purchase\",\"input\":{\"n\":1}}");

      client.status("a/b c");
      assertThat(requests).as("it stays with the node that answered").hasSize(4);
    }
  }

  @Test
  @Timeout(60)
  void aNodeThatAnswersButIsNotReadyIsLeftForOneThatIs() throws Exception {
    var ended = RUNNING.replace("running", "committed");
    var urls = List.of(node(200, RUNNING, false), node(200, RUNNING, false), node(200, ended));
    try (var client = Client.of(urls)) {
      while (client.status("a").running()) {
        Thread.sleep(20);
      }
      assertThat(client.status("a").committed()).isTrue();
    }
  }

  @Test
  void aRefusalIsFinal() throws IOException {
    try (var client =
        Client.of(List.of(node(409, "{\"detail\": \"taken\"}"), node(202, RUNNING)))) {
      assertThatThrownBy(() -> client.start("a", "purchase", null))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.status()).isEqualTo(409))
          .hasMessage("taken");
      assertThat(requests).hasSize(1);
    }
  }

  @Test
  void butNotThatOfAChangeWhoseEarlierTryMayYetTakeEffect() throws IOException {
    var urls = List.of(node(HANG_UP, ""), node(404, "{\"detail\": \"no such workflow\"}"));
    nodes
        .get(0)
        .createContext(
            "/v1/stamps",
            exchange -> {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write("{\"stamp\": \"1\"}".getBytes(UTF_8));
              exchange.close();
            });
    try (var client = Client.of(urls)) {
      assertThatThrownBy(() -> client.admin().pause("a"))
          .isInstanceOf(UnknownOutcomeException.class)
          .hasMessageContaining("no such workflow");
      assertThatThrownBy(() -> client.admin().pause("a")).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void overloadIsWaitedOutForAsLongAsTheNodeAsks() throws IOException {
    try (var client = Client.of(List.of(node(429, "{}"), node(202, RUNNING)))) {
      long began = System.nanoTime();
      client.start("a", "purchase", null);
      assertThat(Duration.ofNanos(System.nanoTime() - began).toSeconds()).isPositive();
    }
  }

  @Test
  void whenPatienceRunsOutTheOutcomeIsUnknown() throws IOException {
    var url = node(503, "{\"detail\": \"no majority\"}");
    try (var client = Client.of(List.of(url), Duration.ofMillis(100))) {
      assertThatThrownBy(() -> client.cancel("a"))
          .isInstanceOf(UnknownOutcomeException.class)
          .hasMessageContaining("no majority");
    }
  }

  @Test
  void silentNodesAreNotAllTriedOncePatienceHasRunOut() throws IOException {
    var untried = node(200, "{}");
    try (var silent = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        var client =
            new Nodes(
                List.of("http://127.0.0.1:" + silent.getLocalPort(), untried),
                Duration.ofMillis(100),
                Credentials.NONE)) {
      assertThat(client.ask(Request.get("/", Duration.ofSeconds(4))))
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withCauseInstanceOf(UnknownOutcomeException.class);
    }
  }

  @Test
  void aSilentNodeDoesNotHoldACallBeyondItsPatience() throws IOException {
    try (var silent = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        var client =
            Client.of(
                List.of("http://127.0.0.1:" + silent.getLocalPort()), Duration.ofSeconds(1))) {
      assertThat(client.async().cancel("a"))
          .failsWithin(Duration.ofSeconds(13))
          .withThrowableThat()
          .withCauseInstanceOf(UnknownOutcomeException.class);
    }
  }

  /** Each of the first two tries is held for longer than the patience, and then loses its node. */
  @Test
  void theTimeForWhichAPollWasHeldUsesUpNoPatience() throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", HttpExchange::close);
    server.createContext(
        "/v1/workflows/",
        exchange -> {
          queries.add(exchange.getRequestURI().getRawQuery());
          boolean stops = queries.size() <= 2;
          LockSupport.parkNanos(Duration.ofSeconds(stops ? 3 : 0).toNanos());
          exchange.sendResponseHeaders(stops ? 503 : 200, 0);
          exchange.getResponseBody().write(RUNNING.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    nodes.add(server);
    var url = "http://127.0.0.1:" + server.getAddress().getPort();
    try (var client = Client.of(List.of(url), Duration.ofSeconds(2))) {
      assertThat(client.await("a", Duration.ofSeconds(50)).id()).isEqualTo("a/b c");
    }
    assertThat(Long.parseLong(queries.get(2).replaceAll("\\D", ""))).isBetween(1L, 44_000L);
  }

  @Test
  void aLongDelayIsToldOnceAndInWords() throws IOException {
    var url = node(200, RUNNING);
    stop();
    var told = new ArrayList<String>();
    try (var client = Client.of(List.of(url), Duration.ofSeconds(5))) {
      client.onDelay(told::add);

      assertThatThrownBy(client::cluster).hasMessageContaining("Nothing listens there");
      assertThat(told).containsExactly(url + ": Nothing listens there. Is the cluster up?");
    }
  }

  @Test
  void aFailureIsRepliedWithItsStatus() throws IOException {
    try (var client = Client.of(List.of(node(200, "{}")))) {
      client.replyFailure("t1", 502, Map.of("why", "closed"));
    }
    assertThat(queries).containsExactly("status=502");
    assertThat(requests).containsExactly("/v1/replies/t1 {\"why\":\"closed\"}");
  }
}
