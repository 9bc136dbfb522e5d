package dev.fermata.testkit.calls;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.home.state.DeedHistory;
import dev.fermata.core.inspect.HistoryExporter;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.TriggerRun;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.worker.calls.ReplyToken;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer's attempts at one tuple are one history of deeds. */
class ConsumerDeedsTest {
  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;

  @ParameterizedTest
  @ValueSource(ints = {200, 303, 504, Bank.LOST})
  void aOnceDeedThatMayHaveActedIsNotSentAgain(int status) {
    bank.respond(status, 400);
    consume("wire");
    cluster.failOver();
    cluster.pass(ofMinutes(2));

    assertThat(operations()).containsOnlyOnce("wire");
    assertThat(bank.paused().getPaused().getReason()).isEqualTo("already-sent");
    assertThat(shown("lastError")).contains(bank.paused().getWorkflow(), "already-sent");
  }

  @Test
  void anOperatorsResumeSendsItWithTheWholeOfItsTimeout() {
    bank.respond(504, 200);
    consume("wire");
    cluster.pass(ofMinutes(2));
    var id = bank.paused().getWorkflow();
    bank.resume(id);

    assertThat(cluster.result(id)).isEqualTo("paid");
    assertThat(operations()).containsExactly("wire", "wire", "ask");
  }

  @Test
  void aOnceDeedThatWasClearlyRefusedIsTriedAgainUnasked() {
    bank.respond(429, 200);
    consume("wire");

    assertThat(shown("committed")).isEqualTo("1");
  }

  @Test
  void anAttemptDoesNotCommitOnAChargeThatAnEarlierOneHasRefunded() {
    bank.respond(200, 400, 200);
    consume("sell");
    assertThat(bank.paused().getPaused().getReason()).isEqualTo("conflict");
    assertThat(bank.paused().getPaused().getDetail()).contains("would commit", "bank/refund of c#");

    bank.resume(bank.paused().getWorkflow());
    cluster.pass(ofSeconds(5));
    assertThat(shown("committed")).isEqualTo("0");

    waive();
    assertThat(shown("committed")).isEqualTo("1");
  }

  @Test
  void aNewDeedWaitsForAWaiverWhichIsForOneAttempt() {
    bank.respond(200, 400, 200, 400);
    consume("chargeAnew");
    cluster.pass(ofMinutes(2));
    assertThat(operations()).containsExactly("charge", "ask");

    waive();
    assertThat(operations()).containsExactly("charge", "ask", "charge", "ask");
    assertThat(bank.paused().getPaused().getDetail()).contains("would send the call bank/charge");
  }

  @Test
  void theSameDeedsInAnotherOrderAreNoRepeat() {
    bank.respond(400, 200);
    consume("swap");

    assertThat(operations()).containsExactly("ask", "charge", "refund", "ask");
    assertThat(bank.paused().getPaused().getReason()).isEqualTo("conflict");
  }

  @Test
  void branchesThatOvertakeEachOtherNeedNoOperator() {
    cluster.service =
        post -> {
          boolean isFirstAttempt = cluster.arrivals.size() <= 5;
          var slow = isFirstAttempt ? "a1" : "b1";
          cluster.latencyMillis = post.body().toStringUtf8().contains(slow) ? 500 : 1;
          int status = cluster.arrivals.size() == 5 ? 400 : 200;
          return new CallTransport.Responded(status, ByteString.copyFromUtf8("{\"ref\":\"r\"}"));
        };
    consume("twoChains");

    assertThat(List.of(shown("failed"), shown("committed"))).containsExactly("1", "1");
    assertThat(bank.keys().stream().distinct()).as("four deeds and two questions").hasSize(6);
  }

  @Test
  void aNewDeedAfterManyRepeatedOnesHasAKeyOfNoAge() {
    failOnceAfter(100);

    assertThat(shown("committed")).isEqualTo("1");
  }

  @Test
  void anAttemptAfterMoreDeedsThanAreListedWaitsForAnOperator() {
    failOnceAfter(DeedHistory.MAX_DEEDS + 1);

    assertThat(bank.paused().getPaused().getDetail()).contains("no list");
    assertThat(operations()).doesNotContain("refund");
  }

