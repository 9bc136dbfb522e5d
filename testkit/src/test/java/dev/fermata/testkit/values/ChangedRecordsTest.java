package dev.fermata.testkit.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Omittable;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of a channel's record never makes a workflow commit that a stored tuple is absent. */
class ChangedRecordsTest {
  private static final FirstAccounts.Account STORED = new FirstAccounts.Account(500);

  private final TestCluster cluster = TestCluster.of(FirstAccounts.class);

  @BeforeEach
  void storeAnAccount() {
    cluster.put(FirstAccounts.ANN, STORED);
  }

  @Test
  void aDeployThatAddsARequiredFieldIsRefused() {
    assertThatThrownBy(() -> cluster.redeploy(AccountsWithALimit.class))
        .hasMessageContainingAll(
            "'accounts'", "Account.limit is new", "@Omittable", "--replace channel:accounts");
  }

  @Test
  void soIsAnotherProgramWithAnotherClassForTheChannel() {
    assertThatThrownBy(() -> cluster.redeploy(AccountsAsText.class))
        .hasMessageContaining("Balance.cents has changed from long to String");
  }

  @Test
  void anOmittableFieldIsDeployedAndFindsTheTuple() {
    cluster.redeploy(AccountsWithAnyLimit.class);

    assertThat(cluster.start("find", new AccountQuery("tryRead")).result(String.class))
        .isEqualTo("found");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tryRead", "tryTake", "count", "readAll", "takeAll", "timed", "peek", "reserve"})
  void aMatchThatWouldLeaveOutAnOldTupleIsPaused(String how) {
    cluster.redeploy(Set.of("accounts"), AccountsWithALimit.class);

    var paused = cluster.start("find", new AccountQuery(how)).paused();

    assertThat(paused.getReason()).isEqualTo("malformed-tuple");
    assertThat(paused.getDetail())
        .contains("ChangedRecordsTest.java:", "'accounts' at 'ann'", "Account.limit is missing")
        .contains("@Omittable", "{\"cents\":500}");
  }

  @Test
  void aResumePausesAgainUntilTheTupleIsReplaced() {
    cluster.redeploy(Set.of("accounts"), AccountsWithALimit.class);
    var run = cluster.start("find", new AccountQuery("tryRead"));
    assertThat(run.paused().getReason()).isEqualTo("malformed-tuple");

    run.resume();
    assertThat(run.paused().getReason()).isEqualTo("malformed-tuple");

    cluster.take(FirstAccounts.ANN, STORED, 1);
    cluster.put(AccountsWithALimit.ANN, new AccountsWithALimit.Account(500, 10));
    run.resume();
    assertThat(run.result(String.class)).isEqualTo("found");
  }

  @Test
  void aMigrationToARecordThatReadsTheTupleFindsIt() {
    cluster.redeploy(Set.of("accounts"), AccountsWithALimit.class);
    var run = cluster.start("find", new AccountQuery("tryRead"));
    assertThat(run.paused().getReason()).isEqualTo("malformed-tuple");

    cluster.redeploy(AccountsWithAnyLimit.class);
    run.migrate();

    assertThat(run.result(String.class)).isEqualTo("found");
  }

  @Test
  void aConstructorThatHasBecomeStricterPausesToo() {
    cluster.redeploy(LargeAccounts.class);

    assertThat(cluster.start("find", new AccountQuery("tryRead")).paused().getDetail())
        .contains("Account is refused: under 1,000");
  }

  @Test
  void anAbsenceDoesNotStandOnceAnUnreadableTupleHasCome() {
    cluster.take(FirstAccounts.ANN, STORED, 1);
    cluster.redeploy(LargeAccounts.class);
    var run = cluster.start("find", new AccountQuery("tryRead"));
    cluster.skip(Duration.ofSeconds(5));

    cluster.put(FirstAccounts.ANN, STORED);

    assertThat(run.paused().getReason()).isEqualTo("malformed-tuple");
  }

  @Test
  void aMatchThatFindsWhatItWantsGoesOn() {
    cluster.redeploy(Set.of("accounts"), AccountsWithALimit.class);
    cluster.put(AccountsWithALimit.ANN, new AccountsWithALimit.Account(500, 10));

    assertThat(cluster.start("find", new AccountQuery("tryTake")).result(String.class))
        .isEqualTo("found");
  }

  @Test
  void aWorkflowCanMoveTheTuplesToANewChannel() {
    cluster.redeploy(MovedAccounts.class);

    cluster.start("convert", new AccountQuery("ann")).committed();

    assertThat(cluster.count(FirstAccounts.ANN)).isZero();
    assertThat(cluster.count(MovedAccounts.ACCOUNTS.at("ann"))).isOne();
  }
}

record AccountQuery(String text) {
  String on(Flow flow, Channel<?> channel) {
    boolean found =
        switch (text) {
          case "tryRead" -> flow.tryRead(channel).isPresent();
          case "tryTake" -> flow.tryTake(channel).isPresent();
          case "peek" -> flow.peek(channel).isPresent();
          case "count" -> flow.count(channel) > 0;
          case "readAll" -> !flow.readAll(channel).isEmpty();
          case "takeAll" -> !flow.takeAll(channel).isEmpty();
          case "timed" -> flow.take(channel, Duration.ofMinutes(1)).isPresent();
          default -> flow.reserve(channel, 1, Duration.ofMinutes(1)).isGranted();
        };
    flow.sleep(Duration.ofHours(1));
    return found ? "found" : "no account";
  }
}

final class FirstAccounts {
  record Account(long cents) {}

  static final Channel<Account> ANN = Channels.named("accounts", Account.class).at("ann");

  @Workflow
  static String find(Flow flow, AccountQuery query) {
    return query.on(flow, ANN);
  }
}

final class AccountsWithALimit {
  record Account(long cents, long limit) {}

  static final Channel<Account> ANN = Channels.named("accounts", Account.class).at("ann");

  @Workflow
  static String find(Flow flow, AccountQuery query) {
    return query.on(flow, ANN);
  }
}

final class AccountsWithAnyLimit {
  record Account(long cents, @Omittable long limit) {}

  static final Channel<Account> ANN = Channels.named("accounts", Account.class).at("ann");

  @Workflow
  static String find(Flow flow, AccountQuery query) {
    return query.on(flow, ANN);
  }
}

final class LargeAccounts {
  record Account(long cents) {
    Account {
      if (cents < 1_000) {
        throw new IllegalArgumentException("under 1,000");
      }
    }
  }

  static final Channel<Account> ANN = Channels.named("accounts", Account.class).at("ann");

  @Workflow
  static String find(Flow flow, AccountQuery query) {
    return query.on(flow, ANN);
  }
}

final class AccountsAsText {
  record Balance(String cents) {}

  @Workflow
  static long audit(Flow flow, AccountQuery query) {
    return flow.count(Channels.named("accounts", Balance.class).at(query.text()));
  }
}

final class MovedAccounts {
  record OldAccount(long cents) {}

  record Account(String currency, long amount) {}

  static final Channels<OldAccount> OLD = Channels.named("accounts", OldAccount.class);
  static final Channels<Account> ACCOUNTS = Channels.named("accounts-2", Account.class);

  @Workflow
  static void convert(Flow flow, AccountQuery owner) {
    for (var old : flow.takeAll(OLD.at(owner.text()))) {
      flow.put(ACCOUNTS.at(owner.text()), new Account("EUR", old.tuple().cents()), old.count());
    }
  }
}
