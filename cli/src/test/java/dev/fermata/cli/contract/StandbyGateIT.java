package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Over HTTP, whatever shows state waits for a standby's archive, and nothing for a backup. */
class StandbyGateIT {
  private record Ask(int status, String method, String path, String body) {}

  private static final String PUT = "{'put': [{'channel': 'c', 'key': 'k', 'tuple': {}}]}";
  private static final String FOREIGN_PUT =
      "{'put': [{'channel': 'c', 'namespace': 'other', 'key': 'k', 'tuple': {}}]}";
  private static final String APPROVAL = "{'ref': 'boss', 'approved': true}";

  @TempDir Path dir;

  @Test
  void onlyAStandbyHoldsAnswersWhileItsStoreIsAway() throws IOException {
    var store = Files.createDirectory(dir.resolve("store"));
    var url = store.toUri().toString();
    var away = dir.resolve("away");
    try (var services = new FakeServices();
        var cluster =
            LocalCluster.up(Plan.of(dir.resolve("nodes")).port(0).nodes(1).replicas(1).shards(2))) {
      var node = cluster.urls().getFirst();
      var http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);
      fermata(
              "deploy",
              Rig.TIDEWELL,
              "--cluster",
              node,
              "--service",
              "supplier=" + services.url("supplier"),
              "--service",
              "credit=" + services.url("credit"),
              "--service",
              "approver=" + services.url("approver"))
          .succeeds();
      assertThat(fermata("archive", url, "--standby", "--cluster", node).succeeds())
          .contains("It is a standby");
      http.transact(
          "stock",
          "{'put': [{'channel': 'stock', 'key': 'po', 'tuple': {}, 'count': 10}, {'channel': 'escrow', 'key': 'po', 'tuple': {}, 'count': 10000}]}");
      http.put("/v1/workflows/po", Rig.purchase("po")).is(202);
      var asks =
          List.of(
              new Ask(200, "PUT", "/v1/transactions/t", PUT),
              new Ask(409, "PUT", "/v1/transactions/stock", PUT),
              new Ask(403, "PUT", "/v1/transactions/ungranted", FOREIGN_PUT),
              new Ask(400, "PUT", "/v1/workflows/odd", "{'type': 'undeployed', 'input': {}}"),
              new Ask(202, "PUT", "/v1/workflows/another", Rig.purchase("another")),
              new Ask(200, "GET", "/v1/workflows/po", ""),
              new Ask(404, "GET", "/v1/workflows/none", ""),
              new Ask(200, "GET", "/v1/workflows", ""),
              new Ask(200, "GET", "/v1/inspections/po", ""),
              new Ask(200, "GET", "/v1/calls", ""),
              new Ask(200, "GET", "/v1/triggers", ""),
              new Ask(200, "GET", "/v1/grants", ""),
              new Ask(200, "GET", "/v1/changes?channel=c", ""),
              new Ask(200, "POST", "/v1/reads", "{'queries': [{'channel': 'c'}]}"),
              new Ask(410, "PUT", "/v1/workflows/stock/mailboxes/m/1", "{}"),
              new Ask(200, "POST", services.approvalPath("po"), APPROVAL));

      Files.move(store, away);
      assertThat(sendAll(http, asks))
          .allSatisfy(it -> assertThat(it.isProblem(503)).contains("standby's archive"));
      http.get("/health/ready").is(200);
      http.get("/v1/changes").isProblem(400);
      Files.move(away, store);
      requireTheirAnswers(http, asks);

      assertThat(fermata("archive", url, "--backup", "--cluster", node).succeeds())
          .contains("It is a backup");
      Files.move(store, away);
      requireTheirAnswers(http, asks);
    }
  }

  private static void requireTheirAnswers(Http http, List<Ask> asks) {
    var responses = sendAll(http, asks).iterator();
    asks.forEach(ask -> responses.next().is(ask.status));
  }

  private static List<Http.Response> sendAll(Http http, List<Ask> asks) {
    var sent = asks.stream().map(it -> http.send(it.method, it.path, it.body)).toList();
    return sent.stream().map(CompletableFuture::join).toList();
  }
}
