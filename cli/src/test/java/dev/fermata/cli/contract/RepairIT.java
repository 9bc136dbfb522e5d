package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** An operator repairs workflows with the commands alone. */
@ExtendWith(Rig.Shared.class)
class RepairIT {
  private static final String APPROVED = "{\"approved\": true}";

  private final Rig rig;
  @TempDir Path folder;

  RepairIT(Rig rig) {
    this.rig = rig;
  }

  @Test
  void aBugIsFixedInWorkflowsThatAreParkedOrPaused() throws IOException {
    deploy(BuggyRefund.class);
    run("put", "vouchers", "refund-parked", "{\"cents\": \"ten\"}").succeeds();
    start("refund-paused", 0);
    start("refund-parked", 0);
    start("refund-changed", 3);

    assertThat(run("answer", "refund-paused", "{\"aproved\": true}").fails())
        .contains("answer.approved is missing");
    var open = rig.http.get("/v1/inspections/refund-paused").is(200).path("portrait");
    var byHand = "/v1/admin/answers/refund-paused?key=" + open.findValue("call").asText();
    run("answer", "refund-paused", APPROVED).succeeds();
    var asSent = APPROVED.replace(" ", "");
    assertThat(rig.http.post(byHand, asSent).is(200).path("repeat").asBoolean()).isFalse();
    assertThat(rig.http.post(byHand + "&status=500", "{}").is(200).path("repeat").asBoolean())
        .isTrue();
    Await.require(
        "the pause", () -> rig.http.get("/v1/workflows/refund-paused").is(200).has("paused"));
    assertThat(run("list", "--paused", "--type", "refund", "--since", "1h").succeeds())
        .contains("refund-paused", "paused (failed)")
        .doesNotContain("refund-parked");
    assertThat(run("show", "refund-paused").succeeds()).contains("/ by zero", "BuggyRefund.java:");
    assertThat(run("show", "refund-parked").succeeds())
        .contains("Voucher.cents must be a number")
        .containsPattern("call approver/approve +\\d{4}-\\d\\d-\\d\\dT");

    deploy(FixedRefund.class);
    assertThat(run("migrate", "--all", "--type", "refund", "--dry-run").fails())
        .contains("Would migrate 2; 1 refused.", "refund-changed", "FixedRefund.java:");
    assertThat(rig.http.get("/v1/workflows/refund-paused").is(200).has("paused")).isTrue();

    run("migrate", "refund-paused", "refund-parked").succeeds();
    assertThat(run("migrate", "refund-changed").fails()).contains("open call approver/approve");
    assertThat(run("migrate", "refund-parked").succeeds()).contains("1 on the latest deploy");
    assertThat(run("migrate", "refund-nobody").fails()).contains("not-found");

    run("pause", "refund-parked").succeeds();
    assertThat(run("migrate", "refund-parked").fails()).contains("still paused");
    rig.http.post(rig.services.approvalPath("refund-parked"), APPROVED).is(200);
    assertThat(run("resume", "--all", "--type", "refund").succeeds()).contains("Resumed 1.");
    for (var id : List.of("refund-paused", "refund-parked")) {
      assertThat(rig.http.ending(id).path("result").asInt()).isEqualTo(100);
      assertThat(rig.services.calls(id)).hasSize(1);
    }

    run("migrate", "refund-changed", "--allow-repeats").succeeds();
    Await.require("the new call", () -> rig.services.calls("refund-changed").size() == 2);
    run("cancel", "refund-changed").succeeds();
  }

  @Test
  void aFixReachesAParkedWorkflowAndNoNewOne() throws IOException {
    deploy(BuggyRefund.class);
    start("ramp-parked", 0);
    var fix = folder.resolve("fix.jar");
    Files.write(fix, Program.pack(List.of(FixedRefund.class)).toByteArray());
    assertThat(run("deploy", fix, "--ramp", "half").fails()).contains("whole percentage");
    assertThat(run("deploy", fix, "--ramp", "101").fails()).contains("0 to 100");
    var hash = run("deploy", fix, "--ramp", "0%").succeeds().split(" as |:", -1)[1];
    assertThat(run("status").succeeds()).contains("refund: 0% of new workflows run " + hash);
    start("ramp-new", 0);

    assertThat(run("migrate", "ramp-parked", "--to", "fix").fails()).contains("6 digits");
    assertThat(run("migrate", "ramp-parked", "--to", "000000").fails()).contains("--ramp 0");
    assertThat(run("migrate", "ramp-parked", "--to", hash).succeeds()).contains("Migrated 1.");
    run("answer", "ramp-parked", APPROVED).succeeds();
    run("answer", "ramp-new", APPROVED).succeeds();
    assertThat(rig.http.ending("ramp-parked").path("result").asInt()).isEqualTo(100);
    Await.require("the old bug", () -> status("ramp-new").has("paused"));

    run("cancel", "ramp-new").succeeds();
    deploy(FixedRefund.class);
    assertThat(run("status").succeeds()).doesNotContain("of new workflows");
  }

