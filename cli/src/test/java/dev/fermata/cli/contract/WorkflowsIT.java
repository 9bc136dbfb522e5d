package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Http.json;
import static dev.fermata.cli.contract.Rig.purchase;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import dev.fermata.cli.contract.FakeServices.Call;
import java.net.http.HttpClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The contract's workflows, replies and outside calls. */
@ExtendWith(Rig.Shared.class)
class WorkflowsIT {
  private static final String APPROVED = "{'ref': 'boss', 'approved': true}";

  private final Rig rig;
  private final Http http;

  WorkflowsIT(Rig rig) {
    this.rig = rig;
    this.http = rig.http;
  }

  /** Starts a purchase, and gives the path at which it waits for its approval. */
  private String awaitingApproval(String order, String body) {
    rig.stock(order);
    http.put("/v1/workflows/" + order, body).is(202);
    return rig.services.approvalPath(order);
  }

  private JsonNode approved(String order, String suppliers) {
    http.post(awaitingApproval(order, purchase(order, suppliers)), APPROVED).is(200);
    return http.ending(order);
  }

  private JsonNode books(String order) {
    var channels = Stream.of("stock", "escrow", "reservations", "orders");
    var queries = channels.map(name -> "{'channel': '%s', 'key': '%s'}".formatted(name, order));
    return http.read(String.join(",", queries.toList()));
  }

  @Test
  void aPurchaseShowsNothingUntilItCommitsAndThenAll() {
    var approval = awaitingApproval("whole", purchase("whole"));
    var running = http.get("/v1/workflows/whole?wait=100ms").is(200);
    assertThat(running.path("state").asText()).isEqualTo("running");
    assertThat(running.fieldNames())
        .toIterable()
        .contains("id", "position", "result", "reason", "worker")
        .contains("events", "rewinds", "resumes", "mostReplayed");
    var before = books("whole");
    assertThat(before.findValuesAsText("count")).containsExactly("10", "10000");

    var waiting = http.send("GET", "/v1/workflows/whole?wait=60s", "");
    http.post(approval, APPROVED).is(200);
    var ended = waiting.join().is(200);
    assertThat(ended.path("state").asText()).isEqualTo("committed");
    assertThat(ended.path("reason").isNull()).isTrue();
    assertThat(ended.path("worker").asText()).matches("n[123]");
    assertThat(ended.at("/result/supplier").asText()).isEqualTo("s1");
    assertThat(ended.at("/result/approval").asText()).isEqualTo("boss");

    var after = books("whole");
    assertThat(after.findValuesAsText("count")).containsExactly("8", "9800", "1", "1");
    assertThat(after.at("/results/3/0/tuple")).isEqualTo(ended.path("result"));
    assertThat(ended.path("position").asText())
        .hasSameSizeAs(after.path("position").asText())
        .isStrictlyBetween(before.path("position").asText(), after.path("position").asText());
  }

  @Test
  void aReservationRefusesRivalsAndShowsOnlyToOperators() {
    var reserving = purchase("booked").replace("{'buyer'", "{'reserve': true, 'buyer'");
    var approval = awaitingApproval("booked", reserving);

    assertThat(books("booked").findValuesAsText("count")).containsExactly("10", "10000");
    var rival =
        http.transact("booked-9", "{'take': [{'channel': 'stock', 'key': 'booked', 'count': 9}]}");
    assertThat(rival.path("reason").asText()).isEqualTo("reserved");
    var listed = http.get("/v1/admin/reservations?channel=stock&key=booked").is(200);
    assertThat(listed.findValuesAsText("workflow")).containsExactly("booked");
    assertThat(listed.findValuesAsText("count")).containsExactly("2");
    var shown = http.get("/v1/inspections/booked").is(200).findPath("reservations");
    assertThat(shown.findValuesAsText("count")).containsExactly("2");
    http.get("/v1/admin/reservations?channel=stock").isProblem(400);

    http.post(approval, APPROVED).is(200);
    assertThat(http.ending("booked").path("state").asText()).isEqualTo("committed");
  }

  @Test
  void theSameIdWithAnEqualValueIsTheSameWorkflow() {
    awaitingApproval("same", purchase("same"));
    var respelt =
        purchase("same")
            .replace("'minQuotes': 1,", "")
            .replace("{'buyer'", "{'minQuotes':1.0,'buyer'");
    http.put("/v1/workflows/same", respelt).is(202);
    http.put("/v1/workflows/same", purchase("other")).isProblem(409);
    http.put("/v1/transactions/same", "{'take': [], 'put': []}").isProblem(409);
    http.put("/v1/workflows/stock-same", purchase("same")).isProblem(409);
    assertThat(rig.services.quotes("same", "s22")).hasSizeLessThan(2);
  }

  @Test
  void aWorkflowThatWasNeverStartedIsNotFound() {
    http.get("/v1/workflows/nobody?wait=1s").isProblem(404);
    http.delete("/v1/workflows/nobody").isProblem(404);
  }

  @Test
  void aCancelLeavesNothingAndTurnsLateAnswersAway() {
    var approval = awaitingApproval("cancelled", purchase("cancelled"));
    var ended = http.delete("/v1/workflows/cancelled").is(200);
    assertThat(ended.path("state").asText()).isEqualTo("aborted");
    assertThat(ended.path("reason").asText()).isEqualTo("cancelled");
    http.post(approval, APPROVED).isProblem(410);
    assertThat(books("cancelled").findValuesAsText("count")).containsExactly("10", "10000");
  }

  @Test
  void aCancelAfterTheCommitChangesNothing() {
    var ended = approved("kept", "{'name': 's1', 'keyed': true}");
    assertThat(ended.path("state").asText()).isEqualTo("committed");
    assertThat(http.delete("/v1/workflows/kept").is(200)).isEqualTo(ended);
  }

