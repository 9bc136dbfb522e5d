package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.Bank.LOST;
import static dev.fermata.testkit.calls.Bank.UNSENT;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster that was backed up may have gone on, so a restored one makes no deed unasked. */
class RestoredDeedsTest {
  private Bank bank = new Bank();

  @ParameterizedTest
  @ValueSource(strings = {"once", "keyed"})
  void aWorkflowAsksItsQuestionsAndPausesOnceBeforeItsNextDeed(String how) {
    bank.start("w", "payLater", "o1", how);
    restoreAfter(ofMinutes(1));
    bank.cluster.failOver();
    bank.cluster.pass(ofMinutes(1));
    assertThat(pausedAsRestored()).containsExactly("w");
    assertThat(bank.cluster.status("w").getPaused().getDetail()).contains("bank/pay");
    assertThat(bank.cluster.arrivals).as("the question").hasSize(1);

    bank.resume("w");
    assertThat(bank.cluster.result("w")).isEqualTo("paid paid");
    assertThat(bank.cluster.arrivals).hasSize(3);
  }

  @Test
  void theTimeoutOfThatDeedBeginsWithTheResume() {
    bank.start("w", "payLater", "o1", "hurried");
    restoreAfter(ofMinutes(1));
    bank.cluster.pass(ofMinutes(3));
    bank.resume("w");

    assertThat(bank.cluster.result("w")).isEqualTo("paid paid");
  }

  @Test
  void nothingPausesIfTheBackupIsTheLastState() {
    bank.start("w", "payLater", "o1", "once");
    bank = bank.restoredAfter(ofMinutes(1), true);

    assertThat(bank.cluster.result("w")).isEqualTo("paid paid");
  }

  @Test
  void aReservationComesBackWithTheTimeThatItHadLeft() {
    bank.put("stop", "stops", "{'id': 'o1', 'how': ''}", 1);
    bank.start("w", "holdAStop", "o1", "");
    bank.cluster.pass(ofMinutes(40));
    restoreAfter(Duration.ofDays(1));

    bank.cluster.pass(ofMinutes(19));
    bank.take("early", "stops");
    assertThat(bank.cluster.status("early").getEnding().getReason()).isEqualTo("reserved");
    bank.cluster.pass(ofMinutes(2));
    bank.take("late", "stops");

    assertThat(bank.cluster.status("late").getEnding().getCommitted()).isTrue();
  }

  /** The backup has the ticket's grant, and nothing of it at its workflow's home. */
  @ParameterizedTest
  @ValueSource(strings = {"absent", "ended"})
  void aTicketThatNoWorkflowWillReleaseIsFreed(String workflow) {
    bank.put("ended", "stops", "{}", 1);
    var ticket = TicketRequest.newBuilder().setMillis(ofDays(30).toMillis());
    ticket.getIdBuilder().setWorkflow(workflow).getChannelBuilder().setName("stops");
    ticket.addRowsBuilder().setTuple(ByteString.copyFromUtf8("{}")).setCount(1);
    var router = bank.cluster.lane().router();
    router.askSpace(router.shardOf(""), SpaceRequest.newBuilder().setTicket(ticket), 0, _ -> {});
    bank.cluster.pass(ofSeconds(1));
    bank.take("before", "stops");
    assertThat(bank.cluster.status("before").getEnding().getReason()).isEqualTo("reserved");

    restoreAfter(ofMinutes(1));
    bank.take("after", "stops");
    assertThat(bank.cluster.status("after").getEnding().getCommitted()).isTrue();
  }

  @Test
  void aNewWorkflowDoesNotPause() {
    restoreAfter(Duration.ZERO);
    bank.start("w", "pay", "o1", "once");

    assertThat(bank.cluster.result("w")).isEqualTo("paid");
  }

  @Test
  void neitherAnotherResumeNorAPlannedMoveTakesTheMarkAway() {
    bank.start("w", "payLater", "o1", "once");
    restoreAfter(ofMinutes(1));
    bank.cluster.<Status>done(then -> bank.cluster.lane().clientService().pause("w", then));
    bank.resume("w");
    bank = bank.restoredAfter(ofMinutes(1), true);
    bank.cluster.pass(ofMinutes(1));

    assertThat(pausedAsRestored()).containsExactly("w");
  }

