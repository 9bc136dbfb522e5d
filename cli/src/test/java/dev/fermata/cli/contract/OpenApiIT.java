package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The OpenAPI file says what the nodes do. */
@ExtendWith(Rig.Shared.class)
class OpenApiIT {
  @TempDir private static Path archive;
  private static final Path GATEWAY = Path.of("../node/src/main/java/dev/fermata/node/gateway");
  private static final Pattern ROUTE =
      Pattern.compile("new Route\\(\\s*(\\w+),[^\";]*?(GET|PUT|POST|DELETE)[^\";]*\"(/[^\"]*)\"");

  private final Rig rig;
  private final OpenApi api;
  private final Set<String> tried = new TreeSet<>();

  OpenApiIT(Rig rig) throws IOException {
    this.rig = rig;
    this.api = new OpenApi(rig.http.get("/openapi.yaml").raw().body());
  }

  @Test
  void everyRouteButTheConsolesIsDescribedWithItsScope() throws IOException {
    var routes = new TreeMap<String, String>();
    try (var sources = Files.list(GATEWAY)) {
      for (var source : sources.toList()) {
        ROUTE
            .matcher(Files.readString(source))
            .results()
            .forEach(row -> routes.put(row.group(2) + " " + row.group(3), row.group(1)));
      }
    }
    routes.keySet().removeAll(Set.of("GET /", "GET /console/{file}"));

    assertThat(api.operations()).isEqualTo(routes.keySet());
    routes.forEach(
        (route, scope) -> assertThat(api.scopeOf(route)).as(route).isEqualToIgnoringCase(scope));
  }

  @Test
  void everyOperationAnswersAsDescribed() throws IOException {
    liveAndDie();
    ask(200, "PUT /v1/admin/shards", "", "{'auto': true, 'maxShards': 2}");
    ask(400, "PUT /v1/admin/shards", "", "{'auto': true, 'shards': 4}");
    ask(200, "GET /v1/cluster", "");
    ask(200, "GET /v1/map", "");
    ask(200, "GET /v1/namespace", "");
    ask(200, "PUT /v1/admin/grants", "?channel=stock&to=buying&right=read");
    ask(400, "PUT /v1/admin/grants", "?channel=stock&to=buying");
    ask(200, "GET /v1/grants", "");
    ask(200, "DELETE /v1/admin/grants", "?channel=stock&to=buying&right=read");
    ask(200, "GET /v1/activity", "");
    ask(200, "GET /v1/schemas", "");
    ask(200, "GET /v1/admin/reservations", "?channel=stock&key=i1");
    ask(200, "GET /v1/calls", "?state=failed&partial=true");
    ask(404, "POST /v1/admin/calls/{id}", "described");
    ask(404, "DELETE /v1/admin/calls/{id}", "described");
    ask(200, "GET /v1/placement", "?key=i7");
    ask(400, "GET /v1/placement", "");
    ask(200, "GET /health/live", "");
    ask(200, "GET /health/ready", "");
    var settled = rig.http.send("GET", "/health/settled", "").join();
    checked(settled.raw().statusCode() == 503 ? 503 : 200, "GET /health/settled", settled);
    ask(200, "GET /metrics", "");
    ask(200, "GET /openapi.yaml", "");
    ask(409, "GET /v1/admin/drains/{node}", "n1");
    ask(410, "GET /v1/admin/drains/{node}", "n9");
    ask(409, "PUT /v1/admin/drains/{node}", "n9");
    ask(200, "DELETE /v1/admin/drains/{node}", "n1");
    ask(200, "POST /v1/stamps", "");
    ask(400, "PUT /v1/admin/archive", "", "{'url': 'ftp://nowhere'}");
    ask(200, "PUT /v1/admin/archive", "", "{'url': '%s'}".formatted(archive.toUri()));
    ask(200, "GET /v1/admin/archive", "");
    ask(200, "DELETE /v1/admin/archive", "");
    ask(200, "PUT /v1/admin/read-only", "");
    ask(200, "DELETE /v1/admin/read-only", "");
    ask(200, "PUT /v1/admin/preferred-zones", "", "{'zones': []}");
    ask(409, "PUT /v1/admin/preferred-zones", "", "{'zones': ['moon']}");
    ask(200, "PUT /v1/admin/shards", "", "{'shards': 4}");
    var expiry = "{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}";
    ask(200, "PUT /v1/admin/triggers/{name}", "lapse", expiry);
    ask(200, "PUT /v1/admin/trigger-pauses/{name}", "lapse");
    ask(200, "GET /v1/triggers", "");
    ask(200, "DELETE /v1/admin/trigger-pauses/{name}", "lapse");
    ask(200, "DELETE /v1/admin/triggers/{name}", "lapse");
    ask(200, "POST /v1/admin/vouch", "");
    ask(409, "POST /v1/admin/vouch/{node}", "n9");
    var peers = rig.cluster.members().stream().map(member -> "'" + member.peer() + "'").toList();
    ask(200, "POST /v1/admin/founding", "", "{'peers': " + peers + ", 'shards': 4}");
    checked(
        200,
        "POST /v1/admin/programs",
        rig.http.upload(rig.http.stamped("/v1/admin/programs"), Rig.TIDEWELL));
    checked(400, "POST /v1/admin/backups", rig.http.post("/v1/admin/backups", "no protobuf"));

    pull();

    assertThat(tried).isEqualTo(api.operations());
  }

