package dev.fermata.testkit;

import static dev.fermata.testkit.Orders.APPROVE;
import static dev.fermata.testkit.Orders.CHARGE;
import static dev.fermata.testkit.Orders.GO;
import static dev.fermata.testkit.Orders.PLANS;
import static dev.fermata.testkit.Orders.REVIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.migration.Migrator;
import dev.fermata.testkit.Orders.Charge;
import dev.fermata.testkit.Orders.Order;
import dev.fermata.testkit.Orders.Plan;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration leads to no call that the operator has not asked for, now or after a rewind. */
class MigratedCallsTest {
  private static final Migrator.Options ALLOW_REPEATS = new Migrator.Options(false, true);

  private final TestCluster cluster = TestCluster.of(FirstShop.class);
  private final Stub<Charge, Charge> bank = cluster.stub(CHARGE, Charge.class);

  @ParameterizedTest
  @ValueSource(ints = {10, 1_500})
  void drawsBeforeTheNewCheckpointKeepTheirValuesInARewind(int lines) {
    bank.answer(charge -> charge);
    var run = start("draws", lines, 0);

    cluster.redeploy(ChangedShop.class);
    run.migrate();
    cluster.failOver();
    replan(0, 1);

    assertThat(finish(run)).isEqualTo("ChangedShop");
    assertThat(run.status().getRewinds()).isPositive();
    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeedThatWasCutOffBeforeTheMigrationIsStillOwed(boolean changed) {
    bank.answer(charge -> charge);
    var run = start("skips", 0, 0);
    replan(0, 1);
    cluster.skip(Duration.ofMinutes(1));
    assertThat(run.status().getRewinds()).isPositive();

    cluster.redeploy(changed ? ChangedShop.class : SameShop.class);
    run.migrate();
    replan(1, 2);

    if (changed) {
      assertThat(run.paused().getReason()).isEqualTo("conflict");
    } else {
      assertThat(finish(run)).isEqualTo("SameShop");
    }
    assertThat(bank.requests()).hasSize(1);
  }

  @Test
  void aTimerThatWasCutOffJustBeforeAPauseIsNotTakenForAnOpenOne() {
    var run = start("stumbles", 0, 0);
    cluster.skip(Duration.ofHours(2));
    replan(0, 1);
    assertThat(run.paused().getReason()).isEqualTo("failed");

    cluster.redeploy(ChangedShop.class);
    run.migrate();
    cluster.put(GO.at("k"), new Plan(0));
    cluster.skip(Duration.ofMinutes(59));

    assertThat(run.isRunning()).isTrue();
    assertThat(run.result(String.class)).isEqualTo("ChangedShop");
  }

  @Test
  void aDeedThatTheNewCodeMakesAsAQuestionIsNoLongerOwed() {
    bank.answer(charge -> charge);
    var run = start("quotes", 0, 0);

    cluster.redeploy(ChangedShop.class);
    run.migrate();
    cluster.failOver();
    replan(0, 1);

    assertThat(finish(run)).isEqualTo("ChangedShop");
    assertThat(bank.requests()).extracting(Charge::reference).containsExactly(0L, 1L);
  }

  @Test
  void aCancelledCallMustKeepItsRequest() {
    var run = start("cancels", 0, 0);

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("does not make the cancelled call");
    cluster.redeploy(SameShop.class);
    run.migrate();
    replan(0, 1);

    assertThat(finish(run)).isEqualTo("SameShop");
    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"revives", "revivesReading", "fails"})
  void aCancelledCallThatTheNewCodeWaitsForIsMadeAgainOnlyIfRepeatsAreAllowed(String way) {
    var run = start(way, 0, 0);
    bank.next();
    bank.answer(charge -> charge);

    cluster.redeploy(SameShop.class);
    run.migrate();
    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("waits for the call bank/charge");
    assertThat(bank.requests()).hasSize(1);
    run.migrate(ALLOW_REPEATS);
    cluster.failOver();
    cluster.skip(Duration.ofSeconds(5));
    cluster.redeploy(ChangedShopAgain.class);
    run.migrate();

    assertThat(finish(run)).isEqualTo("ChangedShopAgain");
    assertThat(bank.keys()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void soIsOneThatIsHeldBackForAnotherCall() {
    var boss = cluster.stub(APPROVE, Charge.class);
    var reviewer = cluster.stub(REVIEW, Charge.class);
    var run = start("revivesCalling", 0, 0);
    bank.answer(charge -> charge);
    boss.next().answer(new Charge("", 0));
    var review = reviewer.next();

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("waits for the call bank/charge");
    run.migrate(ALLOW_REPEATS);
    review.answer(review.request());

    assertThat(finish(run)).isEqualTo("ChangedShop");
    assertThat(bank.keys()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aCancelledCallThatTheOldCodeWaitsForTooIsNoDifference() {
    cluster.stub(APPROVE, Charge.class).answer(_ -> new Charge("", 0));
    var reviewer = cluster.stub(REVIEW, Charge.class);
    var run = start("races", 0, 0);
    cluster.skip(Duration.ofMinutes(1));
    replan(0, 1);
    var review = reviewer.next();

    cluster.redeploy(SameShop.class);
    run.migrate();
    review.answer(review.request());

    assertThat(finish(run)).isEqualTo("SameShop");
    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"forks", "forksACall"})
  void aBranchThatIsNotJoinedYetMayNotFailEither(String way) {
    bank.answer(charge -> charge);
    var run = start(way, 0, 0);

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("IllegalStateException: a bad");
    assertThatThrownBy(() -> run.migrate(ALLOW_REPEATS)).hasMessageContaining("a bad");

    assertThat(finish(run)).isEqualTo("FirstShop");
  }

  @ParameterizedTest
  @CsvSource({"forks, false", "forksACall, false", "forksACall, true"})
  void unlessItFailsInTheOldCodeToo(String way, boolean answeredInAPause) {
    var run = start(way, 0, 1);
    if (answeredInAPause) {
      run.pause();
    }
    if (way.equals("forksACall")) {
      bank.next().answer(new Charge("", 1));
      cluster.skip(Duration.ofMinutes(1));
    }

    cluster.redeploy(ChangedShop.class);
    run.migrate();
    cluster.redeploy(SameShop.class);
    run.migrate(ALLOW_REPEATS);
  }

  @Test
  void callsThatTheNewCodeDoesNotMakeAreCancelledAndHinderNoLaterMigration() {
    var boss = cluster.stub(APPROVE, Charge.class);
    bank.answer(charge -> charge).refuseConnections(12);
    var run = start("asks", 0, 0);
    var old = boss.next();

    cluster.redeploy(ChangedShop.class);
    run.migrate(ALLOW_REPEATS);
    var approval = boss.next();
    cluster.skip(Duration.ofMinutes(10));

    assertThat(bank.requests()).extracting(Charge::text).containsExactly("new");
    assertThat(old.isCancelled()).isTrue();
    assertThat(old.answer(old.request())).isFalse();
    cluster.failOver();
    cluster.redeploy(FirstShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("is not migrated: REFUSED");
    cluster.redeploy(ChangedShopAgain.class);
    run.migrate();
    approval.answer(approval.request());
    assertThat(finish(run)).isEqualTo("ChangedShopAgain");
  }

  @Test
  void aConflictIsWaivedOnlyIfRepeatsAreAllowed() {
    bank.answer(charge -> charge);
    cluster.put(PLANS.at("k"), new Plan(4));
    var run = start("loops", 0, 3);
    cluster.put(PLANS.at("k"), new Plan(1));
    cluster.put(GO.at("k"), new Plan(0));
    assertThat(run.paused().getReason()).isEqualTo("conflict");

    cluster.redeploy(SameShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("is in a conflict");
    cluster.skip(Duration.ofMinutes(1));
    assertThat(bank.requests()).extracting(Charge::text).doesNotHaveDuplicates();

    run.migrate(ALLOW_REPEATS);
    cluster.skip(Duration.ofMinutes(1));
    assertThat(bank.requests()).extracting(Charge::text).startsWith("3", "4", "1", "3");
  }

  @Test
  void anOpenCallGetsAnotherTimeoutOnlyIfRepeatsAreAllowed() {
    var boss = cluster.stub(APPROVE, Charge.class);
    var run = start("waits", 0, 0);
    var approval = boss.next();

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("with another timeout");
    run.migrate(ALLOW_REPEATS);
    cluster.failOver();
    cluster.skip(Duration.ofMinutes(30));
    assertThat(run.status().hasEnding()).isFalse();
    cluster.skip(Duration.ofMinutes(31));

    assertThat(approval.isCancelled()).isTrue();
    assertThat(boss.requests()).hasSize(1);
  }

  @Test
  void aTimeoutThatOnlyARewindHasChangedIsNoDifference() {
    var boss = cluster.stub(APPROVE, Charge.class);
    var run = start("hurries", 0, 0);
    var approval = boss.next();
    replan(0, 1);
    cluster.skip(Duration.ofMinutes(1));
    assertThat(run.status().getRewinds()).isPositive();

    cluster.redeploy(ChangedShop.class);
    run.migrate();
    cluster.skip(Duration.ofMinutes(118));
    assertThat(approval.isCancelled()).isFalse();
    cluster.skip(Duration.ofMinutes(2));
    assertThat(approval.isCancelled()).isTrue();
  }

  @Test
  void aRewoundJournalDoesNotMakeUpForAChangedOpenCall() {
    var boss = cluster.stub(APPROVE, Charge.class);
    var run = start("discounts", 0, 0);
    var approval = boss.next();
    replan(0, 1);
    cluster.skip(Duration.ofMinutes(1));
    assertThat(run.status().getRewinds()).isPositive();

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("does not make the open call");
    run.migrate(ALLOW_REPEATS);
    cluster.skip(Duration.ofMinutes(1));
    assertThat(approval.isCancelled()).isTrue();
  }

  @Test
  void norIfTheOldCodeIsARunawayAndCannotBeRunAsFarAsThatCall() {
    var boss = cluster.stub(APPROVE, Charge.class);
    var run = start("discounts", 0, 0);
    boss.next();
    replan(0, 1);
    cluster.skip(Duration.ofMinutes(1));
    run.pauseAs("runaway");
    assertThat(run.paused().getReason()).isEqualTo("runaway");

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("does not make the open call");
    cluster.redeploy(SameShop.class);
    run.migrate();
  }

  @Test
  void aRecordedAnswerIsTriedThoughAnotherBranchWaitsForATuple() {
    var boss = cluster.stub(APPROVE, Charge.class);
    var run = start("reads", 0, 0);
    var approval = boss.next();
    run.pause();
    approval.answer(approval.request());

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("a new bug");
  }

  @ParameterizedTest
  @CsvSource({
    "tries, waits until",
    "sums, malformed fits",
    "pairs, malformed fits",
    "ships, does not fit"
  })
  void aRecordedMatchMustBeOneThatTheNewCodeCouldHaveMade(String way, String difference) {
    var run = start(way, 0, 10);

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining(difference);
    cluster.redeploy(SameShop.class);
    run.migrate();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checks", "checksKeyed"})
  void aDroppedCallThatTheNewCodeComesToLaterIsMadeAgainButOnlyOnce(String way) {
    var service = way.equals("checks") ? bank : cluster.stub(APPROVE, Charge.class);
    var run = start(way, 0, 0);
    service.next();
    service.answer(charge -> charge);

    cluster.redeploy(ChangedShop.class);
    run.migrate(ALLOW_REPEATS);
    cluster.failOver();
    cluster.put(PLANS.at("later"), new Plan(0));
    cluster.skip(Duration.ofMinutes(1));
    cluster.put(PLANS.at("later"), new Plan(1));
    cluster.take(PLANS.at("later"), new Plan(0), 1);

    assertThat(finish(run)).isEqualTo("ChangedShop");
    assertThat(run.status().getRewinds()).isPositive();
    assertThat(service.keys()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void soIsOneThatAMigrationBackToTheOldCodeComesTo() {
    var run = start("checks", 0, 0);
    bank.next();
    bank.answer(charge -> charge);

    cluster.redeploy(ChangedShop.class);
    run.migrate(ALLOW_REPEATS);
    cluster.redeploy(SameShop.class);
    run.migrate();

    assertThat(finish(run)).isEqualTo("SameShop");
    assertThat(bank.keys()).hasSize(2).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"sends, 0, 2", "sendsKeyed, 0, 2", "sends, 12, 1", "sendsKeyed, 12, 1"})
  void a202BecomesTheAnswerOnlyIfRepeatsAreAllowed(String way, int refusals, int requests) {
    bank.refuseConnections(refusals).failWith(202, Map.of(), "{\"text\":\"\",\"reference\":0}", 2);
    var run = start(way, 0, 0);

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("acceptedIsAnswer()");
    run.migrate(ALLOW_REPEATS);

    assertThat(finish(run)).isEqualTo("ChangedShop");
    assertThat(bank.requests()).hasSize(requests);
  }

  @Test
  void aQueuedCallRecordsTheHeadersThatTheNewCodeReads() {
    bank.refuseConnections(12).failWith(201, Map.of("Location", "shelf"), "{}", 1);
    var run = start("files", 0, 0);

    cluster.redeploy(ChangedShop.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("with another timeout");
    run.migrate(ALLOW_REPEATS);

    assertThat(finish(run)).isEqualTo("ChangedShop");
    assertThat(bank.requests()).hasSize(1);
  }

  private Run start(String way, int lines, int plan) {
    cluster.put(PLANS.at("k"), new Plan(plan));
    var run = cluster.start("order", new Order(way, lines));
    cluster.skip(Duration.ofSeconds(5));
    return run;
  }

  private void replan(int from, int to) {
    cluster.put(PLANS.at("k"), new Plan(to));
    cluster.take(PLANS.at("k"), new Plan(from), 1);
  }

  private String finish(Run run) {
    cluster.put(GO.at("k"), new Plan(0));
    return run.result(String.class);
  }
}
