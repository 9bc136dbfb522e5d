package dev.fermata.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TrustDiskCommandTest {
  /** The test plays an older node, which trusts its own disk whoever was meant. */
  @Test
  void aNodeThatCannotCheckWhoIsMeantIsNotAsked() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var url = "http://localhost:" + node.getAddress().getPort();
    var overview = "{\"nodes\": [{\"id\": \"n1\", \"http\": \"%s\"}]}".formatted(url);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var known = Set.of("/v1/cluster", "/v1/admin/vouch");
            exchange.sendResponseHeaders(
                known.contains(exchange.getRequestURI().getPath()) ? 200 : 404, 0);
            exchange.getResponseBody().write(overview.getBytes(UTF_8));
          }
        });
    node.start();
    try {
      var command =
          CommandLine.populateCommand(new TrustDiskCommand(), "n1", "--yes", "--cluster=" + url);
      assertThatThrownBy(command::call).hasMessageContaining("Nothing was done");
    } finally {
      node.stop(0);
    }
  }
}
