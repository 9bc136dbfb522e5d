package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.ScriptedCluster.status;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Services that work, but in ways that could be mistaken for failures, and one that only hangs. */
class AwkwardServicesTest {
  private static final ByteString BODY = ByteString.copyFromUtf8("{}");

  private final ScriptedCluster cluster =
      new ScriptedCluster(2).deploy(Map.of("shipper", "http://shipper"));

  @ParameterizedTest(name = "each call fails {0} times, with a Retry-After of {1}")
  @CsvSource({"2, 1", "3, 0", "4, 2"})
  void aServiceThatFailsTheFirstAttemptsOfEveryCallIsNotDown(int failures, int seconds) {
    var attempts = new HashMap<String, Integer>();
    var refusal = new Responded(429, BODY, List.of(header("retry-after", "" + seconds)));
    cluster.service =
        post -> attempts.merge(post.workflow(), 1, Integer::sum) > failures ? status(201) : refusal;
    IntStream.range(0, 1_000).forEach(n -> cluster.start("w" + n, "ship", 8));
    cluster.pass(ofSeconds(1));
    cluster.failOver();
    cluster.pass(ofSeconds(15));
    assertThat(IntStream.range(0, 1_000).filter(n -> cluster.status("w" + n).hasEnding()).count())
        .isEqualTo(1_000);
  }

  /**
   * The service is taken for down on the way, and no first or second attempt can show otherwise.
   */
  @ParameterizedTest(name = "each call fails {0} times")
  @ValueSource(ints = {6, 8})
  void aServiceThatNeedsManyAttemptsForEveryCallGetsThem(int failures) {
    var attempts = new HashMap<String, Integer>();
    var refusal = new Responded(503, BODY, List.of(header("retry-after", "2")));
    cluster.service =
        post -> attempts.merge(post.workflow(), 1, Integer::sum) > failures ? status(201) : refusal;
    for (int n = 0; n < 1_000; n++) {
      cluster.start("w" + n, "ship", 10);
      cluster.scheduler.runFor(20);
    }
    cluster.pass(ofMinutes(2));
    assertThat(attempts.values().stream().filter(it -> it > failures).count()).isEqualTo(1_000);
  }

  @Test
  void aServiceThatOnlyHangsIsSpared() {
    cluster.latencyMillis = ofMinutes(10).toMillis();
    for (int n = 0; n < 1_000; n++) {
      cluster.start("w" + n, "askBriefly", 0);
      cluster.scheduler.runFor(20);
    }
    cluster.arrivals.clear();
    IntStream.range(0, 100).forEach(n -> cluster.start("late" + n, "askBriefly", 0));
    assertThat(cluster.arrivals).as("probes").hasSizeLessThan(20);
  }

  @ParameterizedTest(name = "{0} with {1} rejections: {2} requests, {3}")
  @CsvSource({"ship, 1, 2, answered", "ship, 9, 2, REFUSED 401", "ask, 1, 1, REFUSED 401"})
  void aRejectedAccessTokenEarnsAKeyedCallOneMoreAttempt(
      String type, int rejections, int requests, String result) {
    var rejection = new Responded(401, BODY, List.of(), false, true);
    cluster.service = _ -> cluster.arrivals.size() > rejections ? status(200) : rejection;
    cluster.start("w", type, 1);
    assertThat(cluster.result("w")).isEqualTo(result);
    assertThat(cluster.arrivals).hasSize(requests);
  }

  @ParameterizedTest(name = "{0}, answered with an oversized {1}: {2}")
  @CsvSource({
    "order, 200, ordered",
    "ship, 200, answered",
    "print, 200, UNREADABLE 0",
    "print, 404, REFUSED 404"
  })
  void anOversizedAnswerIsNotFetchedAgain(String type, int status, String result) {
    cluster.service = _ -> new Responded(status, BODY, List.of(), true, false);
    cluster.start("w", type, 8);
    assertThat(cluster.result("w")).isEqualTo(result);
    cluster.pass(ofMinutes(1));
    assertThat(cluster.arrivals).hasSize(1);
    assertThat(cluster.undelivered()).isEmpty();
  }

  @ParameterizedTest(name = "{0}, answered with {1}: {2}")
  @CsvSource({
    "order, OK, ordered",
    "ship, OK, answered",
    "weigh, '{\"attempts\": 1}', answered",
    "weigh, '', UNREADABLE 0",
    "print, {}, UNREADABLE 0"
  })
  void anAnswerWithNoProvenEndFailsOnlyAProgramThatItCouldMislead(
      String type, String body, String result) {
    cluster.service =
        _ -> new Responded(200, ByteString.copyFromUtf8(body), List.of(), true, false);
    cluster.start("w", type, 8);
    assertThat(cluster.result("w")).isEqualTo(result);
    cluster.pass(ofMinutes(1));
    assertThat(cluster.arrivals).hasSize(1);
  }

  @Test
  void aLargeDocumentWithNoProvenEndIsRead() {
    var body = "{\"note\": \"%s\", \"attempts\": 1}".formatted("x".repeat(100_000));
    cluster.service =
        _ -> new Responded(200, ByteString.copyFromUtf8(body), List.of(), true, false);
    cluster.start("w", "weigh", 8);
    assertThat(cluster.result("w")).isEqualTo("answered");
  }

  /** After a backoff, the connection that took so long to open would have been closed as idle. */
  @Test
  void aStaleRepeatIsDecidedAgainAtOnce() {
    cluster.service =
        _ ->
            switch (cluster.arrivals.size()) {
              case 9 -> Broken.STALE;
              case 10 -> status(200);
              default -> new Broken("refused", true);
            };
    cluster.start("w", "ship", 1);
    assertThat(cluster.result("w")).isEqualTo("answered");
    assertThat(millisBeforeLastArrival()).isLessThan(100);
  }

  @Test
  void aRetryAfterDateIsReadByTheServicesClock() {
    var headers =
        List.of(
            header("date", "Thu, 01 Jan 1970 00:00:00 GMT"),
            header("retry-after", "Thu, 01 Jan 1970 00:00:30 GMT"));
    cluster.service = _ -> new Responded(503, BODY, headers);
    cluster.pass(ofMinutes(1));
    cluster.start("w", "ship", 2);
    assertThat(cluster.result("w")).isEqualTo("REFUSED 503");
    assertThat(millisBeforeLastArrival()).isBetween(30_000L, 30_200L);
  }

  @Test
  void aWorkflowThatIsCancelledJustBeforeA202StillSendsItsNotice() {
    cluster.latencyMillis = 3_000;
    cluster.service = post -> status(post.operation().equals("ask") ? 202 : 204);
    cluster.start("w", "askBriefly", 0);
    cluster.scheduler.runFor(100);
    cluster.<Status>done(then -> cluster.lane().clientService().cancel("w", then));
    cluster.pass(ofMinutes(1));
    assertThat(cluster.arrivals)
        .extracting(it -> it.post().operation())
        .containsExactly("ask", "withdraw");
  }

  private long millisBeforeLastArrival() {
    var latestFirst = cluster.arrivals.reversed();
    return latestFirst.get(0).millis() - latestFirst.get(1).millis();
  }

  private static HttpHeader header(String name, String value) {
    return HttpHeader.newBuilder().setName(name).setValue(value).build();
  }
}