  private void pull() throws IOException {
    rig.deployPulled();
    rig.http
        .put("/v1/workflows/described-pull", "{'type': 'print', 'input': {'text': 'x'}}")
        .is(202);
    var claim = "PUT /v1/services/{name}/claims/{id}";
    ask(200, claim, "printer/claims/described?wait=30s");
    ask(409, claim, "credit/claims/described");
    var call = rig.http.put("/v1/services/printer/claims/described", "").is(200).at("/calls/0");
    var token = call.path("token").asText();
    var beat = token + "/heartbeat?lease=" + call.path("lease").asText();
    ask(200, "POST /v1/replies/{token}/heartbeat", beat);
    ask(200, "POST /v1/replies/{token}", token, "{'text': 'y'}");
  }

  private void liveAndDie() {
    rig.stock("described");
    ask(202, "PUT /v1/workflows/{id}", "described", Rig.purchase("described"));
    var token = rig.services.approvalPath("described").substring("/v1/replies/".length());
    ask(200, "GET /v1/inspections/{id}", "described");
    var send = "PUT /v1/workflows/{id}/mailboxes/{mailbox}/{messageId}";
    ask(400, send, "described/mailboxes/none/1", "{}");
    ask(200, "PUT /v1/admin/pauses/{id}", "described");
    ask(409, "POST /v1/admin/retries/{id}", "described?call=bank");
    ask(200, "DELETE /v1/admin/pauses/{id}", "described");
    ask(200, "POST /v1/admin/migrations", "", "{'ids': ['described', 'nobody'], 'dryRun': true}");
    ask(404, "POST /v1/admin/answers/{id}", "described?key=none", "{}");
    ask(200, "GET /v1/workflows", "?state=running&since=2020-01-01T00:00:00Z");
    ask(200, "POST /v1/replies/{token}", token, "{'ref': 'boss', 'approved': true}");
    ask(200, "POST /v1/replies", "", "{'replies': [{'token': 'none', 'body': {}}]}");
    ask(200, "GET /v1/workflows/{id}", "described?wait=30s");
    ask(404, "GET /v1/workflows/{id}", "undescribed");
    ask(200, "GET /v1/inspections/{id}", "described");
    ask(200, "GET /v1/admin/journals/{id}", "described");
    ask(200, "DELETE /v1/workflows/{id}", "described");
    ask(200, "GET /v1/workflows", "?state=committed&limit=2");
    ask(400, "GET /v1/workflows", "?state=asleep");
    ask(200, "GET /v1/changes", "?channel=orders&limit=1");
    ask(400, "GET /v1/changes", "");
    ask(200, "POST /v1/reads", "", "{'queries': [{'channel': 'orders', 'match': {}}], 'limit': 1}");
    ask(
        200,
        "PUT /v1/transactions/{id}",
        "described-take",
        "{'take': [{'channel': 'c', 'key': 'k', 'match': {}}], 'put': [{'channel': 'c', 'key': 'k', 'tuple': {}}]}");
  }

  private void ask(int status, String operation, String rest) {
    ask(status, operation, rest, "");
  }

  /** {@code rest} takes the place of the path's parameter, or follows the path. */
  private void ask(int status, String operation, String rest, String body) {
    if (!body.isEmpty()) {
      api.checkRequest(operation, Http.json(body));
    }
    var words = operation.replaceAll("\\{.*", "").split(" ", 2);
    var path = api.takesStamp(operation) ? rig.http.stamped(words[1] + rest) : words[1] + rest;
    checked(status, operation, rig.http.send(words[0], path, body).join());
  }

  private void checked(int status, String operation, Http.Response response) {
    assertThat(response.raw().statusCode())
        .as(operation + ": " + response.raw().body())
        .isEqualTo(status);
    api.checkResponse(operation, response);
    tried.add(operation);
  }
}