  @Test
  void aRefusalMayHaveActedIfAnEarlierAttemptsOutcomeIsUnknown() {
    bank.respond(504, 429, 429, 200);
    consume("chargeOrGiveUp");

    assertThat(bank.keys()).hasSize(4).containsOnly(bank.keys().getFirst());
  }

  @Test
  void aDeedThatWasWithdrawnIsNotSentAgainUnderItsKey() {
    bank.respond(202, 200);
    consume("chargeOrWithdraw");
    cluster.pass(ofMinutes(1));

    assertThat(operations()).containsExactly("charge", "withdraw");
    assertThat(bank.paused().getPaused().getDetail()).contains("withdrawn");
  }

  @ParameterizedTest
  @CsvSource({"202, 1, 60", "504, 34000, 31"})
  void norIsOneWhoseServiceIsToldByA410(int status, int latencyMillis, int postedAfterSeconds) {
    bank.respond(status);
    cluster.latencyMillis = latencyMillis;
    consume("chargeOrLinger");
    var first = cluster.arrivals.getFirst();
    cluster.scheduler.runFor(
        first.millis() + 1_000L * postedAfterSeconds - cluster.scheduler.millis());

    var answer = ByteString.copyFromUtf8("{\"ref\":\"paid\"}");
    var client = cluster.lane().clientService();
    var receipt =
        cluster.<Receipt>ask(then -> client.reply(first.post().replyToken(), 200, answer, then));
    cluster.pass(ofMinutes(1));

    assertThat(receipt.toString()).contains("GONE");
    assertThat(operations()).containsExactly("charge");
    assertThat(bank.paused().getPaused().getDetail()).contains("withdrawn");
  }

  @Test
  void norIsOneThatWasRefusedInDoubtBeforeThat410() {
    bank.respond(502, 404, 200);
    define("c", "refundOrLinger", "");
    bank.put("first", "jobs", "{'id': 'o1'}", 1);
    cluster.pass(ofSeconds(8));
    var token = cluster.arrivals.getFirst().post().replyToken();
    var answer = ByteString.copyFromUtf8("{\"ref\":\"paid\"}");
    var client = cluster.lane().clientService();
    var receipt = cluster.<Receipt>ask(then -> client.reply(token, 200, answer, then));
    cluster.pass(ofMinutes(1));

    assertThat(receipt.toString()).contains("GONE");
    assertThat(operations()).containsExactly("refund", "refund");
    assertThat(bank.paused().getPaused().getDetail()).contains("withdrawn");
  }

  @Test
  void norIsOneThatTimedOutInLineAfterItsSenderWasLost() {
    cluster.latencyMillis = 600_000;
    define("c", "chargeOrLinger", "");
    bank.put("all", "jobs", "{'id': 'o1'}", 4);
    cluster.pass(ofSeconds(3));
    var rates = Map.of("bank", ServiceLimits.parseRate("1/m"));
    var settings = new ServiceSettings(Map.of("bank", "http://bank"), Map.of(), rates, Set.of());
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(Bank.JAR, settings, then));
    var moved = bank.restoredAfter(ofSeconds(0), true).cluster;
    moved.latencyMillis = 600_000;
    moved.pass(ofSeconds(31));

    var answer = ByteString.copyFromUtf8("{\"ref\":\"paid\"}");
    var client = moved.lane().clientService();
    var resent = moved.arrivals.stream().map(it -> it.post().replyToken()).toList();
    var inLine =
        cluster.arrivals.stream()
            .map(it -> it.post().replyToken())
            .filter(it -> !resent.contains(it))
            .toList();
    for (var token : inLine) {
      var receipt = moved.<Receipt>ask(then -> client.reply(token, 200, answer, then));
      assertThat(receipt.toString()).contains("GONE");
    }
    moved.pass(ofMinutes(5));

