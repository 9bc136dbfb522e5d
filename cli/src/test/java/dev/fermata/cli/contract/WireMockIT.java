package dev.fermata.cli.contract;

import static com.github.tomakehurst.wiremock.client.WireMock.aResponse;
import static com.github.tomakehurst.wiremock.client.WireMock.equalTo;
import static com.github.tomakehurst.wiremock.client.WireMock.get;
import static com.github.tomakehurst.wiremock.client.WireMock.jsonResponse;
import static com.github.tomakehurst.wiremock.client.WireMock.noContent;
import static com.github.tomakehurst.wiremock.client.WireMock.ok;
import static com.github.tomakehurst.wiremock.client.WireMock.okJson;
import static com.github.tomakehurst.wiremock.client.WireMock.post;
import static com.github.tomakehurst.wiremock.client.WireMock.status;
import static com.github.tomakehurst.wiremock.core.WireMockConfiguration.options;
import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.tomakehurst.wiremock.WireMockServer;
import com.github.tomakehurst.wiremock.client.MappingBuilder;
import com.github.tomakehurst.wiremock.client.ResponseDefinitionBuilder;
import com.github.tomakehurst.wiremock.http.Fault;
import com.github.tomakehurst.wiremock.stubbing.Scenario;
import com.github.tomakehurst.wiremock.stubbing.ServeEvent;
import com.github.tomakehurst.wiremock.verification.LoggedRequest;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guide's recipes on real nodes, against a server that we did not write. */
class WireMockIT {
  private static final String RECIPES = "../examples/recipes/target/recipes.jar";
  private static final String SECRET = "s3cr3t";
  private static final WireMockServer SERVER =
      new WireMockServer(options().bindAddress("127.0.0.1").dynamicPort());

