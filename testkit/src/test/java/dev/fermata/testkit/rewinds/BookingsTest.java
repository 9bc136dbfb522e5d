package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Bookings.APPROVALS;
import static dev.fermata.testkit.rewinds.Bookings.SEATS;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Bookings.Ask;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary programs lose their seat to a rival while they wait for their boss. */
class BookingsTest {
  private static final Ask OLD = new Ask("old");
  private static final Ask NEW = new Ask("new");

  private final TestCluster cluster = TestCluster.of(Bookings.class);
  private final Stub<Ask, Ask> bank = cluster.stub(Bookings.PAY, Ask.class).answer(ask -> ask);
  private final Stub<Ask, Ask> shop = cluster.stub(Bookings.ASK, Ask.class);
  private final Stub<Ask, Ask> boss = cluster.stub(Bookings.APPROVE, Ask.class);

  @Test
  void aNewSupplierMovesTheBanksBranchAndTheBankIsAskedOnce() {
    shop.answer(ask -> ask);
    var run = start("purchase", "");
    var approval = boss.next();
    cluster.put(SEATS.at(""), NEW);
    approval.answer(OLD);

    assertThat(run.result(Integer.class)).isEqualTo(2);
    assertThat(bank.requests()).hasSize(1);
    assertThat(shop.requests()).containsExactly(OLD, NEW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock first", "seat first"})
  void aTimeFromBeforeAPauseAndAMigrationChargesOnce(String way) {
    cluster.redeploy(BrokenBookings.class);
    var run = start("stamp", way);
    assertThat(run.paused().getReason()).isEqualTo("failed");
    cluster.redeploy(Bookings.class);
    run.migrate();
    replaceTheSeat();

    if (way.equals("clock first")) {
      assertThat(run.committed().status().getRewinds()).isPositive();
    } else {
      assertConflict(run, "bank/pay");
    }
    assertThat(bank.requests()).hasSize(1);
  }

  /** The answer comes within a few milliseconds of the deadline, and the worker then forgets. */
  @Test
  void aCloseRaceIsAnnouncedOnce() {
    var verdicts = new HashSet<Ask>();
    for (int millis = 960; millis < 1_010; millis++) {
      int earlier = bank.requests().size();
      var asked = cluster.stub(Bookings.ASK, Ask.class);
      var run = start("race", "");
      var answer = asked.next();
      cluster.skip(ofMillis(millis));
      answer.answer(OLD);
      cluster.skip(ofSeconds(35));
      replaceTheSeat();
      cluster.skip(ofSeconds(5));

      assertThat(bank.requests()).hasSize(earlier + 1);
      var verdict = bank.requests().getLast();
      verdicts.add(verdict);
      if (run.isRunning()) {
        assertThat(verdict.text()).isEqualTo("too late");
        assertConflict(run, "too late");
        cluster.take(SEATS.at(""), NEW, 1);
      } else {
        assertThat(run.result(String.class)).isEqualTo(verdict.text());
      }
    }
    assertThat(verdicts).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "sleep"})
  void theWaitForAnotherSeatLastsAndThatSeatIsNotPaidForToo(String way) {
    shop.answer(ask -> ask);
    cluster.put(APPROVALS.at("old"), OLD);
    var run = start("book", way);
    cluster.skip(ofSeconds(20));
    replaceTheSeat();
    cluster.skip(ofMillis(7_500));
    assertWaits(run);
    cluster.put(APPROVALS.at("new"), NEW);
    if (way.equals("timeout")) {
      Outcomes.assertDoubtsAReply(run); // The retry has changed its question.
      run.waive();
    }

    assertConflict(run, "old");
    assertThat(shop.requests()).containsExactly(OLD, NEW);
    assertThat(bank.requests()).containsExactly(OLD);
  }

  @Test
  void aQuoteThatHadLostIsAskedAgainUnderItsKey() {
    var run = withoutTheFastSupplier("question");
    shop.next().answer(new Ask("slow"));

    assertThat(run.result(String.class)).isEqualTo("slow");
    assertThat(shop.keys()).hasSize(3).containsOnly(shop.keys().get(0), shop.keys().get(1));
  }

  @Test
  void ifQuotesAreDeedsTheWinnersIsOwed() {
    var run = withoutTheFastSupplier("deed");
    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
    run.waive();
    cluster.skip(ofSeconds(5));
    if (!run.status().hasPaused()) {
      shop.next().answer(new Ask("slow"));
    }

    assertConflict(run, "fast");
    assertThat(shop.keys().stream().distinct()).hasSize(2);
  }

  private Run withoutTheFastSupplier(String way) {
    cluster.put(SEATS.at("fast"), OLD);
    cluster.put(SEATS.at("slow"), OLD);
    var run = cluster.start("firstQuote", new Ask(way));
    var first = shop.next();
    var second = shop.next();
    (first.request().text().equals("fast") ? first : second).answer(new Ask("fast"));
    var approval = boss.next();
    cluster.take(SEATS.at("fast"), OLD, 1);
    approval.answer(OLD);
    return run;
  }

  private Run start(String type, String way) {
    cluster.put(SEATS.at(""), OLD);
    return cluster.start(type, new Ask(way));
  }

  private void replaceTheSeat() {
    var approval = boss.next();
    cluster.put(SEATS.at(""), NEW);
    cluster.take(SEATS.at(""), OLD, 1);
    approval.answer(OLD);
  }
}
