package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.api.Http;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker against a node that hands out what a test gives it. */
@Timeout(60)
class WorkerTest {
  record Refund(
      long order,
      String reason,
      @Http.Query Map<String, String> rest,
      @Http.Query("amount") Optional<BigDecimal> cents,
      @Http.Query List<Integer> lines,
      @Http.Header("X-Dry-Run") boolean dryRun) {}

  record Plain(String reason) {}

  private static final String REFUND =
      """
      'operation': 'orders/{order}/refunds', 'body': {'reason': 'late'}, 'headers': {'x-dry-run': 'false'},
      'target': 'orders/17/refunds?amount=10.50&lines=1&lines=2&note=a%20%2B%26'""";

  private static final String JOB = "'operation': 'job', 'body': {}";

  private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> endings = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();
  private final Semaphore heartbeats = new Semaphore(0);
  private final AtomicInteger postsToTurnAway = new AtomicInteger();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final Client client;

  WorkerTest() throws IOException {
    node.createContext("/v1/services/", this::claim);
    node.createContext("/v1/replies/", this::reply);
    node.setExecutor(threads);
    node.start();
    var urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
    client = Client.of(urls, Duration.ZERO, Credentials.NONE);
  }

  @AfterEach
  void stop() {
    client.close();
    node.stop(0);
    threads.shutdownNow();
  }

  @Test
  void aHandlerGetsThePathTheQueryAndTheHeadersInItsRecord() throws Exception {
    worker().on("orders/{order}/refunds", Refund.class, (it, call) -> it.toString()).start();

    var sent =
        new Refund(
            17,
            "late",
            Map.of("note", "a +&"),
            Optional.of(new BigDecimal("10.50")),
            List.of(1, 2),
            false);
    assertThat(replyTo(REFUND)).isEqualTo("status=200&format=text " + sent);
  }

  @Test
  void aHandlerWhoseRecordWouldDropThemIsNotCalled() throws Exception {
    worker().on("orders/{order}/refunds", Plain.class, (it, call) -> it).start();

    assertThat(replyTo(REFUND))
        .startsWith("status=400")
        .contains("[amount, lines, note, order, x-dry-run]");
  }

  @Test
  void anErrorFailsTheAttemptAlsoOnAnInterruptedThread() throws Exception {
    Worker.Handler<JsonNode> failing =
        (it, call) -> {
          Thread.currentThread().interrupt();
          throw new StackOverflowError();
        };
    worker().on("job", JsonNode.class, failing).start();

    assertThat(replyTo(JOB)).startsWith("status=500").contains("StackOverflowError");
  }

  @Test
  void anAnswerIsPostedBeyondTheClientsPatience() throws Exception {
    postsToTurnAway.set(2);
    worker().on("job", JsonNode.class, (it, call) -> "done").start();

    assertThat(replyTo(JOB)).endsWith(" done");
  }

  @Test
  void heartbeatsGoOnWhileTheCommonPoolIsFull() throws Exception {
    var released = new Semaphore(0);
    Worker.Handler<JsonNode> greedy =
        (it, call) -> {
          for (int i = 0; i < 1_000; i++) {
            ForkJoinPool.commonPool().execute(released::acquireUninterruptibly);
          }
          heartbeats.drainPermits();
          heartbeats.acquire(3);
          return "done";
        };
    worker().lease(Duration.ofSeconds(1)).on("job", JsonNode.class, greedy).start();

    try {
      assertThat(replyTo(JOB)).endsWith(" done");
    } finally {
      released.release(1_000);
    }
  }

  @Test
  void aFullWorkerThatIsStoppingStillRunsAConfirm() throws Exception {
    var begun = new CountDownLatch(1);
    var unlocked = new CountDownLatch(1);
    Worker.Handler<JsonNode> waiting =
        (it, call) -> {
          begun.countDown();
          unlocked.await();
          return null;
        };
    Worker.Handler<JsonNode> confirm =
        (it, call) -> {
          unlocked.countDown();
          return null;
        };
    var worker =
        worker()
            .concurrency(1)
            .on("job", JsonNode.class, waiting)
            .on("job/confirm", JsonNode.class, confirm)
            .start();
    calls.add(JOB);
    begun.await();
    worker.stopClaiming();
    endings.add(
        "'operation': 'job/confirm', 'ending': true, 'headers': {'tenant': 't'}, 'body': {}");

    worker.close();
    assertThat(replies).containsExactly("status=200 {}", "status=200 {}");
  }

  private Worker.Builder worker() {
    return client.worker("shop");
  }

  private String replyTo(String call) throws InterruptedException {
    calls.add(call);
    return replies.take();
  }

  private void claim(HttpExchange exchange) throws IOException {
    try {
      var source = exchange.getRequestURI().getQuery().contains("endings=true") ? endings : calls;
      var call = source.poll(100, MILLISECONDS);
      var claimed =
          call == null ? "" : "{'token': 't', 'lease': 'l', 'workflow': 'po', " + call + "}";
      respond(exchange, 200, "{'calls': [" + claimed + "]}");
    } catch (InterruptedException stopped) {
      exchange.close();
    }
  }

  private void reply(HttpExchange exchange) throws IOException {
    var body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    if (exchange.getRequestURI().getPath().endsWith("/heartbeat")) {
      heartbeats.release();
    } else if (postsToTurnAway.getAndDecrement() > 0) {
      respond(exchange, 503, "{}");
      return;
    } else {
      replies.add(exchange.getRequestURI().getQuery() + " " + body);
    }
    respond(exchange, 200, "{}");
  }

  private static void respond(HttpExchange exchange, int status, String json) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    exchange.close();
  }
}