  private static LocalCluster cluster;
  private static Http http;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    SERVER.start();
    var base = "127.0.0.1:" + SERVER.port();
    SERVER.stubFor(
        post("/token")
            .withBasicAuth("shop", SECRET)
            .withRequestBody(equalTo("grant_type=client_credentials&scope=pay+read"))
            .willReturn(okJson("{\"access_token\": \"t0k3n\", \"expires_in\": 3600}")));
    var credentials =
        Files.writeString(
            dir.resolve("credentials"),
            "http://%s/bank oauth http://%s/token client_id=shop client_secret=%s scope=pay+read tokens=shared"
                .formatted(base, base, SECRET));
    var data = dir.resolve("cluster");
    fermata(
            "up",
            "--dir",
            data,
            "--port",
            0,
            "--shards",
            2,
            "--node-flag=--service-headers=" + credentials)
        .succeeds();
    cluster = LocalCluster.open(data);
    http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);
    var deploy = new ArrayList<Object>(List.of("deploy", RECIPES, "--limit", "bank=8"));
    for (var service : List.of("bank", "notary", "reports")) {
      deploy.addAll(List.of("--service", "%s=http://%s/%s".formatted(service, base, service)));
    }
    deploy.addAll(List.of("--service", "catalog=h2c://" + base + "/catalog"));
    run(deploy.toArray()).succeeds();
  }

  @AfterAll
  static void stop() throws IOException {
    SERVER.stop();
    try (var _ = cluster) {
      for (var member : cluster.members()) {
        assertThat(Files.readString(Path.of(member.log())))
            .doesNotContain(" ERROR ", SECRET, "t0k3n");
      }
    }
  }

  @Test
  void aPaymentHasOneKeyThroughResetsAndRefusals() {
    inTurn(
        () -> post("/bank/authorizations").withHeader("Authorization", equalTo("Bearer t0k3n")),
        aResponse().withFault(Fault.CONNECTION_RESET_BY_PEER),
        aResponse().withFault(Fault.MALFORMED_RESPONSE_CHUNK),
        status(401),
        status(503),
        status(429).withHeader("Retry-After", "2"),
        jsonResponse("{\"id\": \"a1\", \"more\": []}", 201));
    inTurn(
        () -> post("/bank/authorizations/a1/capture"),
        status(502),
        status(401),
        status(401),
        noContent());

    assertThat(
            ending("paid", "pay", "{'card': 'visa', 'cents': 950}")
                .at("/result/authorization")
                .asText())
        .isEqualTo("a1");
    var attempts = requests("/bank/authorizations");
    assertThat(attempts).hasSize(6);
    assertThat(attempts.stream().map(WireMockIT::key).distinct()).hasSize(1);
    assertThat(
            attempts.get(5).getLoggedDate().getTime() - attempts.get(4).getLoggedDate().getTime())
        .isGreaterThanOrEqualTo(2_000);

    await(() -> statusOf("paid").at("/afterCommit/failed").asInt() == 1);
    assertThat(run("calls", "--state", "failed").succeeds())
        .contains("paid", "bank/authorizations/{id}/capture", "status 401");
    assertThat(run("show", "paid").succeeds()).contains("0 pending, 1 failed", "status 429");
    assertThat(run("resend", "--all", "--service", "bank").succeeds()).contains("Resent 1 calls");
    await(() -> !statusOf("paid").has("afterCommit"));
    assertThat(requests("/bank/authorizations/a1/capture").stream().map(WireMockIT::key).distinct())
        .hasSize(1);
    assertThat(requests("/token"))
        .as("one at first, and one after each 401")
        .hasSizeGreaterThanOrEqualTo(4);
    assertThat(run("discard", "paid").fails()).contains("no such call");
    assertThat(http.get("/v1/admin/journals/paid").raw().body()).doesNotContain(SECRET, "t0k3n");
  }

  @Test
  void aSearchHasItsPathQueryAndHeadersOverHttp2() {
    SERVER.stubFor(
        get("/catalog/shops/north%20end/items?text=tea%26cake")
            .withHeader("Accept-Language", equalTo("nb"))
            .willReturn(okJson("[{\"sku\": \"i7\", \"cents\": 950}]").withHeader("X-Total", "41")));

    assertThat(
            ending("found", "search", "{'shop': 'north end', 'text': 'tea&cake', 'language': 'nb'}")
                .path("result"))
        .isEqualTo(Http.json("{'items': [{'sku': 'i7', 'cents': 950}], 'total': 41}"));
    assertThat(
            ending("unfound", "search", "{'shop': 'none', 'text': '', 'language': 'nb'}")
                .path("reason")
                .asText())
        .isEqualTo("no-such-shop");
  }

  @Test
  void aJobIsNamedByA202AndPolled() {
    SERVER.stubFor(post("/reports/exports").willReturn(jsonResponse("{\"id\": \"j1\"}", 202)));
    inTurn(() -> get("/reports/exports/j1"), status(503), okJson("{\"state\": \"done\"}"));
    SERVER.stubFor(get("/reports/exports/j1/file").willReturn(ok("a,b\n1,2\n")));

    assertThat(ending("exported", "export", "{'month': 'May'}").path("result").asText())
        .isEqualTo("a,b\n1,2\n");
  }

  @Test
  void aWebhookIsAnsweredOrElseWithdrawn() {
    SERVER.stubFor(post("/notary/requests").willReturn(status(202)));
    SERVER.stubFor(post("/notary/withdrawals").willReturn(noContent()));
    begin("signed", "sign", "{'title': 'lease', 'signer': 'ann'}");
    await(() -> requests("/notary/requests").size() == 1);
    begin("withdrawn", "sign", "{'title': 'will', 'signer': 'bob'}");
    await(() -> requests("/notary/requests").size() == 2);
    var calls = requests("/notary/requests");

    http.post(
            "/v1/replies/" + calls.getFirst().getHeader("Fermata-Reply-Token"),
            "{'certificate': 'c1'}")
        .is(200);
    assertThat(http.ending("signed").at("/result/certificate").asText()).isEqualTo("c1");
    run("cancel", "withdrawn").succeeds();
    await(() -> !requests("/notary/withdrawals").isEmpty());
    assertThat(requests("/notary/withdrawals"))
        .allSatisfy(
            notice -> assertThat(key(notice)).isNotNull().isNotEqualTo(key(calls.getLast())))
        .extracting(notice -> notice.getHeader("Fermata-Call"))
        .containsOnly(key(calls.getLast()));
  }

  /** Each request gets the next response, and all later ones get the last. */
  private static void inTurn(
      Supplier<MappingBuilder> request, ResponseDefinitionBuilder... responses) {
    var name = request.get().build().getRequest().getUrl();
    for (int n = 0; n < responses.length; n++) {
      SERVER.stubFor(
          request
              .get()
              .inScenario(name)
              .whenScenarioStateIs(n == 0 ? Scenario.STARTED : "after " + n)
              .willSetStateTo("after " + Math.min(n + 1, responses.length - 1))
              .willReturn(responses[n]));
    }
  }

  private static List<LoggedRequest> requests(String url) {
    return SERVER.getAllServeEvents().reversed().stream()
        .map(ServeEvent::getRequest)
        .filter(request -> request.getUrl().equals(url))
        .toList();
  }

  private static String key(LoggedRequest request) {
    return request.getHeader("Idempotency-Key");
  }

  private static void begin(String id, String type, String input) {
    http.put("/v1/workflows/" + id, "{'type': '%s', 'input': %s}".formatted(type, input)).is(202);
  }

  private static JsonNode ending(String id, String type, String input) {
    begin(id, type, input);
    return http.ending(id);
  }

  private static JsonNode statusOf(String id) {
    return Http.parse(http.get("/v1/workflows/" + id).raw().body());
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Await.until(Await.AMPLE, condition)).isTrue();
  }

  private static Cli run(Object... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--cluster", cluster.urls().getFirst()));
    return fermata(all.toArray());
  }
}
