package dev.fermata.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ArchiveCommandTest {
  @Test
  void itWaitsForANewCutThoughTheStoreWasAwayAtFirst() throws IOException {
    var away = "{\"state\": \"running\", \"problem\": \"the store does not answer\"}";
    var cut = "{\"state\": \"running\", \"latest\": {\"cut\": %d}}";
    var statuses =
        new ConcurrentLinkedQueue<>(
            List.of(away, cut.formatted(70), cut.formatted(71), cut.formatted(72)));
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          var request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
          var body =
              request.equals("GET /v1/admin/archive") ? statuses.remove() : "{\"stamp\": \"1\"}";
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    try {
      var url = "http://localhost:" + node.getAddress().getPort();
      assertThat(new CommandLine(new ArchiveCommand()).execute("file:/a", "--cluster", url))
          .isZero();
      assertThat(statuses).isEmpty();
    } finally {
      node.stop(0);
    }
  }

  @Test
  void theTimeBetweenCutsCanBeGivenInMilliseconds() {
    var parsed = new CommandLine(new ArchiveCommand()).parseArgs("file:/a", "--every", "500ms");

    assertThat(parsed.matchedOptionValue("--every", Duration.ZERO)).hasMillis(500);
  }
}