  @Test
  void aConflictIsNotWaivedInPassing() throws IOException {
    deploy(Payments.class);
    run("put", "invoices", "batch", "{\"number\": 3}").succeeds();
    rig.http
        .put("/v1/workflows/batch", "{'type': 'payments', 'input': {'order': 'batch'}}")
        .is(202);
    Await.require("the first payment", () -> rig.services.calls("batch").size() == 1);
    run("put", "invoices", "batch", "{\"number\": 1}").succeeds();
    run("answer", "batch", "{\"number\": 3}").succeeds();
    Await.require("the pause", () -> rig.http.get("/v1/workflows/batch").is(200).has("paused"));
    // The answer was posted, so it is a reply, and the changed invoices are the first conflict.
    assertThat(run("show", "batch").succeeds()).contains("invoices/batch", "A reply has come");
    var first = pauseOf("batch");
    assertThat(run("resume", "batch", "--accept", "--pause", first).fails())
        .contains("nothing to accept");
    run("resume", "batch", "--waive", "--pause", first).succeeds();
    Await.require(
        "the conflict", () -> status("batch").path("paused").toString().contains("leaves out"));
    assertThat(run("show", "batch").succeeds()).contains("invoices/batch", "leaves out", "--waive");
    assertThat(run("resume", "batch", "--waive", "--pause", first).fails())
        .contains("another pause");
    var second = pauseOf("batch");

    run("resume", "--all", "--type", "payments").succeeds();
    Await.require("the pause", () -> rig.http.get("/v1/workflows/batch").is(200).has("paused"));
    rig.http.delete("/v1/admin/pauses/batch?waive=yes").is(400);
    assertThat(pauseOf("batch")).as("a new pause with the same text").isNotEqualTo(second);
    assertThat(rig.services.calls("batch")).hasSize(1);

    run("resume", "--all", "--type", "payments", "--waive").succeeds();
    Await.require("the new payment", () -> rig.services.calls("batch").size() == 2);
    run("cancel", "batch").succeeds();
  }

  @Test
  void aPriceThatChangesAfterItsApprovalIsCommittedOnlyOnceItIsAccepted() throws IOException {
    deploy(Payments.class);
    run("put", "invoices", "single", "{\"number\": 900}").succeeds();
    rig.http
        .put("/v1/workflows/single", "{'type': 'approval', 'input': {'order': 'single'}}")
        .is(202);
    Await.require("the request", () -> rig.services.calls("single").size() == 1);
    var place = "'channel': 'invoices', 'key': 'single'";
    rig.http
        .put(
            "/v1/transactions/dearer",
            "{'take': [{%s}], 'put': [{%s, 'tuple': {'number': 901}}]}".formatted(place, place))
        .is(200);
    run("answer", "single", "{\"number\": 0}").succeeds();
    Await.require("the pause", () -> status("single").has("paused"));
    var seen = pauseOf("single");
    assertThat(run("show", "single").succeeds())
        .contains("Payments.java:", "900", "901", "--accept", "--pause " + seen);
    rig.http.delete("/v1/admin/pauses/single?accept=true&waive=true").is(400);
    rig.http.delete("/v1/admin/pauses/single?accept=true").is(400);
    rig.http.delete("/v1/admin/pauses/single?waive=true&pause=").is(400);
    assertThat(run("resume", "single", "--accept").exitCode()).isEqualTo(2);

    // Another operator has it paused anew, before the first one confirms what they have read.
    rig.http
        .put(
            "/v1/transactions/dearest",
            "{'take': [{%s}], 'put': [{%s, 'tuple': {'number': 90000}}]}".formatted(place, place))
        .is(200);
    run("resume", "single").succeeds();
    Await.require("the pause", () -> status("single").path("paused").toString().contains("90000"));
    var next = pauseOf("single");
    assertThat(run("resume", "single", "--accept", "--pause", seen).fails())
        .contains("another pause");
    assertThat(pauseOf("single")).isEqualTo(next);

    assertThat(run("resume", "single", "--accept", "--pause", next).succeeds())
        .contains("Resumed 1.");

    assertThat(rig.http.ending("single").path("result").asInt()).isEqualTo(90_000);
    assertThat(rig.services.calls("single")).hasSize(1);
  }

