package dev.fermata.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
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

  /** So it looks when a firewall has forgotten a connection, and lets new ones through. */
  @Test
  void anHttp2ConnectionThatHasFallenSilentIsLeft() throws IOException {
    var sockets = new CopyOnWriteArrayList<Socket>();
    try (var server = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        var transport = new Transport(Credentials.NONE, false)) {
      new Thread(() -> answerOnceOnEachConnection(server, sockets)).start();
      var url = "http://127.0.0.1:" + server.getLocalPort();
      assertThat(transport.send(url, Request.get("/", Duration.ofSeconds(20))).join().version())
          .isEqualTo(HttpClient.Version.HTTP_2);

      boolean answered = false;
      for (int tries = 0; tries < 10 && !answered; tries++) {
        var response = transport.send(url, Request.get("/", Duration.ofSeconds(3)));
        answered = response.handle((answer, failure) -> answer != null).join();
      }
      assertThat(answered).isTrue();
    } finally {
      for (var socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aBurstOpensOnlyAFewConnectionsToANodeThatDoesNotAnswer() throws IOException {
    try (var server = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0), 500);
        var transport = new Transport(Credentials.NONE, false)) {
      var node = new Endpoint("http://127.0.0.1:" + server.socket().getLocalPort(), transport);
      var burst =
          Stream.generate(() -> node.send(Request.get("/", Duration.ofSeconds(1))))
              .limit(300)
              .toList();
      burst.forEach(it -> assertThat(it).failsWithin(Duration.ofSeconds(30)));

      server.configureBlocking(false);
      int connections = 0;
      for (var next = server.accept(); next != null; next = server.accept()) {
        next.close();
        connections++;
      }
      assertThat(connections).isBetween(1, 20);
    }
  }

  @Test
  void aNodeThatStaysSilentCostsOnlyAFewClients() throws IOException {
    try (var silent = new ServerSocket(0, 200, InetAddress.getByName("127.0.0.1"));
        var transport = new Transport(Credentials.NONE, false, Duration.ofMillis(50))) {
      var url = "http://127.0.0.1:" + silent.getLocalPort();
      long before = lastClientNumber();
      for (int i = 0; i < 40; i++) {
        transport.send(url, Request.get("/", Duration.ofMillis(100))).handle((a, b) -> 0).join();
      }
      assertThat(lastClientNumber() - before).isLessThan(20);
    }
  }

  /** The JDK numbers its clients, and names a thread of each after that. */
  private static long lastClientNumber() {
    return Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .filter(name -> name.matches("HttpClient-[0-9]+-SelectorManager"))
        .mapToLong(name -> Long.parseLong(name.replaceAll("\\D", "")))
        .max()
        .orElseThrow();
  }

  private static void answerOnceOnEachConnection(ServerSocket server, List<Socket> sockets) {
    var upgrade = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n";
    var settingsAndOk = HexFormat.of().parseHex("000000040000000000" + "00000101050000000188");
    try {
      while (true) {
        var socket = server.accept();
        sockets.add(socket);
        if (socket.getInputStream().read(new byte[4096]) > 0) {
          socket.getOutputStream().write(upgrade.getBytes(US_ASCII));
          socket.getOutputStream().write(settingsAndOk);
        }
      }
    } catch (IOException closed) {
      // The test is over.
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
