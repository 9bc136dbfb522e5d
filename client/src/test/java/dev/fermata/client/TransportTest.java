package dev.fermata.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TransportTest {
  @Test
  void aResponseThatKeepsArrivingMayTakeLongerThanItsTimeout() throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          for (long end = System.nanoTime() + 7_000_000_000L; System.nanoTime() - end < 0; ) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(50_000_000);
          }
          exchange.close();
        });
    server.start();
    try (var transport = new Transport(Credentials.NONE, false)) {
      var url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(transport.send(url, Request.get("/", Duration.ofSeconds(3))))
          .succeedsWithin(Duration.ofSeconds(60));
    } finally {
      server.stop(0);
    }
  }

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

  @Test
  void aBodyThatStopsGetsOnlyOneMoreTimeout() throws IOException {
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
      var response = transport.send(url, Request.get("/", Duration.ofSeconds(3)));
      assertThat(response.handle((answer, failure) -> Transport.explain(Futures.causeOf(failure))))
          .succeedsWithin(Duration.ofSeconds(10))
          .isEqualTo("It did not answer in time.");
    } finally {
      server.stop(0);
    }
  }
}
