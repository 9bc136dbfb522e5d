package dev.fermata.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.http.Port;
import dev.fermata.http.Request;
import dev.fermata.http.Server;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.security.AuditLogs;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PracticeTest {
  @Test
  void itsBookingsEndAcrossAFailoverAndItLeavesNothingBehind(@TempDir Path audit) throws Exception {
    var logs = AuditLogs.in(audit);
    assertThat(practise(logs)).isTrue();

    logs.flush();
    try (var files = Files.list(audit)) {
      assertThat(files).allMatch(file -> file.toFile().length() == 0);
    }
    var live = liveObjects();
    // Threads and compilations take a moment to let go.
    for (int more = 0; more < 50 && live.contains(".PracticeCluster\n"); more++) {
      live = liveObjects();
    }
    assertThat(live).contains(".PracticeTest\n").doesNotContain(".PracticeCluster\n");
  }

  private static boolean practise(AuditLogs logs) {
    try (var practice = new Practice(600, Duration.ofMinutes(2))) {
      practice.start(new JitWarmup.Parts(logs, _ -> Monitor.NONE));
      return practice.await();
    }
  }

  @Test
  void itsPortServesOnlyThoseWhoKnowASecret() throws Exception {
    var teapot =
        new Request.Handler() {
          @Override
          public Request.Body begin(Request request) {
            new PracticePort(List.of()).refuse(request, 418);
            return Request.Body.IGNORED;
          }

          @Override
          public void refuse(Request request, int status) {}
        };
    var port = new PracticePort(List.of(teapot));
    try (var threads = new Threads(1, Throwable::printStackTrace);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var request = HttpRequest.newBuilder(URI.create(serve(threads, port) + "/v1/map"));
      var header = PracticePort.SECRET.toString();

      assertThat(statusOf(http, request)).isEqualTo(404);
      assertThat(statusOf(http, request.setHeader(header, "null"))).isEqualTo(404);
      assertThat(statusOf(http, request.setHeader(header, port.secrets().getFirst())))
          .isEqualTo(418);
    }
  }

  @Test
  void itsServiceAnswersOnlyUnderItsSecretPath() throws Exception {
    try (var threads = new Threads(1, Throwable::printStackTrace);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var load = new PracticeLoad(threads.loops().getFirst(), "unused", List.of(), () -> false);
      var url = serve(threads, load);

      assertThat(statusOf(http, HttpRequest.newBuilder(URI.create(url + "/price")))).isEqualTo(404);
      var secret = URI.create(url + load.servicePath() + "/price");
      assertThat(statusOf(http, HttpRequest.newBuilder(secret))).isEqualTo(200);
    }
  }

  private static String serve(Threads threads, Request.Handler handler) throws IOException {
    var server = new Server(threads.loops().getFirst(), handler, null, Server.Limits.of(8));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return "http://127.0.0.1:" + Port.open(threads.acceptor(), anyPort, List.of(server)).getPort();
  }

  private static int statusOf(HttpClient http, HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), BodyHandlers.discarding()).statusCode();
  }

  private static String liveObjects() throws JMException {
    return (String)
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
  }
}
