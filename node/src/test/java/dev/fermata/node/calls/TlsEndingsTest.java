package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.node.loop.Threads;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How an answer without a length ends over TLS. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsEndingsTest {
  private static final String PASSWORD = "secret";

  private static SSLContext tls;

  private enum Ending {
    TLS,
    TCP,
    BOTH
  }

  @BeforeAll
  static void trustANewKey(@TempDir Path dir) throws Exception {
    var keys = dir.resolve("keys.p12");
    var keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    var command = new ArrayList<>(List.of(keytool, "-genkeypair", "-keyalg", "EC"));
    command.addAll(List.of("-keystore", keys.toString(), "-storepass", PASSWORD));
    command.addAll(List.of("-dname", "CN=service", "-ext", "san=ip:127.0.0.1"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    var password = PASSWORD.toCharArray();
    managers.init(KeyStore.getInstance(keys.toFile(), password), password);
    tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), null, null);
    System.setProperty("javax.net.ssl.trustStore", keys.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
  }

  @AfterAll
  static void forgetIt() {
    System.clearProperty("javax.net.ssl.trustStore");
    System.clearProperty("javax.net.ssl.trustStorePassword");
  }

  @ParameterizedTest
  @CsvSource({
    "TLS, 200, Content-Type: text/csv, a;1",
    "BOTH, 200, Content-Type: text/csv, a;1",
    "TCP, 200, Content-Length: 3, a;1",
    "TCP, 200, Content-Type: application/json; charset=utf-8, {}",
    "TCP, 200, Server: plain, [1]",
    "TCP, 204, Server: plain, ''",
    "TCP, 404, Server: plain, gone",
  })
  void isWhole(Ending ending, int status, String header, String body) throws Exception {
    assertThat(answer(ending, status, header, body))
        .isInstanceOfSatisfying(
            Responded.class,
            it ->
                assertThat(it)
                    .returns(false, Responded::truncated)
                    .returns(ByteString.copyFromUtf8(body), Responded::body));
  }

  @Test
  void soIsALargeOne() throws Exception {
    var body = "x".repeat(500_000);

    assertThat(answer(Ending.TLS, 200, "Server: plain", body))
        .isEqualTo(new Responded(200, ByteString.copyFromUtf8(body)));
  }

  @ParameterizedTest
  @CsvSource({
    "TCP, Content-Type: text/csv, a;1",
    "TCP, Content-Type: application/x-ndjson, {}",
    "TCP, Content-Type: application/json, 12",
    "TCP, Content-Type: application/json, [1",
    "TCP, Server: plain, ''",
  })
  void mayBeCut(Ending ending, String header, String body) throws Exception {
    assertThat(answer(ending, 200, header, body))
        .isInstanceOfSatisfying(Responded.class, it -> assertThat(it.truncated()).isTrue());
  }

  @Test
  void oneThatFallsShortOfItsLengthIsCut() throws Exception {
    assertThat(answer(Ending.TLS, 200, "Content-Length: 4", "a;1")).isInstanceOf(Broken.class);
  }

  private static Result answer(Ending ending, int status, String header, String body)
      throws Exception {
    try (var threads = new Threads(1, Throwable::printStackTrace);
        var listener = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var loop = threads.loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 8);
      var url = "https://127.0.0.1:" + listener.getLocalPort();
      var post = new Post("desk", url, "ask", "w", "key", "token", "", ByteString.EMPTY, 0);
      var result = new CompletableFuture<Result>();
      loop.execute(() -> transport.send(post, result::complete));
      try (var socket = listener.accept()) {
        var secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, 0, false);
        secure.setUseClientMode(false);
        assertThat(secure.getInputStream().read(new byte[4_096])).isPositive();
        var response = "HTTP/1.1 " + status + " So\r\n" + header + "\r\n\r\n" + body;
        secure.getOutputStream().write(response.getBytes(ISO_8859_1));
        if (ending != Ending.TCP) {
          secure.shutdownOutput();
        }
        if (ending != Ending.TLS && !socket.isOutputShutdown()) {
          socket.shutdownOutput();
        }
        return result.get(20, SECONDS);
      }
    }
  }
}
