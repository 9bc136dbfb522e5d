package dev.fermata.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.examples.ledger.Site.Part;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The starter's side of each step, on a real PostgreSQL. The test plays the node. */
class ParticipantIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  @AutoClose private static Site site;

  @BeforeAll
  static void start() throws Exception {
    site =
        new Site(
            scratch,
            "--fermata.services.max-request-size=1KB",
            "--server.tomcat.threads.max=20",
            "--spring.datasource.hikari.connection-timeout=3600000");
    site.start(Part.APPLICATION);
    site.db.execute("create role teller; grant teller to app; grant insert on entries to teller");
  }

  @ParameterizedTest
  @CsvSource({
    "strict, serializable",
    "matching, serializable",
    "nesting, serializable",
    "apart, serializable",
    "tenant, read committed",
    "flushing, read committed"
  })
  void whatAMethodAsksForIsObeyed(String method, String isolation) {
    assertThat(site.steps(method, method)).containsExactly(200);
    assertThat(entriesOf(method)).isEmpty();

    assertThat(site.steps(method, method + "/confirm")).containsExactly(200);
    assertThat(entriesOf(method)).containsExactly(isolation);
  }

  @ParameterizedTest
  @CsvSource({
    "lax,        'Clerk.check, which declares a stricter isolation'",
    "templated,  declares a stricter isolation",
    "nested,     declares a stricter isolation",
    "deaf,       declares a stricter isolation",
    "homemade,   a transaction manager that is no bean",
    "doomed,     UnexpectedRollbackException",
    "hurried,    TransactionTimedOutException",
    "slow,       TransactionTimedOutException",
    "reading,    UncategorizedSQLException",
    "hooked,     for after its commit",
    "publishing, for after its commit",
    "deferring,  answerLater"
  })
  void whatCannotBeObeyedGetsNoYes(String method, String advice) throws Exception {
    var response = site.step(method, method);

    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.body()).contains(advice);
    assertThat(site.count("pg_prepared_xacts where gid like ?", "fermata " + method + " %"))
        .isZero();
    assertThat(entriesOf(method)).isEmpty();
  }

  @Test
  void aMethodThatOnlyReadsCanVote() {
    assertThat(site.steps("reader", "reading", "reading/confirm")).containsExactly(200, 200);
  }

  /**
   * They fill the pool, then the web server's threads too, and then the room for those who wait.
   */
  @ParameterizedTest
  @ValueSource(ints = {15, 100, 900})
  void aConfirmPassesTheRequestsThatWaitForItsRow(int requests) throws Exception {
    var account = "wanted-by-" + requests;
    site.db.update("insert into accounts values (?, 1)", account);
    assertThat(site.steps(account, "debit")).containsExactly(200);
    var deposits = new ArrayList<CompletableFuture<Integer>>();
    while (deposits.size() < requests) {
      deposits.add(Counter.depositAt(site, account));
      // A repeat passes them too. Waiting for it keeps the server's queue of connections short.
      assertThat(site.step("debit", account).statusCode()).isIn(200, 503);
    }
    site.await("a full pool", () -> site.count("pg_locks where not granted") == 10);

    assertThat(site.steps(account, "debit/confirm")).containsExactly(200);

    var statuses = deposits.stream().map(CompletableFuture::join).toList();
    assertThat(statuses).isSubsetOf(200, 503);
    long served = statuses.stream().filter(it -> it == 200).count();
    assertThat(served).isGreaterThanOrEqualTo(Math.min(requests, 520));
    assertThat(site.count("accounts where name = ? and cents = ?", account, served)).isOne();
  }

  @Test
  void anEndingIsNeverTooLarge() throws Exception {
    var large = " ".repeat(2_000) + "{}";
    assertThat(site.steps("large", "enter")).containsExactly(200);

    assertThat(site.send("enter/confirm", "large", "t", large).statusCode()).isEqualTo(200);
    assertThat(site.send("enter", "larger", "t", large).statusCode()).isEqualTo(413);
    assertThat(site.send("enter/release", "larger", "t", large).statusCode()).isEqualTo(200);
  }

  @Test
  void whatAnotherOfTheUsersRolesHasPreparedIsEnded() {
    site.db.execute("begin; set local role teller; prepare transaction 'fermata old o%27clock'");

    assertThat(site.steps("old", "enter/release")).containsExactly(200);
    assertThat(site.count("pg_prepared_xacts where owner = 'teller'")).isZero();
  }

  @Test
  void aLockedRowIsBusyUntilItsHolderLooksStuck() throws Exception {
    site.db.update("insert into accounts values ('locked', 9)");
    assertThat(site.steps("locked", "debit")).containsExactly(200);
    var body = "{\"account\": \"locked\", \"cents\": 1}";
    assertThat(site.send("debit", "next", "t", body).headers().map()).containsKey("fermata-busy");

    site.await(
        "a failure",
        () -> site.send("debit", "next", "t", body).body().contains("old transaction"));

    assertThat(site.send("debit", "next", "t", body).headers().map())
        .doesNotContainKey("fermata-busy");
    assertThat(site.steps("locked", "debit/release")).containsExactly(200);
  }

  @Test
  void endingsSweepOutTheVotesThatAreOlderThanTheRetention() {
    assertThat(site.steps("first", "enter/release")).containsExactly(200);
    site.db.execute(
        """
        insert into fermata_votes select 'z' || days, 'aged', true, now() - days * interval '1 day'
          from unnest(array[1, 89, 91, 400]) days
        """);

    assertThat(site.steps("z", "enter/release")).containsExactly(200);

    var kept = "select call from fermata_votes where workflow = 'aged'";
    assertThat(site.db.queryForList(kept, String.class)).containsExactlyInAnyOrder("z1", "z89");
  }

  private static List<String> entriesOf(String account) {
    return site.db.queryForList(
        "select sale from entries where account = ?", String.class, account);
  }
}