  @Test
  void theFirstAnswerStands() {
    var approval = awaitingApproval("twice", purchase("twice", "{'name': 'slow', 'keyed': false}"));
    http.post(approval, "{'ref': 'boss', 'approved'").isProblem(400);
    http.post(approval, APPROVED).is(200);
    http.post(approval, "{'ref': 'other', 'approved': false}").is(200);
    http.post(rig.services.slowQuotePath("twice"), "{'ref': 'q', 'amount': 1, 'terms': ''}")
        .is(200);
    assertThat(http.ending("twice").at("/result/approval").asText()).isEqualTo("boss");
  }

  /** Generated clients send text so. This text is itself JSON, which lets the purchase read it. */
  @Test
  void textThatIsSentAsAJsonStringIsUnwrapped() {
    var path = awaitingApproval("wrapped", purchase("wrapped")) + "?format=text";
    var wrapped = "'" + APPROVED.replace("'", "\\'") + "'";
    http.send("POST", path, "packed", "Content-Encoding", "gzip").join().isProblem(400);
    var type = "application/json; charset=ISO-8859-1";
    http.send("POST", path, wrapped, "Content-Type", type).join().is(200);
    assertThat(http.ending("wrapped").at("/result/approval").asText()).isEqualTo("boss");
  }

  @Test
  void aReplyCanRecordAFailure() {
    http.post(awaitingApproval("failed", purchase("failed")) + "?status=500", "oops").is(200);
    assertThat(http.ending("failed").path("state").asText()).isEqualTo("aborted");
  }

  @Test
  void anAnswerAfterTheTimeoutIsTooLate() {
    var approval = awaitingApproval("late", purchase("late").replace("600000", "2000"));
    assertThat(http.ending("late").path("reason").asText()).isIn("approval-expired", "no-credit");
    http.post(approval, APPROVED).isProblem(410);
  }

  @Test
  void aForgedTokenAnswersNothing() {
    var approval = awaitingApproval("forged", purchase("forged"));
    for (int at = "/v1/replies/".length(); at < approval.length() - 1; at += 3) {
      var forged = new StringBuilder(approval);
      forged.setCharAt(at, approval.charAt(at) == '0' ? '1' : '0');
      assertThat(http.post(forged.toString(), APPROVED).raw().statusCode()).isBetween(400, 499);
    }
    http.post("/v1/replies/nonsense", APPROVED).isProblem(404);
    assertThat(http.get("/v1/workflows/forged").is(200).path("state").asText())
        .isEqualTo("running");
  }

  @Test
  void anAbortThatRestsOnAnObservationHasAPosition() {
    http.put("/v1/workflows/unstocked", purchase("unstocked")).is(202);
    var ended = http.ending("unstocked");
    assertThat(ended.path("reason").asText()).isEqualTo("sold-out");
    assertThat(ended.path("position").isTextual()).isTrue();
    assertThat(rig.services.calls("unstocked")).isEmpty();
  }

  @Test
  void aKeyedCallIsSentAgainAsItWasAfterALoss() {
    var ended = approved("keyed", "{'name': 'flaky', 'keyed': true}");
    assertThat(ended.at("/result/quotes")).isEqualTo(json("['flaky']"));
    var sendings = rig.services.quotes("keyed", "flaky");
    assertThat(sendings).hasSize(2);
    var repeat = sendings.getLast();
    assertThat(repeat.header("Fermata-Repeat")).startsWith("attempt=2, reason=no-response");
    var others = new Headers(repeat.headers());
    others.remove("Fermata-Repeat");
    assertThat(new FakeServices.Call(repeat.path(), others, repeat.body()))
        .isEqualTo(sendings.getFirst());
  }

  @Test
  void aOnceCallAndAFailureAreNeverSentAgain() {
    var suppliers =
        "{'name': 'flaky', 'keyed': false}, {'name': 'failing', 'keyed': true},"
            + " {'name': 'steady', 'keyed': false}";
    assertThat(approved("once", suppliers).at("/result/quotes")).isEqualTo(json("['steady']"));
    assertThat(rig.services.calls("once"))
        .hasSize(5)
        .allMatch(call -> call.header("Fermata-Workflow").equals("once"))
        .extracting(call -> call.header("Idempotency-Key"))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }

  @Test
  void theSubmittersTraceReachesTheServices() {
    var trace = "0af7651916cd43dd8448eb211c80319c";
    rig.stock("traced");
    var traceparent = "00-" + trace + "-b7ad6b7169203331-01";
    http.send("PUT", "/v1/workflows/traced", purchase("traced"), "traceparent", traceparent)
        .join()
        .is(202);
    rig.services.approvalPath("traced");
    assertThat(rig.services.calls("traced"))
        .allSatisfy((Call call) -> assertThat(call.header("traceparent")).contains(trace));
  }

  @Test
  void manyWaitsShareOneHttp2Connection() {
    var upgraded = new Http(List.of(rig.url()), HttpClient.Version.HTTP_2);
    rig.stock("awaited");
    var started = upgraded.put("/v1/workflows/awaited", purchase("awaited"));
    started.is(202);
    assertThat(started.raw().version()).isEqualTo(HttpClient.Version.HTTP_2);

    var waits =
        Stream.generate(() -> upgraded.send("GET", "/v1/workflows/awaited?wait=60s", ""))
            .limit(2_000)
            .toList();
    upgraded.post(rig.services.approvalPath("awaited"), APPROVED).is(200);
    assertThat(waits)
        .extracting(wait -> wait.join().is(200).path("state").asText())
        .containsOnly("committed");
  }
}