  private String pauseOf(String id) {
    return status(id).at("/paused/id").asText();
  }

  @Test
  void aResumeOrACancelByReasonLeavesOtherWorkflowsAlone() throws IOException {
    deploy(BuggyRefund.class);
    start("reason-failed", 0);
    start("reason-held", 1);
    start("reason-running", 1);
    run("answer", "reason-failed", APPROVED).succeeds();
    Await.require("the pause", () -> status("reason-failed").has("paused"));
    run("pause", "reason-held").succeeds();

    rig.http.delete("/v1/workflows/reason-running?reason=").is(400);
    for (var id : List.of("reason-held", "reason-running")) {
      rig.http.delete(rig.http.stamped("/v1/admin/pauses/" + id + "?reason=failed")).is(200);
      rig.http.delete(rig.http.stamped("/v1/workflows/" + id + "?reason=failed")).is(200);
    }
    assertThat(run("cancel", "--all", "--prefix", "reason-", "--reason", "failed").succeeds())
        .contains("Cancelled 1.");
    assertThat(status("reason-failed").path("reason").asText()).isEqualTo("cancelled");
    assertThat(status("reason-held").at("/paused/reason").asText()).isEqualTo("operator");

    assertThat(run("resume", "--all", "--prefix", "reason-", "--reason", "operator").succeeds())
        .contains("Resumed 1.");
    assertThat(status("reason-held").has("paused")).isFalse();
    assertThat(run("cancel", "--all", "--prefix", "reason-").succeeds()).contains("Cancelled 2.");
  }

  @Test
  void aBranchThatThrowsIsShownWhileItsParentWaits() throws IOException {
    deploy(Forgetful.class);
    rig.http.put("/v1/workflows/forgot", "{'type': 'forgetful', 'input': {'text': 'x'}}").is(202);
    Await.require("the failure", () -> status("forgot").has("failedBranches"));

    assertThat(run("show", "forgot").succeeds())
        .contains("a branch has failed", "branch 1 at Forgetful.java:", "no such printer");
    var metrics = new StringBuilder();
    rig.cluster.urls().forEach(_ -> metrics.append(rig.http.get("/metrics").raw().body()));
    assertThat(metrics).contains("fermata_branches_failed_total{type=\"forgetful\"} 1");
    run("cancel", "forgot").succeeds();
  }

  @Test
  void aWorkflowThatKeepsBeingRewoundSaysSo() throws IOException {
    deploy(Hesitant.class);
    rig.http.put("/v1/workflows/starved", "{'type': 'hesitant', 'input': {'name': 'x'}}").is(202);
    var bid = "{'put': [{'channel': 'bids', 'key': 'x', 'tuple': {}}]}";
    Await.require(
        "the tenth rewind",
        () -> {
          rig.http.put("/v1/transactions/" + UUID.randomUUID(), bid).is(200);
          return status("starved").has("starving");
        });

    assertThat(run("show", "starved").succeeds()).contains("since bids/x keeps changing");
    var metrics = new StringBuilder();
    rig.cluster.urls().forEach(_ -> metrics.append(rig.http.get("/metrics").raw().body()));
    assertThat(metrics)
        .containsPattern("fermata_starving_rewinds_total\\{type=\"hesitant\"} [1-9]");
    run("put", "bids", "closing", "{}").succeeds();
    assertThat(rig.http.ending("starved").has("starving")).isFalse();
  }

  private JsonNode status(String id) {
    return rig.http.get("/v1/workflows/" + id).is(200);
  }

  private void start(String id, int parts) {
    var body = "{'type': 'refund', 'input': {'order': '%s', 'parts': %d}}".formatted(id, parts);
    rig.http.put("/v1/workflows/" + id, body).is(202);
    rig.services.approvalPath(id);
  }

  private void deploy(Class<?> program) throws IOException {
    var jar = folder.resolve(program.getSimpleName() + ".jar");
    Files.write(jar, Program.pack(List.of(program)).toByteArray());
    run("deploy", jar, "--service", "approver=" + rig.services.url("approver")).succeeds();
  }

  private Cli run(Object... arguments) {
    return fermata(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", rig.url())).toArray());
  }
}