  @ParameterizedTest
  @ValueSource(strings = {"once", "keyed"})
  void aDeedThatWasRecordedButHadNotLeftIsWithheld(String how) {
    bank.respond(UNSENT);
    bank.start("w", "pay", "o1", how);
    bank.cluster.pass(ofSeconds(3));
    restoreAfter(ofMinutes(1));
    assertThat(pausedAsRestored()).containsExactly("w");
    assertThat(bank.cluster.arrivals).isEmpty();

    bank.resume("w");
    assertThat(bank.cluster.result("w")).isEqualTo("paid");
    assertThat(bank.cluster.arrivals).hasSize(1);
  }

  @Test
  void aDeedThatHadLeftIsLostOrRepeatedUnderItsKeyOnceResumed() {
    bank.cluster.latencyMillis = 600_000;
    bank.start("keyed", "pay", "o1", "keyed");
    bank.cluster.pass(ofSeconds(1));
    bank.start("once", "pay", "o2", "once");
    bank.cluster.pass(ofSeconds(1));
    var key = bank.keys().getFirst();
    bank = bank.restoredAfter(ofMinutes(1), false);

    assertThat(bank.cluster.result("once")).isEqualTo("LOST 0 maybe");
    assertThat(pausedAsRestored()).containsExactly("keyed");
    assertThat(bank.keys()).as("the key may have been refused, and another used").isEmpty();

    bank.resume("keyed");
    assertThat(bank.cluster.result("keyed")).isEqualTo("paid");
    assertThat(bank.keys()).containsExactly(key);
  }

