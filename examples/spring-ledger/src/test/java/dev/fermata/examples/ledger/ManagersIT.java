package dev.fermata.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Participants get what the application's {@link Managers} give to other transactions. */
class ManagersIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  @AutoClose private static Site site;

  @BeforeAll
  static void start() throws Exception {
    site =
        new Site(
            scratch,
            "--spring.profiles.active=managers",
            "--spring.datasource.hikari.auto-commit=false");
    site.start(Site.Part.APPLICATION);
    site.db.execute("create role teller; grant teller to app; grant insert on entries to teller");
  }

  @ParameterizedTest
  @CsvSource({
    "customized, office, north",
    "customized, clerk, ann",
    "named, named, south",
    "labelled, labelled, west",
    "configured, configured, central",
    "hidden, hidden, south",
    "confined, confined, teller",
    "abroad, abroad, repeatable read",
    "supporting, supporting, read committed",
    "demanding, demanding, read committed"
  })
  void whatAManagerSetsIsInForce(String method, String account, String noted) throws Exception {
    assertThat(site.step(method, account).statusCode()).isEqualTo(200);
    assertThat(site.steps(account, method + "/confirm")).containsExactly(200);

    assertThat(site.count("entries where account = ? and sale = ?", account, noted)).isOne();
  }

  @Test
  void aTransactionThatAListenerRollsBackGetsNoYes() throws Exception {
    assertThat(site.step("reading", "unwanted").body()).contains("was rolled back");
  }

  @ParameterizedTest
  @CsvSource({
    "hiddenAlone, alone",
    "advised, advised",
    "advisedPlainly, advisedPlainly",
    "advisedPlainly, swallowed"
  })
  void whatAnInterfaceOrAdviceHidesGetsNoYes(String method, String account) throws Exception {
    assertThat(site.step(method, account).statusCode()).isEqualTo(500);
    assertThat(site.count("entries where account = ?", account)).isZero();
  }

  @Test
  void theDefaultTimeoutIsObeyed() throws Exception {
    assertThat(site.step("dawdling", "dawdling").body()).contains("TransactionTimedOutException");
  }
}
