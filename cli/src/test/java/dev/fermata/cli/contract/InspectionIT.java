package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.client.Client;
import dev.fermata.core.inspect.Replay;
import dev.fermata.core.worker.calls.ReplyToken;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Tests the commands that inspect a cluster, and those that change tuples and workflows. */
@ExtendWith(Rig.Shared.class)
class InspectionIT {
  private final Rig rig;

  InspectionIT(Rig rig) {
    this.rig = rig;
  }

  private Cli run(Object... arguments) {
    return fermata(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", rig.url())).toArray());
  }

  private String awaitingApproval(String order) {
    rig.stock(order);
    rig.http.put("/v1/workflows/" + order, Rig.purchase(order)).is(202);
    return rig.services.approvalPath(order);
  }

  @Test
  void statusShowsNodesAndShards() {
    assertThat(run("status").succeeds()).contains("n3", "shard 3", "sequencer", "commits");
    assertThat(Http.parse(run("status", "--json").succeeds()).at("/cluster/shards")).hasSize(4);
  }

  @Test
  void tuplesArePutReadAndTaken() {
    run("put", "notes", "k\u001b[2J", "{\"n\": 1}", "--count", 3).succeeds();
    run("take", "notes", "k\u001b[2J", "{\"n\": 1}").succeeds();

    assertThat(run("take", "notes", "other").fails()).contains("no-match");
    assertThat(run("read", "notes").succeeds())
        .containsPattern("2 +\\{\"n\":1}")
        .doesNotContain("\u001b");
    assertThat(run("put", "notes", "k", "{oops").exitCode()).isEqualTo(2);
  }

  @Test
  void aWorkflowIsShownWithItsLinesAndReplayedWithoutCalls(@TempDir Path folder) {
    var approval = awaitingApproval("shown");
    assertThat(run("show", "shown").succeeds())
        .containsPattern("Purchase.java:\\d+ +call approver/approve")
        .containsPattern("-2 .+ on stock/shown");
    rig.http.post(approval, "{'ref': 'boss', 'approved': true}").is(200);
    var result = rig.http.ending("shown").path("result").toString();
    int calls = rig.services.calls("shown").size();

    var journal = folder.resolve("shown.journal");
    assertThat(run("replay", "shown", "--save", journal).succeeds())
        .contains("As recorded", result)
        .containsPattern("after \\d+ events");
    assertThat(
            run("replay", "--from", journal, "--jar", "../examples/classics/target/classics.jar")
                .fails())
        .contains("IT DIFFERS", "no workflow \"purchase\"");
    assertThat(rig.services.calls("shown")).hasSize(calls);
    assertThat(run("show", "nobody").fails()).contains("There is no workflow 'nobody'");
  }

  @Test
  void anInspectionHoldsNothingThatMakesAReplyToken() {
    awaitingApproval("discreet");
    var call = rig.services.calls("discreet").getLast();
    var secret = Replay.parse(export("discreet")).getHistory().getStart().getSecret().toByteArray();

    var token = call.header("Fermata-Reply-Token");
    var callId = ReplyToken.parse(token).orElseThrow().call().toByteArray();

    var inspection = rig.http.get("/v1/inspections/discreet").is(200).toString();
    assertThat(inspection).doesNotContain(token);
    for (var hidden : List.of(secret, callId)) {
      assertThat(inspection)
          .doesNotContain(
              HexFormat.of().formatHex(hidden),
              Base64.getEncoder().withoutPadding().encodeToString(hidden),
              Base64.getUrlEncoder().withoutPadding().encodeToString(hidden));
    }

    // The idempotency key is shown, to find the call in its service's logs. It is no reply token.
    var key = call.header("Idempotency-Key");
    var forged =
        new ReplyToken("discreet", ByteString.copyFrom(Base64.getUrlDecoder().decode(key)));
    for (var guess : List.of(key, forged.text())) {
      rig.http.post("/v1/replies/" + guess, "{}").isProblem(404);
    }
  }

  private byte[] export(String id) {
    try (var client = Client.of(rig.cluster.urls())) {
      return client.admin().export(id);
    }
  }

  @Test
  void workflowsAreStartedListedAndCancelledInBulk() {
    List.of("bulk-1", "bulk-2", "bulky").forEach(this::awaitingApproval);
    rig.stock("bulk-3");
    run("start", "purchase", Http.json(Rig.purchase("bulk-3")).path("input"), "--id", "bulk-3")
        .succeeds();

    assertThat(run("list", "--state", "running", "--prefix", "bulk").succeeds().lines()).hasSize(5);
    assertThat(run("cancel").exitCode()).isEqualTo(2);
    assertThat(run("cancel", "--all", "--prefix", "bulk-", "--type", "").fails()).contains("empty");
    assertThat(run("cancel", "--all", "--type", "purchase", "--prefix", "bulk-").succeeds())
        .contains("Cancelled 3.");
    assertThat(
            Http.parse(run("list", "--prefix", "bulk", "--json").succeeds())
                .findValuesAsText("state"))
        .containsExactly("aborted", "aborted", "aborted", "running");
    assertThat(run("cancel", "bulky", "stock-bulky").fails())
        .contains("Cancelled 1.", "stock-bulky had committed.");
  }

  @Test
  void trustingADiskNeedsAYesAndDrainingAKnownNode() {
    assertThat(run("vouch", "n2").fails()).contains("Nothing was done");
    assertThat(run("vouch", "n2", "--yes").succeeds()).contains("5 replicas on n2");
    assertThat(run("drain", "n9").fails()).contains("n9");
    assertThat(run("drain", "n2", "--undo").succeeds()).contains("not draining");
  }
}