    assertThat(inLine).isNotEmpty();
    assertThat(moved.arrivals).hasSameSizeAs(resent);
  }

  @Test
  void aWithdrawalOutlastsAnAnswerByHand() {
    bank.respond(202, 200);
    consume("chargeOrWithdraw");
    cluster.pass(ofMinutes(1));
    var second = bank.paused();
    var extract = Extract.newBuilder().setWorkflow(second.getWorkflow()).setForMigration(true);
    var loop = cluster.scheduler.newLoop();
    var exporter =
        new HistoryExporter<Extracted>(cluster.lane().router(), loop, extract.build(), _ -> {});
    Extracted whole = cluster.scheduler.await(60_000, exporter::fetch);
    var token = new ReplyToken(second.getWorkflow(), whole.getHistory().getOpenCalls(0)).text();
    var client = cluster.lane().clientService();
    cluster.<Receipt>done(then -> client.answerByHand(token, 422, ByteString.EMPTY, then));
    bank.resume(second.getWorkflow());
    cluster.pass(ofMinutes(1));

    assertThat(operations()).containsExactly("charge", "withdraw");
    assertThat(bank.paused().getWorkflow()).isNotEqualTo(second.getWorkflow());
  }

  @Test
  void aPostGetsNo410IfTheNextAttemptMaySendItsKeyAgain() {
    bank.respond(202, 200);
    cluster.latencyMillis = 120_000;
    consume("chargeOrLinger");
    cluster.latencyMillis = 1;
    var first = cluster.arrivals.getFirst().post();
    while (!cluster.status(first.workflow()).hasEnding()) {
      cluster.scheduler.runFor(50);
    }

    var answer = ByteString.copyFromUtf8("{\"ref\":\"paid\"}");
    var client = cluster.lane().clientService();
    var receipt = cluster.<Receipt>ask(then -> client.reply(first.replyToken(), 200, answer, then));
    cluster.pass(ofMinutes(1));

    assertThat(bank.keys()).hasSize(2).containsOnly(bank.keys().getFirst());
    assertThat(receipt.toString()).contains("CONFLICT", "Keep");
  }

  @Test
  void anAttemptThatMeetsAReservationAfterADeedWaitsAndCounts() {
    bank.put("stop", "stops", "{'id': 'o1', 'how': ''}", 1);
    bank.start("holder", "holdAStop", "o1", "");
    consume("chargeAndTake");
    cluster.pass(ofSeconds(30));
    assertThat(operations()).hasSize(1);
    assertThat(shown("lastError")).contains("reserved");

    cluster.pass(ofMinutes(6));
    assertThat(List.of(shown("failed"), shown("removed"))).containsExactly("5", "1");
  }

  @Test
  void anAttemptThatWaitsForAReservedCopyAfterADeedGivesUpItsPlace() {
    bank.put("stop", "stops", "{'id': 'o1', 'how': ''}", 1);
    bank.start("holder", "holdAStop", "o1", "");
    consume("wireAndTake");
    assertThat(List.of(shown("running"), shown("setAside"))).containsExactly("0", "1");

    cluster.<Status>done(then -> cluster.lane().clientService().cancel("holder", then));
    cluster.pass(ofSeconds(5));
    assertThat(shown("committed")).isEqualTo("1");
    assertThat(operations()).containsExactly("wire");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reserved", "reserved for members", "no-match"})
  void aProgramsOwnReasonMeansNothingToItsConsumer(String reason) {
    consume("chargeAndAbort", "{'id': '" + reason + "'}");
    cluster.pass(ofSeconds(10));

    assertThat(bank.keys()).hasSize(5).containsOnly(bank.keys().getFirst());
    assertThat(shown("removed")).isEqualTo("1");
  }

  @Test
  void aConsumerThatIsDeletedAndDefinedAgainAdoptsItsRuns() {
    consume("chargeSlowly");
    delete();
    define("c", "chargeSlowly", "");
    cluster.pass(ofMinutes(1));

    assertThat(operations()).containsExactly("charge");
    assertThat(shown("committed")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'key': 'other'", ", 'match': {'id': 'other'}"})
  void deedsOutlastADeleteOrAChangeThatLeavesTheirTupleOut(String change) {
    bank.respond(200, 400);
    cluster.latencyMillis = 10_000;
    consume("wire");
    if (change.isEmpty()) {
      delete();
    } else {
      define("c", "wire", change);
    }
    cluster.pass(ofMinutes(5));
    define("c", "wire", "");
    cluster.pass(ofMinutes(2));

    assertThat(operations()).containsOnlyOnce("wire");
    assertThat(bank.paused().getPaused().getReason()).isEqualTo("already-sent");
  }

  @ParameterizedTest
  @CsvSource({"b, delete", "d, delete", "d, key", "d, channel", "b, nothing", "d, nothing"})
  void anotherNameDoesNotGetTheSameTuplesWhileTheyHaveRuns(String other, String change) {
    bank.respond(200, 400, 200);
    consume("wire");
    switch (change) {
      case "delete" -> delete();
      case "key" -> define("c", "wire", ", 'key': 'other'");
      case "channel" ->
          bank.define("c", "{'kind': 'consumer', 'type': 'wire', 'channel': 'other'}");
      default -> {}
    }
    define(other, "wire", "");
    cluster.pass(ofSeconds(5));
    var id = bank.paused().getWorkflow();
    cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
    cluster.pass(ofMinutes(2));
    assertThat(operations()).containsOnlyOnce("wire");
    assertThat(triggers().toString().contains("'c' has made calls with side effects"))
        .isEqualTo(!change.equals("nothing"));

    bank.put("second", "jobs", "{'id': 'o2'}", 1);
    cluster.pass(ofSeconds(5));
    assertThat(operations()).containsExactly("wire", "ask", "wire", "ask");
  }

  @Test
  void aDeletedConsumersNameIsFreeForAnotherKindOnceItsRunsHaveEnded() {
    var expiry = "{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}";
    consume("chargeSlowly");
    delete();
    assertThatThrownBy(() -> bank.define("c", expiry)).hasMessageContaining("deleted consumer 'c'");

    cluster.pass(ofSeconds(15));
    bank.define("c", expiry);
  }

  @Test
  void aConsumerWhoseKeysFillItsStateRestsUntilARunEnds() {
    define("c", "chargeSlowly", ", 'limit': 256");
    var put = "{'channel': 'jobs', 'key': '%s', 'tuple': {'id': 'o%d'}}".replace('\'', '"');
    var puts = IntStream.range(0, 100).mapToObj(i -> put.formatted("\\u0001".repeat(1_024), i));
    var body = ByteString.copyFromUtf8("{\"put\": " + puts.toList() + "}");
    cluster.<Status>done(then -> cluster.lane().clientService().transact("all", body, then));
    cluster.pass(ofSeconds(5));
    long before = cluster.reads;
    cluster.pass(ofSeconds(2));

    assertThat(cluster.reads - before).isLessThan(2_000);
  }

  @Test
  void aPausedConsumerKeepsTheDeedsOfARunThatWasSetAside() {
    var id = setAsideAndPause("brief");
    cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
    resumeAfterRetention();

    assertThat(operations()).containsExactly("charge");
    assertThat(bank.paused().getPaused().getReason()).isEqualTo("key-expired");
  }

  @Test
  void aPausedConsumerDoesNotGiveACommittedRunsKeysToAnEqualTuple() {
    bank.resume(setAsideAndPause("o1"));
    cluster.pass(ofSeconds(20));
    bank.put("second", "jobs", "{'id': 'o1'}", 1);
    resumeAfterRetention();

    assertThat(bank.keys()).hasSize(2).doesNotHaveDuplicates();
  }

  /** The state is written as before format 10, with a short hash of the key and no more. */
  @ParameterizedTest
  @CsvSource({
    "'', wire, wire, 200, 400",
    "c#second, wire, wire, 200, 400",
    "'', chargeOrWithdraw, charge, 202, 200",
    "c#second, chargeOrWithdraw, charge, 202, 200",
    "'', chargeOrLinger, charge, 202, 200",
    "c#second, chargeOrLinger, charge, 202, 200"
  })
  void aRetryThatAnEarlierReleaseHasListedOrStartedRepeatsNoOnceOrWithdrawnDeed(
      String started, String type, String deed, int status, int nextStatus) {
    bank.respond(status, nextStatus);
    cluster.latencyMillis = 10_000;
    consume(type);
    bank.setPaused("c", true);
    cluster.pass(ofMinutes(1));

    var client = cluster.lane().clientService();
    var states = List.of(Patterns.everyKeyOf("fermata.triggers.state"));
    Snapshots.Reading read = cluster.done(then -> client.read(states, 1, null, then));
    bank.put("clock", "others", "{}", 1);
    long now = cluster.status("clock").getStartedWallMillis();
    var sent = SentKeys.newBuilder();
    sent.addKeysBuilder().setHash(bank.keys().getFirst().hashCode()).setWallMillis(now);
    var old =
        read.results()
            .getFirst()
            .getFirst()
            .getTuple()
            .toStringUtf8()
            .replaceAll("\"(channel|namespace)\":\"\\w+\",|,\"trustedIn\":\"\\w+\"", "")
            .replaceAll(
                "(?<=\"sentKeys\":\")[^\"]+",
                Base64.getEncoder().encodeToString(sent.build().toByteArray()))
            .replace("\"id\":\"\"", "\"id\":\"" + started + "\"");
    var where = "\"channel\":\"fermata.triggers.state\",\"key\":\"c\"";
    var swap = "{\"take\":[{%s}],\"put\":[{%s,\"tuple\":%s}]}".formatted(where, where, old);
    cluster.<Status>done(then -> client.transact("swap", ByteString.copyFromUtf8(swap), then));
    if (!started.isEmpty()) {
      var job = ByteString.copyFromUtf8("{\"id\":\"o1\"}");
      var take = Patterns.exactly(Limits.channel("jobs", ""), job);
      var run =
          TriggerRun.newBuilder()
              .setSeries(cluster.arrivals.getFirst().post().workflow())
              .setSentKeys(sent)
              .build();
      cluster.<Status>done(then -> client.startRun("c", started, type, job, take, run, then));
    }
    bank.setPaused("c", false);
    cluster.pass(ofMinutes(1));

    assertThat(operations()).containsOnlyOnce(deed);
    assertThat(bank.paused().getPaused().getReason()).isEqualTo("already-sent");
  }

  private String setAsideAndPause(String job) {
    consume("chargeSlowly", "{'id': '" + job + "'}");
    var id = shown("workflows").replaceAll("[\\[\\]\"]", "");
    cluster.<Status>done(then -> cluster.lane().clientService().pause(id, then));
    cluster.pass(ofSeconds(2));
    assertThat(shown("setAside")).isEqualTo("1");
    bank.setPaused("c", true);
    cluster.pass(ofSeconds(2));
    return id;
  }

  private void resumeAfterRetention() {
    cluster.pass(ofMinutes(5));
    bank.setPaused("c", false);
    cluster.pass(ofSeconds(30));
  }

  private void failOnceAfter(int deeds) {
    var done = ByteString.copyFromUtf8("{\"ref\":\"r\"}");
    cluster.service =
        _ -> new CallTransport.Responded(cluster.arrivals.size() == deeds + 1 ? 400 : 200, done);
    consume("chargeMany", "{'deeds': " + deeds + "}");
    cluster.pass(ofMinutes(1));
  }

  private void consume(String type) {
    consume(type, "{'id': 'o1'}");
  }

  private void consume(String type, String tuple) {
    define("c", type, "");
    bank.put("first", "jobs", tuple, 1);
    cluster.pass(ofSeconds(12));
  }

  private void define(String name, String type, String more) {
    bank.define(
        name, "{'kind': 'consumer', 'type': '%s', 'channel': 'jobs'%s}".formatted(type, more));
  }

  private void delete() {
    cluster.<Json>done(then -> cluster.lane().triggers().delete("c", then));
    assertThat(triggers()).isEmpty();
  }

  private void waive() {
    var id = bank.paused().getWorkflow();
    cluster.<Status>done(
        then -> cluster.lane().clientService().intervene(Intervention.waive(id), then));
    cluster.pass(ofSeconds(10));
  }

  private List<String> operations() {
    return cluster.arrivals.stream().map(it -> it.post().operation()).toList();
  }

  private String shown(String field) {
    return triggers().getFirst().at(List.of(field)).canonical().toStringUtf8();
  }

  private List<Json> triggers() {
    Json all = cluster.done(then -> cluster.lane().triggers().list(then));
    return ((Json.Items) all.at(List.of("triggers"))).items();
  }
}
