package dev.fermata.cli.console;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node under a path of nginx, which is set up as the manual says. */
@Timeout(120)
class ReverseProxyIT {
  private static final Path NGINX = Path.of("/usr/sbin/nginx");

  private static LocalCluster cluster;
  private static Process nginx;
  private static String url;
  private static String http2Url;
  private static Path certificate;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    assumeTrue(
        Files.exists(NGINX) && Browser.isInstalled(),
        "needs nginx and chromium, which .ci/run installs");
    var nodes = dir.resolve("nodes");
    var alias = "--node-flag=--allow-host=shop.example";
    fermata("up", "--dir", nodes, "--port", 0, "--nodes", 1, "--shards", 1, alias).succeeds();
    cluster = LocalCluster.open(nodes);
    var address = freeAddress();
    url = "http://" + address + "/fermata";
    var http2Address = freeAddress();
    http2Url = "https://" + http2Address + "/fermata";
    certificate = dir.resolve("proxy.pem");
    var key = dir.resolve("proxy.key");
    var selfSigned =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=proxy -addext subjectAltName=IP:127.0.0.1";
    var files = Stream.of("-out", certificate.toString(), "-keyout", key.toString());
    Commands.run(Stream.concat(Stream.of(selfSigned.split(" ")), files).toArray(String[]::new));
    var alsoHttp2 =
        "; listen %s ssl http2; ssl_certificate %s; ssl_certificate_key %s; http2_max_concurrent_streams 16"
            .formatted(http2Address, certificate, key);
    var http =
        new StringBuilder(
            Files.readString(Path.of("../docs/security.md"))
                .replaceAll("(?s).*```nginx\n(.*?)```.*", "$1")
                .replace("127.0.0.1:8080", address + alsoHttp2)
                .replace("http://127.0.0.1:7100", cluster.urls().getFirst()));
    for (var use : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
      http.append(use).append("_temp_path temp;");
    }
    var settings = "daemon off; master_process off; pid pid; events {} http { access_log off; %s }";
    var file = Files.writeString(dir.resolve("nginx.conf"), settings.formatted(http));
    nginx =
        new ProcessBuilder(NGINX.toString(), "-e", "stderr", "-p", dir + "/", "-c", file.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(fermata("status", "--cluster", url).succeeds()).contains("n1");
  }

  private static String freeAddress() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + free.getLocalPort();
    }
  }

  @AfterAll
  static void stop() throws InterruptedException {
    try (var _ = cluster) {
      if (nginx != null) {
        nginx.destroyForcibly().waitFor();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "a/b", "a//b", "x/../y", "50% off?#", "Zürich"})
  void theClientsIdsArriveUnchanged(String id) {
    try (var client = Client.of(List.of(url + "/"))) {
      var put = new Transaction().put("ids", id, Map.of(), 1);

      assertThat(client.transact(id, put).id()).isEqualTo(id);
      assertThat(client.status(id).committed()).isTrue();
    }
  }

  @Test
  void waitsBeyondTheProxysStreamsStarveNothing() {
    try (var client = Client.of(List.of(http2Url), new Credentials(certificate, null))) {
      var before = client.read(Query.of("bells")).position();
      var waits =
          Stream.generate(() -> client.async().changes("bells", before, Duration.ofMinutes(1)))
              .limit(60)
              .toList();

      client.transact("ring", new Transaction().put("bells", "door", Map.of(), 1));

      assertThat(waits).allSatisfy(wait -> assertThat(wait.join().changes()).hasSize(1));
    }
  }

  @Test
  void theConsoleLoadsAndPosts() {
    fermata("put", "seats", "tosca", "{\"row\": 17}", "--cluster", url).succeeds();
    try (var browser = new Browser()) {
      browser.open(url).shows("sequencer").click("Tuples");
      browser.type("channel", "seats").click("Read").shows("tosca", "17");

      assertThat(browser.complaints()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "https://shop.example,     ,            200",
    "https://any.example,      same-origin, 200",
    "https://shop.example,     same-site,   403",
    "http://shop.example:81,   ,            403",
    "http://evil-shop.example, ,            403",
    "http://127.0.0.1:81,      ,            403",
    "null,                     ,            403",
  })
  void onlyTheProxysOwnPagesMayPost(String origin, String site, int status) throws Exception {
    var request = request("POST", url + "/v1/stamps").header("Origin", origin);
    if (site != null) {
      request.header("Sec-Fetch-Site", site);
    }

    assertThat(send(request).statusCode()).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/health/live", "/", "/openapi.yaml", "/v1/workflows/none"})
  void headIsGetWithoutTheBody(String path) throws Exception {
    for (var base : List.of(url, cluster.urls().getFirst())) {
      var get = send(request("GET", base + path));
      var head = send(request("HEAD", base + path));

      assertThat(head.statusCode()).isEqualTo(get.statusCode());
      assertThat(head.headers().firstValueAsLong("content-length")).hasValue(get.body().length);
      assertThat(head.body()).isEmpty();
      assertThat(send(request("PATCH", base + path)).headers().firstValue("allow").orElseThrow())
          .contains("GET, HEAD");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/health/ready", "/v1/workflows/none", "/v1/workflows", "/metrics", "/"})
  void noProxyMayKeepAResponse(String path) throws Exception {
    assertThat(send(request("GET", url + path)).headers().allValues("cache-control"))
        .containsExactly("no-store");
  }

  private static HttpRequest.Builder request(String method, String target) {
    return HttpRequest.newBuilder(URI.create(target)).method(method, BodyPublishers.noBody());
  }

  private static HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      return http.send(request.build(), BodyHandlers.ofByteArray());
    }
  }
}
