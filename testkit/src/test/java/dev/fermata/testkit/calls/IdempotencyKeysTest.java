package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.Bank.LOST;
import static dev.fermata.testkit.calls.Bank.UNSENT;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which calls share an {@code Idempotency-Key}, and for how long one is relied on. */
class IdempotencyKeysTest {
  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;

  @Test
  void aKeyExpiresThoughTheClockIsSetBack() {
    bank.respond(504);
    bank.start("w", "pay", "o1", "brief");
    cluster.pass(ofSeconds(5));
    cluster.jumpClock(ofMinutes(-60));
    cluster.pass(ofSeconds(80));

    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("key-expired");
  }

  @Test
  void aResumeSendsOnlyTheExpiredDeedThatItsPauseHasNamed() {
    bank.respond(504);
    bank.start("w", "payTwo", "o1", "brief");
    cluster.pass(ofMinutes(2));
    bank.respond(200);

    for (int pause = 0; pause < 2; pause++) {
      var detail = cluster.status("w").getPaused().getDetail();
      int before = bank.keys().size();
      bank.resume("w");
      cluster.pass(ofMinutes(1));
      assertThat(bank.keys()).hasSize(before + 1);
      assertThat(detail).contains(bank.keys().getLast());
    }
  }

  @Test
  void aBusinessKeyDependsOnTheOperationAndThatPartOfTheRequestAlone() {
    var runs =
        List.of(
            List.of("pay", "o1", "by order"),
            List.of("pay", "o1", "by order again"),
            List.of("pay", "o1", "by lambda"),
            List.of("payAfterCommit", "o1", "by order"),
            List.of("pay", "o2", "by order"),
            List.of("pay", "o1", "refund"));
    for (var run : runs) {
      bank.start(run.toString(), run.get(0), run.get(1), run.get(2));
      cluster.pass(ofSeconds(1));
    }

    // Services remember this key, so no release may change it.
    assertThat(bank.keys().subList(0, 4)).containsOnly("1oAdQdz98DT1gkbzBSwIHw");
    assertThat(bank.keys().subList(3, 6)).doesNotHaveDuplicates();
    assertThat(cluster.arrivals).extracting(it -> it.post().call()).doesNotHaveDuplicates();
  }

  @Test
  void aConsumersAttemptsShareTheKeysOfTheirDeedsAndNoToken() {
    bank.define(
        "c", "{'kind': 'consumer', 'type': 'payAndFail', 'channel': 'jobs', 'attempts': 2}");
    bank.put("first", "jobs", "{'id': 'o1', 'how': ''}", 1);
    cluster.pass(ofSeconds(1).dividedBy(2));
    cluster.failOver();
    cluster.pass(ofSeconds(20));
    bank.put("an equal tuple", "jobs", "{'id': 'o1', 'how': ''}", 1);
    cluster.pass(ofSeconds(20));

    var keys = bank.keys();
    assertThat(keys).hasSize(12);
    assertThat(keys.subList(3, 5)).isEqualTo(keys.subList(0, 2));
    assertThat(keys.subList(9, 11)).isEqualTo(keys.subList(6, 8));
    assertThat(keys.stream().distinct()).as("four deeds and four questions").hasSize(8);
    assertThat(cluster.arrivals).extracting(it -> it.post().call()).doesNotHaveDuplicates();
  }

  @Test
  void anEmptyBusinessKeyIsRefusedBeforeAnythingIsSent() {
    bank.start("w", "pay", "", "by order");
    cluster.pass(ofSeconds(1));

    assertThat(cluster.status("w").getEnding().getDetail()).contains("business key");
    assertThat(cluster.arrivals).isEmpty();
  }

  @Test
  void aDeedThatMayHaveArrivedPausesItsWorkflowWhenItsKeyExpires() {
    expire();
    int sent = cluster.arrivals.size();
    assertThat(cluster.arrivals.getLast().millis() - cluster.arrivals.getFirst().millis())
        .isBetween(45_000L, 60_100L);
    bank.respond(LOST, 200);
    cluster.failOver();
    cluster.pass(ofMinutes(5));
    assertThat(cluster.arrivals).hasSize(sent);

    bank.resume("w");
    assertThat(cluster.result("w")).isEqualTo("paid");
    assertThat(bank.keys()).hasSize(sent + 2).containsOnly(bank.keys().getFirst());
  }