  @Test
  void suchADeedDoesNotTimeOutInThePauseButItsKeyAges() {
    bank.cluster.latencyMillis = 600_000;
    bank.start("w", "pay", "o1", "hurried");
    bank.cluster.pass(ofSeconds(1));
    restoreAfter(ofMinutes(1));
    bank = bank.restoredAfter(ofDays(2), true);
    bank.cluster.pass(ofMinutes(2));
    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));

    assertThat(bank.cluster.status("w").getPaused().getReason()).isEqualTo("key-expired");
    assertThat(bank.keys()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"debit, 503", "debit, 401", "debit, -1", "hold, 503", "hold, 401"})
  void aPrepareThatMayBeConfirmedKeepsItsKeyUntilItsServiceSaysYesOrNo(String type, int fault) {
    var key = restoreWithAPrepareOut(type);
    bank.respond(fault);
    for (int i = 0; i < 2; i++) {
      bank.resume("w");
      bank.cluster.pass(ofMinutes(3));
      assertThat(bank.keys()).containsOnly(key);
      assertThat(pausedAsRestored()).containsExactly("w");
    }

    bank.respond(200);
    bank.resume("w");
    bank.cluster.pass(ofMinutes(2));
    assertThat(operations()).containsExactly("authorize", "capture");
    assertThat(bank.keys().stream().distinct()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"debitLater", "delegateDebitLater"})
  void soDoesOneThatIsFirstMadeAfterTheResume(String type) {
    bank.start("w", type, "o1", "");
    var old = bank;
    restoreAfter(ofSeconds(1));
    old.cluster.pass(ofMinutes(1));
    bank.cluster.pass(ofMinutes(1));
    bank.respond(503);
    bank.resume("w");
    bank.cluster.pass(ofMinutes(1));

    assertThat(old.keys()).containsAll(bank.keys());
    assertThat(operations()).contains("authorize").doesNotContain("void", "capture");
    assertThat(pausedAsRestored()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {402, 410})
  void oneThatItsServiceRefusesIsReleased(int refusal) {
    restoreWithAPrepareOut("debit");
    bank.respond(refusal, 200);
    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));

    assertThat(operations()).containsExactly("authorize", "void");
  }

  @Test
  void soIsOneThatAnOperatorFailsByHand() {
    bank.respond(503);
    bank.start("w", "hold", "o1", "");
    bank.cluster.pass(ofSeconds(1));
    var token = bank.cluster.arrivals.getFirst().post().replyToken();
    restoreAfter(ofSeconds(1));
    bank.cluster.<Receipt>done(
        then ->
            bank.cluster.lane().clientService().answerByHand(token, 500, ByteString.EMPTY, then));
    bank.cluster.pass(ofSeconds(5));

    assertThat(operations()).containsExactly("void");
  }

  @Test
  void oneThatSaysYesOutlastsThePauseForAnotherVote() {
    var key = restoreWithAPrepareOut("debitAndPost");
    var ledger = Map.of("ledger", "http://ledger");
    bank.cluster.<Admin.Deployed>done(
        then -> bank.cluster.lane().admin().deploy(Bank.JAR, ledger, then));
    bank.respond(200, 401, 200);
    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(bank.paused().getPaused().getDetail()).contains("ledger/post");
    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));

    assertThat(bank.keys()).startsWith(key);
    assertThat(operations()).contains("capture").doesNotContain("void");
  }

  @Test
  void oneThatWasAcceptedIsNotReleasedByItsTimeout() {
    bank.respond(202);
    bank.start("w", "hurry", "o1", "");
    bank.cluster.pass(ofSeconds(1));
    restoreAfter(ofSeconds(1));
    bank.cluster.pass(ofMinutes(1));
    assertThat(operations()).isEmpty();

    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(operations()).containsExactly("authorize", "capture");
  }

  @Test
  void aRewindAfterTheResumePausesBeforeItReleasesOne() {
    var price = "{'channel': 'price', 'key': 'cello'";
    bank.transact("cheap", "{'put': [%s, 'tuple': {'cents': 100}}]}".formatted(price));
    var hold = new CallTransport.Responded(200, ByteString.copyFromUtf8("{\"id\":\"h\"}"));
    bank.cluster.service = _ -> hold;
    var input = ByteString.copyFromUtf8("{\"cents\":900}");
    bank.cluster.<Status>done(
        then -> bank.cluster.lane().clientService().start("w", "buy", input, "", then));
    bank.cluster.pass(ofSeconds(1));
    restoreAfter(ofSeconds(1));
    bank.cluster.pass(ofMinutes(61));
    assertThat(bank.paused().getPaused().getDetail()).contains("its next call with side effects");
    bank.transact(
        "dear", "{'take': [%s}], 'put': [%s, 'tuple': {'cents': 200}}]}".formatted(price, price));
    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(operations()).isEmpty();
    assertThat(bank.paused().getPaused().getDetail()).contains("confirmed bank/authorize");

    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(operations()).contains("authorize", "void");
  }

  @Test
  void aMigrationKeepsTheKeyOfSuchAVote() {
    var key = restoreWithAPrepareOut("debit");
    migrateTo(Program.pack(List.of(Cards.class)));
    assertThat(operations()).isEmpty();

    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(bank.keys()).startsWith(key);
    assertThat(operations()).containsExactly("authorize", "capture");
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "atCommit"})
  void oneThatTheNewCodeChangesIsReleasedOnlyAfterAPauseThatSaysSo(String verb, @TempDir Path dir) {
    var versions = new Versions(dir);
    var source =
        """
        import dev.fermata.api.*;
        public class Desk {
          record Sum(int cents) {}
          record Order(String id, String how) {}
          record Yes() {}
          @Workflow static void run(Flow flow, Order order) {
            flow.%s(Operation.of("bank", "authorize", Yes.class).prepares("capture", "void"), new Sum(%d));
          }
        }
        """;
    deploy(versions.compile(source.formatted(verb, 1)));
    var key = restoreWithAPrepareOut("run");
    migrateTo(versions.compile(source.formatted(verb, 2)));
    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(bank.keys()).isSubsetOf(key);
    assertThat(bank.paused().getPaused().getDetail()).contains("no longer wants that");

    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(operations()).containsOnly("authorize", "void", "capture");
  }

  private void deploy(ByteString jar) {
    var services = Map.of("bank", "http://bank");
    bank.cluster.<Admin.Deployed>done(
        then -> bank.cluster.lane().admin().deploy(jar, services, then));
  }

  private void migrateTo(ByteString jar) {
    deploy(jar);
    var migrator = bank.cluster.lane().migrator();
    var options = new Migrator.Options(false, false);
    List<MigrationResult> results =
        bank.cluster.done(then -> migrator.migrate(List.of("w"), options, then));
    assertThat(results.getFirst().kind()).isEqualTo(MigrationResult.Kind.MIGRATED);
    bank.cluster.pass(ofSeconds(5));
  }

  /** Returns its key. */
  private String restoreWithAPrepareOut(String type) {
    bank.cluster.latencyMillis = 600_000;
    bank.start("w", type, "o1", "");
    bank.cluster.pass(ofSeconds(1));
    var key = bank.keys().getFirst();
    restoreAfter(ofSeconds(1));
    return key;
  }

  private List<String> operations() {
    return bank.cluster.arrivals.stream().map(it -> it.post().operation()).distinct().toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyAgesWhileItIsOnlyInABackup(boolean lastState) {
    bank.cluster.latencyMillis = 600_000;
    bank.start("w", "pay", "o1", "keyed");
    bank.cluster.pass(ofSeconds(1));
    bank = bank.restoredAfter(ofDays(2), lastState);
    bank.cluster.pass(ofSeconds(15));

    assertThat(bank.cluster.status("w").getPaused().getReason()).isEqualTo("key-expired");
    assertThat(bank.cluster.arrivals).isEmpty();
  }

  @Test
  void anAfterCommitCallKeepsItsKeyAndGoesOn() {
    bank.respond(LOST, UNSENT);
    bank.start("sent", "payAfterCommit", "o1", "keyed");
    bank.cluster.pass(ofSeconds(1));
    bank.start("unsent", "payAfterCommit", "o2", "keyed");
    bank.cluster.pass(ofSeconds(1));
    var keys = bank.keys().stream().distinct().toList();
    restoreAfter(ofMinutes(1));

    assertThat(bank.keys()).hasSize(2).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(bank.cluster.undelivered()).isEmpty();
  }

  @Test
  void anEndingThatMayHaveBeenToldIsNotToldAgainUnasked() {
    bank.start("w", "tellLater", "o1", "once");
    restoreAfter(ofMinutes(1));
    bank.cluster.pass(ofMinutes(1));

    assertThat(pausedAsRestored()).containsExactly("w");
    assertThat(bank.cluster.arrivals).isEmpty();

    bank.resume("w");
    bank.cluster.pass(ofMinutes(1));
    assertThat(bank.cluster.arrivals).hasSize(1);
  }

  @Test
  void theChildOfARestoredWorkflowPausesToo() {
    bank.start("w", "delegate", "o1", "once");
    restoreAfter(ofMinutes(1));
    var child = bank.cluster.result("w");
    bank.cluster.pass(ofSeconds(5));

    assertThat(pausedAsRestored()).containsExactly(child);
    assertThat(bank.cluster.arrivals).isEmpty();
  }

  @Test
  void soDoesTheRunOfEachTupleThatAConsumerTakesUntilItIsResumed() {
    bank.cluster.latencyMillis = 600_000;
    bank.define("c", "{'kind': 'consumer', 'type': 'payLater', 'channel': 'jobs', 'limit': 2}");
    bank.put("backlog", "jobs", "{'id': 'o1', 'how': 'once'}", 5);
    bank.cluster.pass(ofSeconds(2));
    restoreAfter(ofMinutes(1));
    bank.cluster.pass(ofMinutes(5));
    assertThat(pausedAsRestored()).hasSize(5);
    assertThat(bank.cluster.arrivals).as("the questions").hasSize(5);

    bank.resumeAfterRestore("c");
    bank.put("later", "jobs", "{'id': 'o2', 'how': 'once'}", 1);
    bank.cluster.pass(ofMinutes(1));
    assertThat(bank.cluster.arrivals).hasSize(5 + 3);
    assertThat(pausedAsRestored()).hasSize(5);
  }

  @Test
  void soDoesTheRunOfEachTimeThatAScheduleStartsUntilItIsResumed() {
    bank.define(
        "s",
        "{'kind': 'schedule', 'type': 'pay', 'cron': '* * * * *', 'overlap': 'allow',"
            + " 'missed': 'all', 'input': {'id': 'o1', 'how': 'once'}}");
    restoreAfter(ofMinutes(3).plusSeconds(10));
    assertThat(pausedAsRestored()).hasSize(3);
    bank.cluster.pass(ofMinutes(1));
    assertThat(pausedAsRestored()).as("this clock may be behind the old cluster's").hasSize(4);
    assertThat(bank.cluster.arrivals).isEmpty();

    bank.resumeAfterRestore("s");
    bank.cluster.pass(ofMinutes(1));
    assertThat(bank.cluster.arrivals).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConsumerThatIsResumedOrChangedStillKnowsThatItsBacklogIsFromTheBackup(boolean changed) {
    bank.define("c", "{'kind': 'consumer', 'type': 'pay', 'channel': 'jobs'}");
    bank.setPaused("c", true);
    bank.cluster.pass(ofSeconds(2));
    bank.put("backlog", "jobs", "{'id': 'o1', 'how': 'once'}", 3);
    restoreAfter(ofMinutes(1));
    if (changed) {
      bank.define("c", "{'kind': 'consumer', 'type': 'pay', 'channel': 'jobs', 'limit': 1}");
    }
    bank.setPaused("c", false);
    bank.cluster.pass(ofMinutes(1));

    assertThat(bank.cluster.arrivals).isEmpty();
    assertThat(pausedAsRestored()).hasSize(3);
  }

  @Test
  void aConsumerThatIsNewAfterARestorePausesNothing() {
    restoreAfter(ofMinutes(1));
    bank.put("backlog", "jobs", "{'id': 'o1', 'how': 'once'}", 3);
    bank.define("c", "{'kind': 'consumer', 'type': 'pay', 'channel': 'jobs', 'limit': 1}");
    bank.cluster.pass(ofMinutes(1));

    assertThat(bank.cluster.arrivals).hasSize(3);
  }

  @Test
  void aRestoreAfterWhichAConsumerWasResumedPausesNothingAfterAPlannedMove() {
    bank.define("c", "{'kind': 'consumer', 'type': 'payLater', 'channel': 'jobs', 'limit': 1}");
    restoreAfter(ofMinutes(1));
    bank.resumeAfterRestore("c");
    bank.put("backlog", "jobs", "{'id': 'o1', 'how': 'once'}", 3);
    bank.cluster.pass(ofSeconds(2));
    bank = bank.restoredAfter(ofMinutes(1), true);
    bank.cluster.pass(ofMinutes(3));

    assertThat(pausedAsRestored()).isEmpty();
    assertThat(bank.cluster.arrivals).hasSize(3 * 3);
  }

  @Test
  void aSecondRestoreMarksAResumedTriggerAgain() {
    bank.define("c", "{'kind': 'consumer', 'type': 'wire', 'channel': 'jobs'}");
    restoreAfter(ofMinutes(1));
    bank.resumeAfterRestore("c");
    restoreAfter(ofMinutes(1));
    bank.put("again", "jobs", "{'id': 'o1'}", 1);
    bank.cluster.pass(ofSeconds(5));

    assertThat(pausedAsRestored()).hasSize(1);
    assertThat(bank.cluster.arrivals).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"jobs, 1", "others, 0"})
  void aRestoredWorkflowPausesBeforeItPutsWhatATriggerReads(String consumed, int payments) {
    bank.define("c", "{'kind': 'consumer', 'type': 'wire', 'channel': '" + consumed + "'}");
    bank.start("w", "invoiceLater", "o1", "");
    restoreAfter(ofMinutes(1));
    bank.resumeAfterRestore("c");
    bank.cluster.pass(ofMinutes(1));
    assertThat(bank.cluster.arrivals).isEmpty();
    assertThat(pausedAsRestored()).hasSize(payments);

    pausedAsRestored().forEach(bank::resume);
    bank.cluster.pass(ofSeconds(5));
    assertThat(bank.cluster.arrivals).hasSize(2 * payments);
  }

  @Test
  void theKeyOfAnUnsentAfterCommitCallAgesWhileItIsOnlyInABackup() {
    bank.respond(UNSENT);
    bank.start("w", "payAfterCommit", "o1", "keyed");
    bank.cluster.pass(ofSeconds(1));
    restoreAfter(ofDays(2));

    assertThat(bank.cluster.arrivals).isEmpty();
    assertThat(bank.cluster.undelivered()).singleElement().asString().contains("forgotten its key");
  }

  /** The old cluster gave such a run another secret, so no service can recognise its deeds. */
  @ParameterizedTest
  @CsvSource({
    "payAfterCommit, consumer",
    "payAfterCommit, schedule",
    "delegateAfterCommit, consumer",
    "delegateAfterCommit, schedule"
  })
  void aRunThatTheBackupDoesNotHavePausesBeforeItPromisesADeed(String type, String kind) {
    var order = "{'id': 'o1', 'how': 'keyed'}";
    var source =
        kind.equals("consumer") ? "'channel': 'jobs'" : "'cron': '0 * * * *', 'input': " + order;
    bank.define("t", "{'kind': '%s', 'type': '%s', %s}".formatted(kind, type, source));
    bank.cluster.pass(ofSeconds(2));
    bank.put("job", "jobs", order, 1);
    restoreAfter(ofMinutes(61));
    assertThat(bank.cluster.arrivals).isEmpty();
    assertThat(pausedAsRestored()).hasSize(1);

    bank.resume(pausedAsRestored().getFirst());
    bank.cluster.pass(ofSeconds(5));
    assertThat(bank.cluster.arrivals).hasSize(1);
    assertThat(pausedAsRestored()).isEmpty();
  }

  @Test
  void aWorkflowOfTheBackupAndItsChildPromiseTheirDeedsUnderTheOldKeys() {
    bank.start("w", "delegateAfterCommitLater", "o1", "keyed");
    var old = bank;
    restoreAfter(ofMinutes(1));
    old.cluster.pass(ofMinutes(1));
    bank.cluster.pass(ofMinutes(1));
    assertThat(bank.keys()).as("its request could have been another").isEmpty();

    bank.resume(pausedAsRestored().getFirst());
    bank.cluster.pass(ofSeconds(5));

    assertThat(bank.keys()).hasSize(1).isEqualTo(old.keys());
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "another"})
  void aConsumerThatTakesADeletedOnesPlaceHasItsMark(String name) {
    var spec = "{'kind': 'consumer', 'type': 'wire', 'channel': 'jobs'}";
    bank.define("c", spec);
    bank.setPaused("c", true);
    bank.put("backlog", "jobs", "{'id': 'o1'}", 1);
    restoreAfter(ofMinutes(1));
    delete("c");
    bank.define(name, spec);
    bank.cluster.pass(ofSeconds(5));

    assertThat(bank.cluster.arrivals).isEmpty();
    assertThat(pausedAsRestored()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soHasOneThatGetsItsTuplesByAChange(boolean oldOneMoves) {
    var spec = "{'kind': 'consumer', 'type': 'wire', 'channel': '%s'}";
    bank.define("c", spec.formatted("jobs"));
    bank.setPaused("c", true);
    bank.put("backlog", "jobs", "{'id': 'o1'}", 1);
    restoreAfter(ofMinutes(1));
    bank.define(oldOneMoves ? "c" : "another", spec.formatted("others"));
    bank.define("another", spec.formatted("jobs"));
    bank.cluster.pass(ofSeconds(5));

    assertThat(bank.cluster.arrivals).isEmpty();
    assertThat(pausedAsRestored()).hasSize(1);
  }

  @Test
  void aDeletedTriggerIsGoneOnceItsMarkIsTaken() {
    var expiry = "{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}";
    bank.define(
        "s", "{'kind': 'schedule', 'type': 'wire', 'cron': '0 0 1 6 *', 'input': {'id': 'o1'}}");
    restoreAfter(ofMinutes(1));
    delete("s");
    assertThatThrownBy(() -> bank.define("s", expiry)).hasMessageContaining("a restore's mark");

    bank.resumeAfterRestore("s");
    bank.cluster.pass(ofSeconds(5));
    bank.define("s", expiry);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'kind': 'expiry', 'field': 'until', 'moveTo': 'jobs'",
        "'kind': 'consumer', 'type': 'pay', 'attempts': 1, 'deadLetters': 'jobs'"
      })
  void aMarkedTriggerMovesNothingToOneThatIsResumed(String mover) {
    bank.define("c", "{'kind': 'consumer', 'type': 'wire', 'channel': 'jobs'}");
    bank.define("mover", "{'channel': 'offers', " + mover + "}");
    bank.setPaused("mover", true);
    bank.put("offer", "offers", "{'id': 'o1', 'how': [], 'until': '1900-01-01T00:00:00Z'}", 1);
    restoreAfter(ofMinutes(1));
    bank.resumeAfterRestore("c");
    bank.setPaused("mover", false);
    bank.cluster.pass(ofMinutes(1));
    assertThat(bank.cluster.arrivals).isEmpty();

    bank.resumeAfterRestore("mover");
    bank.cluster.pass(ofSeconds(10));
    assertThat(bank.cluster.arrivals).as("a deed and a question").hasSize(2);
  }

  @Test
  void aVoteThatMayHaveBeenConfirmedOutlastsThePause() {
    bank.respond(503);
    bank.start("w", "debit", "o1", "");
    bank.cluster.pass(ofSeconds(1));
    restoreAfter(ofSeconds(1));
    assertThat(pausedAsRestored()).containsExactly("w");
    assertThat(bank.cluster.arrivals).isEmpty();

    bank.resume("w");
    bank.cluster.pass(ofSeconds(5));
    assertThat(bank.cluster.arrivals).hasSize(2);
    assertThat(bank.cluster.arrivals.getLast().post().operation()).isEqualTo("capture");
  }

  @Test
  void aTransactionThatTheBackupHasAsRunningEndsThoughItFeedsATrigger() {
    bank.define("c", "{'kind': 'consumer', 'type': 'wire', 'channel': 'jobs'}");
    bank.setPaused("c", true);
    var old = bank.cluster;
    var put =
        "{'take': [{'channel': 'forms', 'key': ''}], 'put': [{'channel': 'jobs', 'key': '', 'tuple': {}}]}";
    var body = ByteString.copyFromUtf8(put.replace('\'', '"'));
    bank.put("forms", "forms", "{}", 100);
    for (int i = 0; i < 100; i++) {
      var id = "t" + i;
      old.scheduler.afterMicros(
          200L * i, () -> old.lane().clientService().transact(id, body, _ -> {}));
    }
    restoreAfter(ofMinutes(1));

    for (int i = 0; i < 100; i++) {
      var id = "t" + i;
      Status repeat =
          bank.cluster.done(then -> bank.cluster.lane().clientService().transact(id, body, then));
      assertThat(repeat.getEnding().getCommitted()).isTrue();
    }
  }

  private void delete(String trigger) {
    bank.cluster.<Json>done(then -> bank.cluster.lane().triggers().delete(trigger, then));
    bank.cluster.pass(ofSeconds(5));
  }

  private void restoreAfter(Duration time) {
    bank = bank.restoredAfter(time, false);
    bank.cluster.pass(ofSeconds(15));
  }

  private List<String> pausedAsRestored() {
    var all = Browse.newBuilder().setLimit(100).build();
    Page page = bank.cluster.done(then -> bank.cluster.lane().inspector().list(all, then));
    return page.workflows().stream()
        .filter(status -> status.getPaused().getReason().equals("restored"))
        .map(Status::getWorkflow)
        .toList();
  }
}
