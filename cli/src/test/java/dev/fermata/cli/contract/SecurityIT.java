package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Transaction;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three real nodes with TLS and tokens. */
class SecurityIT {
  private static final String SECRET = "only-the-credit-bureau-knows";

  @TempDir private static Path dir;
  private static FakeServices services;
  private static LocalCluster cluster;
  private static Authority authority;
  private static HttpClient https;

  @BeforeAll
  static void startSecured() throws IOException {
    services = new FakeServices();
    var headers = dir.resolve("headers");
    Files.writeString(headers, services.url("credit") + " Authorization: Bearer " + SECRET);
    var home = dir.resolve("cluster");
    var flag = "--node-flag=--service-headers=" + headers;
    fermata("up", "--tls", "--dir", home, "--port", 0, "--shards", 2, flag).succeeds();
    cluster = LocalCluster.open(home);
    authority = cluster.authority().orElseThrow();
    https = HttpClient.newBuilder().sslContext(authority.trust()).build();

    var token = fermata("token", "--dir", home.resolve("security"), "--role", "admin").succeeds();
    var deploy = new ArrayList<Object>(List.of("deploy", Rig.TIDEWELL, "--cluster", url()));
    deploy.addAll(List.of("--authority", authority.certificate()));
    deploy.addAll(List.of("--token-file", Files.writeString(dir.resolve("token"), token)));
    for (var service : List.of("supplier", "credit", "approver", "auditor")) {
      deploy.addAll(List.of("--service", service + "=" + services.url(service)));
    }
    fermata(deploy.toArray()).succeeds();
    var jar = Program.pack(List.of(Printing.class)).toByteArray();
    var pulled = new ArrayList<>(deploy.subList(0, deploy.indexOf("--service")));
    pulled.set(1, Files.write(dir.resolve("printing.jar"), jar));
    pulled.addAll(List.of("--service", "printer=pull"));
    fermata(pulled.toArray()).succeeds();
  }

  @AfterAll
  static void stop() {
    services.close();
    cluster.close();
  }

  @ParameterizedTest(name = "{0} {1} needs {2}")
  @CsvSource({
    "GET,    /health/live,          ANYONE",
    "GET,    /,                     ANYONE",
    "POST,   /v1/replies/x,         ANYONE",
    "GET,    /v1/cluster,           READ",
    "GET,    /metrics,              MONITOR",
    "POST,   /v1/reads,             READ",
    "GET,    /v1/workflows,         READ",
    "GET,    /v1/workflows/x,       READ",
    "GET,    /v1/inspections/x,     READ",
    "GET,    /v1/activity,          READ",
    "GET,    /v1/schemas,           READ",
    "GET,    /v1/placement,         READ",
    "PUT,    /v1/workflows/x,       SUBMIT",
    "DELETE, /v1/workflows/x,       SUBMIT",
    "PUT,    /v1/transactions/x,    SUBMIT",
    "GET,    /v1/admin/journals/x,  DEPLOY",
    "POST,   /v1/admin/programs,    DEPLOY",
    "POST,   /v1/admin/founding,    ADMIN",
    "POST,   /v1/admin/backups,     ADMIN",
    "POST,   /v1/admin/vouch,       ADMIN",
    "POST,   /v1/admin/vouch/x,     ADMIN",
    "GET,    /v1/admin/drains/x,    ADMIN",
    "PUT,    /v1/admin/drains/x,    ADMIN",
    "DELETE, /v1/admin/drains/x,    ADMIN",
  })
  void eachRouteNeedsItsRole(String method, String path, Role needed) throws Exception {
    for (var role : Role.values()) {
      var response = send(role, method, path, "");
      assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
      if (role.includes(needed)) {
        assertThat(response.statusCode()).as("%s", role).isNotIn(401, 403);
      } else {
        assertThat(response.statusCode()).as("%s", role).isEqualTo(role == Role.ANYONE ? 401 : 403);
      }
    }
  }

