package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.node.local.LocalCluster;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status.StatusCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes that export their spans to a collector. */
@Timeout(120)
class TracingIT {
  private static final String TRACE = "0af7651916cd43dd8448eb211c80319c";
  private static final String SUBMITTER = "b7ad6b7169203331";
  private static final List<Span> SPANS = new CopyOnWriteArrayList<>();

  @TempDir private static Path dir;
  private static HttpServer collector;
  private static FakeServices services;
  private static LocalCluster cluster;
  private static Http http;
  private static volatile int collectorStatus = 200;

  @BeforeAll
  static void start() throws IOException {
    services = new FakeServices();
    collector = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    collector.createContext("/v1/traces", TracingIT::collect);
    collector.start();
    var flag = "--node-flag=--otlp-endpoint=http://127.0.0.1:" + collector.getAddress().getPort();
    fermata("up", "--dir", dir, "--port", 0, "--shards", 2, flag).succeeds();
    cluster = LocalCluster.open(dir);
    http = new Http(cluster.urls(), HttpClient.Version.HTTP_2);
    var deploy =
        new ArrayList<Object>(
            List.of("deploy", Rig.TIDEWELL, "--cluster", cluster.urls().getFirst()));
    for (var service : List.of("supplier", "credit", "approver", "auditor")) {
      deploy.addAll(List.of("--service", service + "=" + services.url(service)));
    }
    fermata(deploy.toArray()).succeeds();
  }

  @AfterAll
  static void stop() {
    cluster.close();
    services.close();
    collector.stop(0);
  }

  @Test
  void aPurchaseIsOneTraceThoughItsNodesRestart() throws Exception {
    var approval = submit("traced", "traceparent", "00-" + TRACE + "-" + SUBMITTER + "-01");
    for (var member : cluster.members()) {
      cluster.stop(member.id());
      cluster.restart(member.id());
      cluster.awaitLeaders();
    }
    decide("traced", approval, true);

    var workflow = awaitSpan("traced", "workflow purchase");
    var commit = awaitSpan("traced", "commit");
    assertThat(hex(workflow.getTraceId())).isEqualTo(TRACE);
    assertThat(hex(workflow.getParentSpanId())).isEqualTo(SUBMITTER);
    assertThat(commit.getStartTimeUnixNano())
        .isGreaterThan(workflow.getStartTimeUnixNano())
        .isLessThan(commit.getEndTimeUnixNano());
    assertThat(spansOf("traced").stream().filter(span -> !span.equals(workflow)))
        .allMatch(span -> span.getParentSpanId().equals(workflow.getSpanId()))
        .allMatch(span -> span.getTraceId().equals(workflow.getTraceId()))
        .extracting(Span::getName)
        .contains("call supplier/quote", "call credit/check", "call approver/approve");
    var credit = awaitSpan("traced", "call credit/check");
    assertThat(services.calls("traced"))
        .filteredOn(call -> call.path().equals("/credit/check"))
        .extracting(call -> call.header("traceparent"))
        .containsExactly("00-" + TRACE + "-" + hex(credit.getSpanId()) + "-01");
  }

  @Test
  void aWorkflowWithoutATraceBeginsOneAndAnAbortIsAnError() throws Exception {
    decide("denied", submit("denied"), false);

    var workflow = awaitSpan("denied", "workflow purchase");
    assertThat(workflow.getParentSpanId()).isEmpty();
    assertThat(workflow.getStatus().getCode()).isEqualTo(StatusCode.STATUS_CODE_ERROR);
    assertThat(awaitSpan("denied", "call credit/check").getTraceId())
        .isEqualTo(workflow.getTraceId());
    assertThat(spansOf("denied")).extracting(Span::getName).doesNotContain("commit");
  }

  @Test
  void aTraceThatIsNotSampledIsOnlyPassedOn() throws Exception {
    var traceparent = "00-" + TRACE + "-" + SUBMITTER + "-00";
    decide("quiet", submit("quiet", "traceparent", traceparent), true);
    decide("later", submit("later"), true);
    awaitSpan("later", "commit");

    assertThat(spansOf("quiet")).isEmpty();
    assertThat(services.calls("quiet"))
        .allMatch(it -> traceparent.equals(it.header("traceparent")));
  }

  @Test
  void aCollectorThatRefusesSpansCostsNoPurchase() throws Exception {
    collectorStatus = 400;
    try {
      decide("unheard", submit("unheard"), true);
      while (!logs().contains("Spans are dropped")) {
        Thread.sleep(50);
      }
    } finally {
      collectorStatus = 200;
    }
    assertThat(logs()).doesNotContain(" ERROR ", "\tat ");
  }

  @Test
  void badOptionsAreRefused() {
    var data = dir.resolve("never");
    assertThat(fermata("node", "--id", "n", "--data", data, "--otlp-endpoint", "host:1").fails())
        .contains("--otlp-endpoint must be a URL");
    assertThat(fermata("node", "--id", "n", "--data", data, "--trace-ratio", "2").fails())
        .contains("from 0 to 1");
  }

  private static String logs() throws IOException {
    var all = new StringBuilder();
    for (var member : cluster.members()) {
      all.append(Files.readString(Path.of(member.log())));
    }
    return all.toString();
  }

  /** Gives the path for its approval. */
  private static String submit(String order, String... headers) {
    var puts =
        """
        {'put': [{'channel': 'stock', 'key': '@', 'tuple': {}, 'count': 10},
                 {'channel': 'escrow', 'key': '@', 'tuple': {}, 'count': 10000}]}""";
    http.transact("stock-" + order, puts.replace("@", order));
    http.send("PUT", "/v1/workflows/" + order, Rig.purchase(order), headers).join().is(202);
    return services.approvalPath(order);
  }

  private static void decide(String order, String approvalPath, boolean approved) {
    http.post(approvalPath, "{'ref': 'boss', 'approved': " + approved + "}").is(200);
    assertThat(http.ending(order).path("state").asText())
        .isEqualTo(approved ? "committed" : "aborted");
  }

  private static Span awaitSpan(String workflow, String name) throws InterruptedException {
    while (true) {
      var found = spansOf(workflow).stream().filter(it -> it.getName().equals(name)).findFirst();
      if (found.isPresent()) {
        return found.get();
      }
      Thread.sleep(50);
    }
  }

  private static List<Span> spansOf(String workflow) {
    return SPANS.stream()
        .filter(
            span ->
                span.getAttributesList().stream()
                    .filter(it -> it.getKey().equals("fermata.workflow.id"))
                    .anyMatch(it -> it.getValue().getStringValue().equals(workflow)))
        .toList();
  }

  private static void collect(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request = ExportTraceServiceRequest.parseFrom(exchange.getRequestBody());
      for (var resource : request.getResourceSpansList()) {
        resource.getScopeSpansList().forEach(scope -> SPANS.addAll(scope.getSpansList()));
      }
      exchange.sendResponseHeaders(collectorStatus, -1);
    }
  }

  private static String hex(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }
}
