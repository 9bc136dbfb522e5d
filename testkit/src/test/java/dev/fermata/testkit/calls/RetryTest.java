package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.ScriptedCluster.status;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Receipt;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls that a branch waits for, against a service that fails. */
class RetryTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(2).deploy(Map.of("shipper", "http://shipper"));

  @ParameterizedTest(name = "{0} with {1} attempts, always {2}: {3} requests, {4}")
  @CsvSource({
    "ship, 3, 201, 1, answered",
    "ship, 3, 408, 3, REFUSED 408",
    "ship, 3, 429, 3, REFUSED 429",
    "ship, 3, 503, 3, REFUSED 503",
    "ship, 1, 503, 1, REFUSED 503",
    "ship, 3, 404, 1, REFUSED 404",
    "shipDespiteConflicts, 0, 409, 10, REFUSED 409",
    "shipDespiteConflicts, 0, 503, 1, REFUSED 503",
    "ask, 3, 503, 1, REFUSED 503",
    "ask, 3, 401, 1, REFUSED 401",
    "ask, 3, 307, 1, REFUSED 307",
  })
  void thePolicyDecides(String type, int attempts, int status, int requests, String result) {
    cluster.service = _ -> status(status);
    cluster.start("w", type, attempts);
    assertThat(cluster.result("w")).isEqualTo(result);
    assertThat(cluster.arrivals).hasSize(requests);
    assertThat(cluster.arrivals.stream().map(it -> it.sent()).distinct()).hasSize(1);
  }

  @Test
  void attemptsAndRetryAfterOutlastAFailover() {
    var header = HttpHeader.newBuilder().setName("retry-after").setValue("20").build();
    cluster.service = _ -> new CallTransport.Responded(429, ByteString.EMPTY, List.of(header));
    cluster.start("w", "ship", 2);
    cluster.pass(ofSeconds(1));
    cluster.failOver();
    assertThat(cluster.result("w")).isEqualTo("REFUSED 429");
    assertThat(cluster.arrivals).hasSize(2);
    assertThat(cluster.arrivals.getLast().millis() - cluster.arrivals.getFirst().millis())
        .isBetween(20_000L, 20_200L);
  }

  @Test
  void aBrokenConnectionUsesUpNoAttempt() {
    cluster.service =
        _ -> cluster.arrivals.size() < 4 ? new CallTransport.Broken("reset") : status(200);
    cluster.start("w", "ship", 1);
    assertThat(cluster.result("w")).isEqualTo("answered");
  }

  @Test
  void aOnceCallIsTriedAgainOnlyWhileNothingHasLeft() {
    cluster.service =
        _ -> new CallTransport.Broken("refused or reset", cluster.arrivals.size() < 3);
    cluster.start("w", "ask", 0);
    assertThat(cluster.result("w")).isEqualTo("LOST 0");
    assertThat(cluster.arrivals).hasSize(3);
  }

  @Test
  void aPostedFailureIsFinal() {
    cluster.service = _ -> status(202);
    cluster.start("w", "ship", 5);
    cluster.pass(ofSeconds(1));
    reply(503);
    assertThat(cluster.result("w")).isEqualTo("REFUSED 503");
    assertThat(cluster.arrivals).hasSize(1);
  }

  @Test
  void newCallsWaitWhileTheirServiceIsDown() {
    cluster.service = _ -> new CallTransport.Broken("refused", true);
    for (int n = 0; n < 100; n++) {
      cluster.start("early" + n, "ship", 1);
    }
    cluster.pass(ofMinutes(1));
    cluster.arrivals.clear();
    for (int n = 0; n < 100; n++) {
      cluster.start("late" + n, "ask", 0);
    }
    cluster.pass(ofSeconds(5));
    assertThat(cluster.arrivals).as("probes").hasSizeBetween(15, 25);

    cluster.service = _ -> status(200);
    cluster.pass(ofSeconds(1));
    assertThat(cluster.status("late99").hasEnding()).isTrue();
  }

  /** Tidewell's suppliers all share one service. */
  @Test
  void callsThatKeepFailingDoNotHoldUpOthersOfTheirService() {
    cluster.service = post -> status(post.workflow().startsWith("doomed") ? 503 : 200);
    for (int n = 0; n < 1_000; n++) {
      cluster.start("doomed" + n, "ship", 1_000);
      cluster.scheduler.runFor(20);
    }
    for (int n = 0; n < 10; n++) {
      cluster.pass(ofSeconds(10));
      cluster.start("asks" + n, "ask", 0);
      cluster.scheduler.runFor(50);
      assertThat(cluster.status("asks" + n).hasEnding()).isTrue();

      cluster.start("orders" + n, "order", 0);
      cluster.pass(ofSeconds(2));
      assertThat(cluster.status("orders" + n).hasAfterCommit()).isFalse();
    }
  }

  @ParameterizedTest(name = "a 202 that takes {0} ms")
  @CsvSource({"1", "6000"})
  void aServiceThatHasAcceptedACallIsToldOfItsTimeout(long latencyMillis) {
    cluster.latencyMillis = latencyMillis;
    cluster.service =
        post ->
            status(post.operation().equals("ask") ? 202 : cluster.arrivals.size() < 3 ? 503 : 200);
    cluster.start("w", "askBriefly", 0);
    assertThat(cluster.result("w")).isEqualTo("TIMED_OUT 0");
    cluster.pass(ofMinutes(1));
    assertThat(cluster.arrivals)
        .extracting(it -> it.post().operation())
        .containsExactly("ask", "withdraw", "withdraw");
    assertThat(cluster.arrivals.stream().map(it -> it.post().call()).distinct()).hasSize(1);
    var keys = cluster.arrivals.stream().map(it -> it.post().idempotencyKey()).toList();
    assertThat(keys.get(1)).isNotEqualTo(keys.get(0)).isEqualTo(keys.get(2));
  }

  @Test
  void aNoticeIsRetriedUntilItIsAccepted() {
    int failures = 30;
    cluster.service =
        post ->
            status(
                post.operation().equals("ask")
                    ? 202
                    : cluster.arrivals.size() <= 1 + failures ? 503 : 200);
    cluster.start("w", "askBriefly", 0);
    assertThat(cluster.result("w")).isEqualTo("TIMED_OUT 0");
    cluster.pass(ofMinutes(30));
    assertThat(cluster.arrivals)
        .filteredOn(it -> it.post().operation().equals("withdraw"))
        .hasSize(failures + 1);
  }

  @Test
  void anAnsweredCallGetsNoNotice() {
    cluster.service = _ -> status(202);
    cluster.start("w", "askBriefly", 0);
    cluster.pass(ofSeconds(1));
    reply(200);
    cluster.pass(ofMinutes(1));
    assertThat(cluster.arrivals).hasSize(1);
  }

  @Test
  void aRepeatedReplyIsAcknowledgedAfterTheJournalHasGoneAndAnotherIsNot() {
    cluster.service = _ -> status(202);
    cluster.start("w", "ship", 5);
    cluster.pass(ofSeconds(1));
    reply(200);
    cluster.pass(ofSeconds(16));
    cluster.failOver();

    reply(200);
    var token = cluster.arrivals.getFirst().post().replyToken();
    var other = ByteString.copyFromUtf8("{\"other\": 1}");
    assertThat(
            cluster.<Receipt>ask(
                then -> cluster.lane().clientService().reply(token, 200, other, then)))
        .isInstanceOf(Outcome.Refused.class);
  }

  /** The workflows are archived, running, and done with an after-commit call. */
  @ParameterizedTest
  @ValueSource(strings = {"ship", "askAndRest", "order"})
  void aPostThatEqualsTheResponseIsAcknowledgedAfterTheJournalHasGone(String type) {
    var latin = HttpHeader.newBuilder().setName("content-type").setValue("a/b; charset=latin1");
    var body = ByteString.copyFromUtf8("{}");
    cluster.service = _ -> new CallTransport.Responded(200, body, List.of(latin.build()));
    cluster.start("w", type, 5);
    cluster.pass(ofSeconds(1));
    reply(200);
    cluster.pass(ofSeconds(16));
    reply(200);
    cluster.failOver();

    reply(200);
  }

  @Test
  void theRetryAfterARejectedTokenAsksItsSenderForANewOne() {
    cluster.service =
        _ -> new CallTransport.Responded(401, ByteString.EMPTY, List.of(), false, true);
    cluster.start("w", "ship", 5);

    assertThat(cluster.result("w")).isEqualTo("REFUSED 401");
    assertThat(cluster.arrivals)
        .extracting(it -> it.post().http().getNeedsNewToken())
        .containsExactly(false, true);
  }

  @Test
  void eachRepeatNamesTheLastAttemptThatMayHaveArrived() {
    var results =
        List.of(
            new CallTransport.Broken("connection refused", true),
            status(503),
            CallTransport.Broken.SILENT,
            new CallTransport.Broken("connection refused", true),
            new CallTransport.Broken("the connection was closed"),
            status(200));
    cluster.service = _ -> results.get(cluster.arrivals.size() - 1);
    cluster.start("w", "ship", 5);

    assertThat(cluster.result("w")).isEqualTo("answered");
    assertThat(cluster.repeats)
        .map(it -> it.getAttempts() == 0 ? "none" : it.getAttempts() + " " + it.getReason())
        .containsExactly("none", "1 STATUS", "2 SILENCE", "2 SILENCE", "3 NO_RESPONSE");
    assertThat(cluster.repeats.stream().skip(1).map(it -> it.getFailedWallMillis()))
        .isSorted()
        .doesNotContain(0L);
    assertThat(cluster.repeats.get(2).getWaitedMillis()).isEqualTo(cluster.latencyMillis);
  }

  private void reply(int status) {
    var token = cluster.arrivals.getFirst().post().replyToken();
    var body = ByteString.copyFromUtf8("{}");
    cluster.<Receipt>done(then -> cluster.lane().clientService().reply(token, status, body, then));
  }
}