  @Test
  void plainHttpIsNotSpoken() {
    var plain = URI.create(url().replace("https", "http") + "/health/live");
    assertThatIOException()
        .isThrownBy(
            () -> https.send(HttpRequest.newBuilder(plain).build(), BodyHandlers.ofString()));
  }

  @Test
  void aPurchaseGivesAwayNeitherCredentialsNorReplyTokens() throws Exception {
    var credentials = new Credentials(authority.certificate(), token(Role.SUBMIT));
    try (var client = Client.of(cluster.urls(), credentials)) {
      client.transact(
          "stock",
          new Transaction().put("stock", "po", Map.of(), 9).put("escrow", "po", Map.of(), 999));
      client.start("po", "purchase", Http.json(Rig.purchase("po")).path("input"));
      var path = services.approvalPath("po");
      var token = path.substring(path.lastIndexOf('/') + 1);
      // These characters stand for the call's key alone.
      assertThat(client.inspect("po").toString()).doesNotContain(token.substring(0, 20));

      var yes = "{\"ref\": \"a\", \"approved\": true}";
      for (int bit = 0; bit < 128; bit += 5) {
        var forged = Base64.getUrlDecoder().decode(token);
        forged[bit / 8] ^= (byte) (1 << (bit % 8));
        var text = Base64.getUrlEncoder().withoutPadding().encodeToString(forged);
        // The search of the nodes' files below shows that this reached no log.
        assertThat(
                send(Role.ANYONE, "POST", "/v1/replies/" + text, '"' + SECRET + '"').statusCode())
            .isEqualTo(404);
      }
      assertThat(client.status("po").running()).isTrue();
      assertThat(send(Role.ANYONE, "POST", path, yes).statusCode()).isEqualTo(200);
      assertThat(client.await("po").committed()).isTrue();
    }

    for (var call : services.calls("po")) {
      assertThat(call.header("Authorization"))
          .isEqualTo(call.path().equals("/credit/check") ? "Bearer " + SECRET : null);
    }
    assertThat(send(Role.ADMIN, "GET", "/v1/admin/journals/po", "").body()).doesNotContain(SECRET);
    cluster.members().forEach(member -> cluster.pause(member.id()));
    try (var files = Files.walk(dir.resolve("cluster"))) {
      for (var file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains(SECRET)).as("%s", file).isFalse();
      }
    } finally {
      cluster.members().forEach(member -> cluster.resume(member.id()));
    }
  }

  @Test
  void aPasswordInAServicesUrlIsRefusedAndNotRepeated() throws Exception {
    var path = "/v1/admin/programs?service=credit%3Dhttps://me:" + SECRET + "@bureau.example";
    var response = send(Role.ADMIN, "POST", path, "");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("--service-headers").doesNotContain(SECRET);
  }

  @Test
  void aNodeBeyondLoopbackRefusesToStartOpen() {
    var data = dir.resolve("never");
    assertThat(fermata("node", "--id", "n", "--data", data, "--bind", "0.0.0.0").fails())
        .contains("--security", "--insecure");
    assertThat(data).doesNotExist();
  }

  @Test
  @Timeout(60)
  void aRevocationTakesEffectOnAnOpenConnectionAndIsAudited() throws Exception {
    var token = authority.token(Role.READ, "mallory", Duration.ofHours(1));
    var request =
        HttpRequest.newBuilder(URI.create(url() + "/v1/cluster"))
            .header("Authorization", "Bearer " + token)
            .build();
    assertThat(https.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(200);

    fermata("revoke", "--dir", dir.resolve("cluster/security"), "--holder", "mallory").succeeds();
    while (https.send(request, BodyHandlers.ofString()).statusCode() != 401) {
      Thread.sleep(50);
    }

    assertThat(audited("refusals", "mallory"))
        .contains("\"from\":\"127.0.0.1\"", "/v1/cluster", "has been revoked")
        .doesNotContain(token);
    assertThat(audited("actions", "mallory")).contains("security loaded");
  }

  @Test
  @Timeout(120)
  void aClaimThatIsOpenGetsNoCallOnceItsTokenIsRevoked() throws Exception {
    var token = authority.token(Role.WORK, "trudy", Duration.ofHours(1), null, List.of("printer"));
    var claims = url() + "/v1/services/printer/claims/";
    var claim =
        HttpRequest.newBuilder()
            .header("Authorization", "Bearer " + token)
            .PUT(BodyPublishers.noBody());
    var open =
        https.sendAsync(
            claim.uri(URI.create(claims + "open?wait=60s")).build(), BodyHandlers.ofString());
    var probe = claim.uri(URI.create(claims + "probe")).build();
    assertThat(https.send(probe, BodyHandlers.ofString()).statusCode()).isEqualTo(200);
    fermata("revoke", "--dir", dir.resolve("cluster/security"), "--holder", "trudy").succeeds();
    while (https.send(probe, BodyHandlers.ofString()).statusCode() != 401) {
      Thread.sleep(50);
    }

    var start = "{\"type\": \"print\", \"input\": {\"text\": \"confidential\"}}";
    assertThat(send(Role.SUBMIT, "PUT", "/v1/workflows/print", start).statusCode()).isEqualTo(202);
    assertThat(open.get().body()).doesNotContain("confidential");
    assertThat(send(Role.WORK, "PUT", "/v1/services/printer/claims/next?wait=30s", "").body())
        .contains("confidential");
  }

  @Test
  @Timeout(60)
  void aRenewedCertificateIsServedWithoutARestart() throws Exception {
    var file = authority.certify("127.0.0.1", Authority.NODE_LIFETIME).resolve("node.pem");
    var renewed =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(file)));
    for (var url : cluster.urls()) {
      while (!certificateAt(url).equals(renewed)) {
        Thread.sleep(100);
      }
    }
    assertThat(send(Role.READ, "GET", "/v1/workflows", "").statusCode()).isEqualTo(200);
  }

  @Test
  @Timeout(60)
  void aDeployIsAuditedInAPrivateFolder() throws Exception {
    var record = Http.parse(audited("actions", "\"hash\""));

    assertThat(record.path("holder").asText()).isEqualTo("operator");
    assertThat(record.path("path").asText()).isEqualTo("/v1/admin/programs");
    assertThat(record.path("query").asText()).contains("credit");
    assertThat(record.at("/result/types").toString()).contains("purchase");
    assertThat(Files.getPosixFilePermissions(Path.of(cluster.members().getFirst().data())))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  private static Certificate certificateAt(String url) throws Exception {
    try (var fresh = HttpClient.newBuilder().sslContext(authority.trust()).build()) {
      var request = HttpRequest.newBuilder(URI.create(url + "/health/live")).build();
      var response = fresh.send(request, BodyHandlers.discarding());
      return response.sslSession().orElseThrow().getPeerCertificates()[0];
    }
  }

  /** Waits for the first node's audit log to have a line with this text. */
  private static String audited(String log, String text) throws Exception {
    var file = Path.of(cluster.members().getFirst().data(), "audit", log + ".jsonl");
    while (true) {
      var found = Files.readAllLines(file).stream().filter(it -> it.contains(text)).findFirst();
      if (found.isPresent()) {
        return found.get();
      }
      Thread.sleep(50);
    }
  }

  private static HttpResponse<String> send(Role role, String method, String path, String body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url() + path))
            .method(method, BodyPublishers.ofString(body));
    if (role != Role.ANYONE) {
      request.header("Authorization", "Bearer " + token(role));
    }
    return https.send(request.build(), BodyHandlers.ofString());
  }

  private static String token(Role role) {
    var services = role == Role.WORK ? List.of("printer") : List.<String>of();
    return authority.token(role, "test", Duration.ofHours(1), null, services);
  }

  private static String url() {
    return cluster.urls().getFirst();
  }

  @Test
  void aNodeRefusesAnotherHostsCertificate() {
    var foreign = authority.certify("elsewhere.example", Duration.ofDays(90));
    var node = fermata("node", "--id", "n9", "--data", dir.resolve("n9"), "--security", foreign);

    assertThat(node.fails()).contains("is for elsewhere.example", "--host is 127.0.0.1");
  }
}
