package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.Bank.LOST;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows an attempt on which the service may have acted. */
class UnknownOutcomesTest {
  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;

  /** -1 is a lost response, and -2 a refused connection. */
  @ParameterizedTest(name = "{0}, {1}: {2}")
  @CsvSource({
    "keyed, 409, REFUSED 409 no",
    "keyed, -2 409, REFUSED 409 no",
    "keyed, 429 409, REFUSED 409 no",
    "keyed, -1 409 409 200, paid",
    "keyed, 504 409 200, paid",
    "keyed, 502 429 409 200, paid",
    "single, -1 409 409 200, paid",
    "recipe, 409 409 409, REFUSED 409 no",
    "recipe, -1 409 409 409 409 503 503 200, paid",
    "keyed, -1 409 402, REFUSED 402 maybe",
    "keyed, 500 402, REFUSED 402 maybe",
    "keyed, 429 402, REFUSED 402 no",
    "single, 502, REFUSED 502 maybe",
    "once, 504, REFUSED 504 maybe",
    "once, 303, REFUSED 303 maybe",
    "by order, 409 409 200, paid",
    "by order, 409 402, REFUSED 402 maybe",
    "by order, 402, REFUSED 402 no",
    "once, 501, REFUSED 501 no",
    "once, -2 409, REFUSED 409 no",
    "once, -1, LOST 0 maybe",
  })
  void theProgramIsToldTheTruth(String how, String responses, String result) {
    var statuses = Arrays.stream(responses.split(" ")).mapToInt(Integer::parseInt).toArray();
    bank.respond(statuses);
    bank.start("w", "pay", "o1", how);

    assertThat(cluster.result("w")).isEqualTo(result);
    assertThat(bank.keys()).hasSize(statuses.length).containsOnly(bank.keys().getFirst());
  }

  @Test
  void aConflictIsWaitedOutForTenMinutesWhateverLeadersComeAndGo() {
    bank.respond(LOST, 409);
    bank.start("w", "pay", "o1", "keyed");
    for (int minutes = 0; minutes < 9; minutes++) {
      cluster.pass(ofMinutes(1));
      cluster.failOver();
    }
    assertThat(cluster.status("w").hasEnding()).isFalse();

    cluster.pass(ofSeconds(75));
    assertThat(cluster.status("w").getEnding().getResult().toStringUtf8())
        .contains("REFUSED 409 maybe");
  }

  @Test
  void aCallWithATimeoutWaitsUntilThat() {
    bank.respond(LOST, 409);
    bank.start("hurried", "pay", "o1", "hurried");
    assertThat(cluster.result("hurried")).isEqualTo("TIMED_OUT 0 maybe");

    bank.respond(LOST, 409);
    bank.start("patient", "pay", "o2", "recipe");
    cluster.pass(ofMinutes(50));
    bank.respond(200);
    assertThat(cluster.result("patient")).isEqualTo("paid");
  }

  @Test
  void aConsumersLaterAttemptMayFindTheDeedOfAnEarlierOneInProgress() {
    bank.respond(409, 409, 409, 200);
    bank.define(
        "c", "{'kind': 'consumer', 'type': 'payAndFail', 'channel': 'jobs', 'attempts': 2}");
    bank.put("job", "jobs", "{'id': 'o1', 'how': ''}", 1);
    cluster.pass(ofSeconds(20));

    assertThat(cluster.arrivals.stream().map(it -> it.post().workflow()).distinct()).hasSize(2);
    assertThat(bank.keys()).hasSize(1 + 2 + 3);
  }

  @Test
  void aConflictThatOnlyASharedKeyExplainsReachesTheProgramBeforeItsTimeout() {
    bank.respond(409);
    bank.start("hurried", "pay", "o1", "by order, hurried");
    assertThat(cluster.result("hurried")).isEqualTo("REFUSED 409 maybe");

    bank.start("within an hour", "pay", "o2", "by order");
    cluster.pass(ofMinutes(9));
    assertThat(cluster.status("within an hour").hasEnding()).isFalse();
    cluster.pass(ofMinutes(1));
    assertThat(cluster.result("within an hour")).isEqualTo("REFUSED 409 maybe");

    bank.respond(409, LOST, 409);
    bank.start("its own", "pay", "o3", "by order, hurried");
    assertThat(cluster.result("its own")).isEqualTo("TIMED_OUT 0 maybe");
  }

  @ParameterizedTest
  @ValueSource(strings = {"once", "hurried"})
  void aConsumersLaterAttemptLearnsOfAConflictWithItsEarlierDeed(String how) {
    bank.respond(200, 409);
    bank.define("c", "{'kind': 'consumer', 'type': 'ensurePaid', 'channel': 'jobs'}");
    bank.put("job", "jobs", "{'id': 'o1', 'how': '%s'}".formatted(how), 1);
    cluster.pass(ofSeconds(10));
    if (how.equals("once")) {
      assertThat(cluster.arrivals).hasSize(1);
      bank.resume(bank.paused().getWorkflow());
      cluster.pass(ofSeconds(2));
    }

    var attempts = cluster.arrivals.stream().map(it -> it.post().workflow()).distinct().toList();
    assertThat(attempts).hasSize(2);
    assertThat(cluster.result(attempts.getLast())).isEqualTo("REFUSED 409 maybe");
  }

  /** Its timeout is that of one attempt, and does not shorten the wait. */
  @ParameterizedTest
  @ValueSource(strings = {"keyed", "hurried"})
  void anAfterCommitCallFailsOnlyAfterTenMinutesOfConflicts(String how) {
    bank.respond(LOST, 409);
    bank.start("w", "payAfterCommit", "o1", how);
    cluster.pass(ofMinutes(9));
    assertThat(cluster.status("w").getAfterCommit().getPending()).isOne();

    cluster.pass(ofMinutes(2));
    assertThat(cluster.status("w").getAfterCommit().getFailed()).isOne();
  }
}
