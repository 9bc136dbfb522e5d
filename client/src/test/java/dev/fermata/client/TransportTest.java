package dev.fermata.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransportTest {
  @Test
  void aResponseWhoseBodyNeverEndsIsGivenUp() throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        });
    server.start();
    try (var transport = new Transport(Credentials.NONE, false)) {
      var url = "http://127.0.0.1:" + server.getAddress().getPort();
      var response = transport.send(url, Request.get("/", Duration.ofMillis(500)));
      assertThat(response.handle((answer, failure) -> Transport.explain(Futures.causeOf(failure))))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo("It did not answer in time.");
    } finally {
      server.stop(0);
    }
  }
}
