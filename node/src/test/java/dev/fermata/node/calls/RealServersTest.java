package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once calls to nginx, directly and through Squid. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealServersTest {
  @TempDir private static Path folder;
  @AutoClose private static RealServers servers;
  private static int squid;
  private static Map<String, Integer> ports;

  @AutoClose private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();

  private final Path file = folder.resolve("credentials");
  private final CredentialsWatcher credentials =
      new CredentialsWatcher(Files.writeString(file, ""), false);

  RealServersTest() throws IOException {}

  @BeforeAll
  static void start() throws Exception {
    servers = new RealServers(folder);
    squid = servers.squid();
    var answer =
        "location / { return 200 '$request_uri$http_proxy_authorization$ssl_client_s_dn'; }";
    for (var authority : List.of("ca", "other")) {
      RealServers.openssl(
          folder,
          "req -x509 -newkey ed25519 -nodes -subj /CN=%1$s -keyout %1$s.key -out %1$s.pem"
              .formatted(authority));
    }
    RealServers.openssl(folder, "genrsa -traditional -out ann.key 2048");
    RealServers.openssl(folder, "ecparam -genkey -name prime256v1 -out bob.key");
    RealServers.openssl(folder, "ecparam -genkey -name prime256v1 -out bank.key");
    for (var name : List.of("ann", "bob", "bank")) {
      RealServers.openssl(
          folder,
          "req -CA ca.pem -CAkey ca.key -subj /CN=%1$s -key %1$s.key -out %1$s.pem".formatted(name)
              + " -addext subjectAltName=DNS:bank.test,IP:127.0.0.1");
    }
    int secure =
        servers.nginx(
            """
            listen ADDRESS ssl http2; ssl_protocols TLSv1.3;
            ssl_certificate bank.pem; ssl_certificate_key bank.key;
            ssl_verify_client on; ssl_client_certificate ca.pem;
            """
                + answer);
    int plain = servers.nginx("listen ADDRESS;" + answer);
    ports =
        Map.of(
            "http",
            plain,
            "h2c",
            servers.nginx("listen ADDRESS http2;" + answer),
            "https",
            secure,
            "h2",
            secure);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void callsGoThroughTheProxyWhichKeepsItsPassword(String scheme) {
    var transport = through("ann:p%40ss");

    for (int i = 0; i < 3; i++) {
      assertThat(call(transport, scheme, "bank.test")).isEqualTo("/v2/pay");
    }
  }

  @ParameterizedTest
  @CsvSource({"ann:wrong, bank.test, 407", "ann:p%40ss, other.test, 403"})
  void aRefusedTunnelLosesNoCall(String user, String host, String status) {
    assertThat(call(through(user), "h2c", host))
        .startsWith("unsent: could not connect through the proxy 127.0.0.1:" + squid)
        .contains("status: " + status);
  }

  @ParameterizedTest
  @CsvSource({"https, bank.test", "h2, bank.test", "https, 127.0.0.1", "h2, 127.0.0.1"})
  void anAuthorityAndAClientCertificateCountAsSoonAsTheyAreRead(String scheme, String host)
      throws IOException {
    var transport = through("ann:p%40ss");
    var line = "https://%s:%d/v2 tls ".formatted(host, ports.get(scheme));
    assertThat(call(transport, scheme, host)).startsWith("unsent").contains("PKIX");

    save(line + "authority=ca.pem");
    assertThat(call(transport, scheme, host)).contains("No required SSL certificate");
    save(line + "authority=ca.pem certificate=ann.pem key=ann.key");
    assertThat(call(transport, scheme, host)).isEqualTo("/v2/payCN=ann");
    save(line + "authority=ca.pem certificate=bob.pem key=bank.key");
    assertThat(call(transport, scheme, host)).as("after a mistake").isEqualTo("/v2/payCN=ann");
    save(line + "authority=ca.pem certificate=bob.pem key=bob.key");
    assertThat(call(transport, scheme, host)).isEqualTo("/v2/payCN=bob");
    save(line + "authority=other.pem certificate=bob.pem key=bob.key");
    assertThat(call(transport, scheme, host)).startsWith("unsent").contains("PKIX");
  }

  @Test
  void aPrivateAuthoritysCertificateMustStillNameTheHost() throws IOException {
    save("https://localhost:%d tls authority=ca.pem".formatted(ports.get("https")));

    assertThat(call(through("ann:p%40ss"), "https", "localhost"))
        .startsWith("unsent")
        .contains("matching localhost");
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void aOnceCallOverTlsSpeaksHttp2OnlyIfItsServerHasNothingElse(HttpVersion other)
      throws IOException {
    var vertx = Vertx.vertx();
    try {
      var keys =
          new PemKeyCertOptions()
              .setCertPath(folder + "/bank.pem")
              .setKeyPath(folder + "/bank.key");
      var options = new HttpServerOptions().setSsl(true).setKeyCertOptions(keys).setUseAlpn(true);
      var bank =
          vertx.createHttpServer(
              options.setAlpnVersions(Stream.of(HttpVersion.HTTP_2, other).distinct().toList()));
      bank.exceptionHandler(_ -> {});
      bank.requestHandler(
          it ->
              it.response()
                  .end(
                      it.path().endsWith("token")
                          ? "{\"access_token\": \"t\"}"
                          : it.version().name()));
      var place = "://127.0.0.1:" + bank.listen(0, "127.0.0.1").await().actualPort() + "/v2";
      // The request for the token needs the line of that path too.
      save(
          "https%1$s tls authority=ca.pem%nhttps%1$s oauth h2%1$s/token client_id=a client_secret=b"
              .formatted(place));

      assertThat(
              call(
                  through("ann:p%40ss"),
                  "h2" + place,
                  HttpOptions.getDefaultInstance(),
                  ByteString.EMPTY))
          .isEqualTo(other.name());
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void oneBrokenHandshakeDoesNotSwitchLaterOnceCallsToHttp2() throws IOException {
    var vertx = Vertx.vertx();
    try {
      var keys =
          new PemKeyCertOptions()
              .setCertPath(folder + "/bank.pem")
              .setKeyPath(folder + "/bank.key");
      var options = new HttpServerOptions().setSsl(true).setKeyCertOptions(keys).setUseAlpn(true);
      var bank = vertx.createHttpServer(options).exceptionHandler(_ -> {});
      bank.requestHandler(it -> it.response().end(it.version().name()));
      int port = bank.listen(0, "127.0.0.1").await().actualPort();
      var connections = new AtomicInteger();
      var toBank = vertx.createNetClient();
      var front = vertx.createNetServer();
      front.connectHandler(
          in -> {
            if (connections.getAndIncrement() == 0) {
              in.handler(hello -> in.close());
              return;
            }
            in.pause();
            toBank
                .connect(port, "127.0.0.1")
                .onSuccess(
                    out -> {
                      in.pipeTo(out);
                      out.pipeTo(in);
                    });
          });
      var place = "://127.0.0.1:" + front.listen(0, "127.0.0.1").await().actualPort() + "/v2";
      save("https%s tls authority=ca.pem".formatted(place));
      var transport = through("ann:p%40ss");
      var http = HttpOptions.getDefaultInstance();
      var _ = call(transport, "h2" + place, http, ByteString.EMPTY);

      assertThat(call(transport, "h2" + place, http, ByteString.EMPTY)).isEqualTo("HTTP_1_1");
    } finally {
      vertx.close().await();
    }
  }

  /** Squid repeats an idempotent request whose connection, if it is a used one, ends in silence. */
  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "GET", "PUT", "POST", "PATCH"})
  void theProxyRepeatsNoOnceCall(String method) throws IOException {
    var arrivals = new AtomicInteger();
    var bank = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bank.createContext(
        "/",
        exchange -> {
          if (arrivals.incrementAndGet() == 1) {
            exchange.sendResponseHeaders(204, -1);
          }
          exchange.close();
        });
    bank.start();
    try {
      var transport = through("ann:p%40ss");
      var url = "http://bank.test:" + bank.getAddress().getPort();
      var http = HttpOptions.newBuilder().setMethod(method).build();
      assertThat(call(transport, url, http, ByteString.EMPTY)).isEmpty();
      assertThat(call(transport, url, http, ByteString.EMPTY)).isNotEmpty();
      assertThat(arrivals).hasValue(2);
    } finally {
      bank.stop(0);
    }
  }

  private void save(String text) throws IOException {
    Files.writeString(file, text);
    credentials.poll();
    credentials.poll();
  }

  private HttpCallTransport through(String user) {
    var url = "http://%s@127.0.0.1:%d".formatted(user, squid);
    var proxies = new Proxies(Map.of("http_proxy", url, "https_proxy", url));
    return new HttpCallTransport(
        loop,
        credentials,
        proxies,
        64,
        new MemoryBudget(Long.MAX_VALUE),
        new Spool(folder),
        new ArrivedAnswers());
  }

  private String call(HttpCallTransport transport, String scheme, String host) {
    var url = "%s://%s:%d/v2".formatted(scheme, host, ports.get(scheme));
    return call(transport, url, HttpOptions.getDefaultInstance(), ByteString.copyFromUtf8("{}"));
  }

  private String call(HttpCallTransport transport, String url, HttpOptions http, ByteString body) {
    var post =
        new Post("bank", url, "pay", "w", "key", "token", "", body, 20_000, http, false, true);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> transport.send(post, result::complete));
    return switch (result.join()) {
      case Responded response -> response.body().toStringUtf8();
      case Broken(var why, var unsent) -> (unsent ? "unsent: " : "lost: ") + why;
    };
  }
}
