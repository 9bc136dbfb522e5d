package dev.fermata.stubs;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.http.NodeAccess;
import io.vertx.core.Vertx;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StubsTest implements StubListener {
  private static final String QUOTE =
      """
      {"order": "po-1", "supplier": "s1", "lines": [{"item": "i", "quantity": 2, "price": 500}]}""";

  private static final long STALL_MICROS = 300_000;

  private final BlockingQueue<Long> lateByMicros = new LinkedBlockingQueue<>();
  private final Vertx vertx = Vertx.vertx();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final BlockingQueue<ReceivedCall> calls = new LinkedBlockingQueue<>();
  private final BlockingQueue<Long> repliesSentAt = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> recorded = new LinkedBlockingQueue<>();
  private final AtomicInteger unknownsLeft = new AtomicInteger();
  private ServerSocket frozenNode;
  private Stubs stubs;

  @BeforeEach
  void startBesideAFrozenNodeAndALiveOne() throws Exception {
    frozenNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    var liveNode =
        vertx
            .createHttpServer()
            .requestHandler(
                request ->
                    request
                        .body()
                        .onSuccess(
                            body -> {
                              boolean probe = request.path().equals("/health/ready");
                              boolean unknown = !probe && unknownsLeft.getAndDecrement() > 0;
                              if (!probe && !unknown) {
                                recorded.add(request.path() + " " + body);
                              }
                              request.response().setStatusCode(unknown ? 503 : 200).end();
                            }))
            .listen(0, "127.0.0.1")
            .await();
    var nodes = List.of(local(liveNode.actualPort()), local(frozenNode.getLocalPort()));
    stubs = Stubs.start("127.0.0.1", 0, 2, nodes, NodeAccess.NONE, this);
  }

  @AfterEach
  void stop() throws Exception {
    stubs.close();
    vertx.close().await();
    frozenNode.close();
  }

  @Test
  void aRepeatIsCountedAndGetsARefOfItsOwn() throws Exception {
    var first = new ObjectMapper().readTree(call("/supplier/quote", "po-1", QUOTE).body());
    var second = new ObjectMapper().readTree(call("/supplier/quote", "po-1", QUOTE).body());

    assertThat(first.path("amount").asLong()).isBetween(900L, 1100L);
    assertThat(first.path("ref")).isNotEqualTo(second.path("ref"));
    assertThat(calls.take().ref()).isEqualTo(first.path("ref").asText());
    assertThat(stubs.requestCounts().requests("key")).isEqualTo(2);
    assertThat(stubs.requestCounts().repeats()).isEqualTo(1);
  }

  @Test
  void aHeldAnswerIsPostedOnReleaseUntilSomeNodeRecordsIt() throws Exception {
    stubs.behave(Service.APPROVER, Behaviour.PROMPT.by(Delivery.HELD).denying(1));
    unknownsLeft.set(3);

    assertThat(call("/approver/approve", "po-1", "{}").statusCode()).isEqualTo(202);
    assertThat(stubs.held()).isEqualTo(1);
    assertThat(stubs.release(_ -> true)).isEqualTo(1);
    assertThat(recorded.take()).startsWith("/v1/replies/token ").contains("\"approved\":false");
  }

  @Test
  void anApprovalWaitsForTheTimeInItsOrdersId() throws Exception {
    stubs.behave(Service.APPROVER, Behaviour.PROMPT.by(Delivery.CALLBACK));
    long due = Clock.LOCAL.now() + 500_000;

    call("/approver/approve", Due.stamp("po-1", due), "{}");
    assertThat(repliesSentAt.take()).isGreaterThanOrEqualTo(due);
  }

  @Test
  void failuresAndBrokenConnectionsAreSetOverHttp() throws Exception {
    behave("credit", "{\"delivery\": \"DIRECT\", \"failureRate\": 1}");
    assertThat(call("/credit/check", "po-1", "{}").statusCode()).isEqualTo(500);

    behave("credit", "{\"delivery\": \"DIRECT\", \"dropRate\": 1}");
    assertThatIOException().isThrownBy(() -> call("/credit/check", "po-1", "{}"));

    assertThat(behave("credit", "{}").statusCode()).isEqualTo(400);
    assertThat(call("/credit/check", "po-1", "not json").statusCode()).isEqualTo(400);
  }

  @Test
  void aRepeatIsDatedByWhenItWasWritten() throws Exception {
    long before = Clock.LOCAL.now();
    long now = System.currentTimeMillis();
    var header =
        "attempt=2, reason=silence, failed=%d, sent=%d, waited=9"
            .formatted(now - 9_000, now - 5_000);
    send(request("/credit/check", "po-1", "{}").header("Fermata-Repeat", header));

    var repeat = Objects.requireNonNull(calls.take().repeat());
    assertThat(repeat.waitedMicros()).isEqualTo(9_000);
    assertThat(repeat.reason()).isEqualTo("silence");
    assertThat(repeat.sentAt() - repeat.failedAt()).isEqualTo(4_000_000);
    assertThat(repeat.sentAt() + 5_000_000)
        .isCloseTo(before, within(Clock.LOCAL.now() - before + 2_000));
  }

  @Test
  void aResponseThatItsLoopHoldsUpIsReportedAsLate() throws Exception {
    call("/credit/check", "slow", "{}");

    assertThat(lateByMicros.take()).isGreaterThanOrEqualTo(STALL_MICROS);
  }

  @Override
  public void visited(ReceivedCall call) {
    calls.add(call);
    if (call.workflow().equals("slow")) {
      Clock.LOCAL.sleepUntil(call.arrivedAt() + STALL_MICROS);
    }
  }

  @Override
  public void respondedLate(ReceivedCall call, long leftAt) {
    lateByMicros.add(leftAt - call.respondedAt());
  }

  @Override
  public void replied(ReceivedCall call, long sentAt, long endedAt, boolean recorded) {
    repliesSentAt.add(sentAt);
  }

  private HttpResponse<String> call(String path, String workflow, String body) throws Exception {
    return send(request(path, workflow, body));
  }

  private HttpRequest.Builder request(String path, String workflow, String body) {
    return HttpRequest.newBuilder(stubs.url().resolve(path))
        .headers("Idempotency-Key", "key", "Fermata-Reply-Token", "token")
        .header("Fermata-Workflow", workflow)
        .POST(ofString(body));
  }

  private HttpResponse<String> behave(String service, String behaviour) throws Exception {
    return send(
        HttpRequest.newBuilder(stubs.url().resolve("/behaviour/" + service))
            .PUT(ofString(behaviour)));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static URI local(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }
}