  @Test
  void suchADeedIsNotSentIfItHasBeenAnsweredByHand() {
    expire();
    int sent = cluster.arrivals.size();
    var token = cluster.arrivals.getFirst().post().replyToken();
    var answer = ByteString.copyFromUtf8("{\"ref\":\"by hand\"}");
    cluster.<Receipt>done(
        then -> cluster.lane().clientService().answerByHand(token, 200, answer, then));
    bank.resume("w");

    assertThat(cluster.result("w")).isEqualTo("by hand");
    assertThat(cluster.arrivals).hasSize(sent);
  }

  @Test
  void aDeedThatARewindWantsAgainKeepsItsAgeAndItsDoubt() {
    cluster.latencyMillis = 600_000;
    bank.put("stop", "stops", "{'id': '', 'how': ''}", 1);
    bank.start("w", "payUnlessStopped", "o1", "brief");
    cluster.pass(ofSeconds(30));
    cluster.failOver();
    bank.take("go on", "stops");
    cluster.pass(ofMinutes(3));
    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("key-expired");
    assertThat(cluster.arrivals).hasSize(1);

    cluster.latencyMillis = 1;
    bank.respond(409, 200);
    bank.resume("w");
    assertThat(cluster.result("w")).isEqualTo("paid");
    assertThat(bank.keys()).hasSize(3).containsOnly(bank.keys().getFirst());
  }

  @Test
  void theEndOfAnotherPauseDoesNotSendIt() {
    bank.respond(LOST, UNSENT);
    bank.start("w", "pay", "o1", "brief");
    cluster.pass(ofSeconds(1));
    cluster.<Status>done(then -> cluster.lane().clientService().pause("w", then));
    cluster.pass(ofMinutes(2));
    bank.respond(200);
    bank.resume("w");
    cluster.pass(ofMinutes(1));

    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("key-expired");
  }

  @ParameterizedTest
  @CsvSource({"brief, -2", "brief, 429", "brief question, -1"})
  void aCallThatCannotBeMadeTwiceOutlastsItsKey(String how, int status) {
    bank.respond(status);
    bank.start("w", "pay", "o1", how);
    cluster.pass(ofMinutes(3));
    bank.respond(LOST, 200);

    assertThat(cluster.result("w")).isEqualTo("paid");
  }

  @Test
  void anAfterCommitCallFailsAfterADayAndCanBeResent() {
    bank.respond(500);
    bank.start("w", "payAfterCommit", "o1", "keyed");
    cluster.pass(ofMinutes(1));
    cluster.scheduler.leap(ofHours(24).minusMinutes(3).toMillis());
    cluster.pass(ofMinutes(1));
    assertThat(cluster.status("w").getAfterCommit().getPending()).isOne();
    cluster.pass(ofMinutes(2));
    assertThat(cluster.status("w").getAfterCommit().getFailed()).isOne();
    assertThat(cluster.undelivered().getFirst().getLastError()).contains("forgotten its key");

    bank.respond(500, 200);
    var resend = ResolveCalls.newBuilder().setWorkflow("w").build();
    cluster.<Status>done(then -> cluster.lane().clientService().resolveCalls(resend, then));
    cluster.pass(ofSeconds(15));
    assertThat(cluster.undelivered()).isEmpty();
  }

  @Test
  void theResendOfARefusedCallDoesNotRenewItsKeyUnseen() {
    bank.respond(504, 401, 200);
    bank.start("w", "payAfterCommit", "o1", "keyed");
    cluster.pass(ofMinutes(1));
    cluster.scheduler.leap(ofHours(25).toMillis());
    var resend = ResolveCalls.newBuilder().setWorkflow("w").build();

    cluster.<Status>done(then -> cluster.lane().clientService().resolveCalls(resend, then));
    cluster.pass(ofSeconds(15));
    assertThat(cluster.arrivals).hasSize(2);
    assertThat(cluster.undelivered().getFirst().getLastError()).contains("forgotten its key");

    cluster.<Status>done(then -> cluster.lane().clientService().resolveCalls(resend, then));
    cluster.pass(ofSeconds(15));
    assertThat(cluster.undelivered()).isEmpty();
  }

  private void expire() {
    bank.respond(LOST, UNSENT);
    bank.start("w", "pay", "o1", "brief");
    cluster.pass(ofMinutes(2));
    assertThat(cluster.status("w").getPaused().getReason()).isEqualTo("key-expired");
  }
}
