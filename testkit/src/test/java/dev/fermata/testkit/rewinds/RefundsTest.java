package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Orders.HOUR;
import static dev.fermata.testkit.rewinds.Refunds.LINES;
import static dev.fermata.testkit.rewinds.Refunds.REFUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Orders.Ask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sleep or a call gets its whole time after a rewind. If that changes a verdict, it is not sent.
 */
@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class RefundsTest {
  private static final Ask ORDER = new Ask("order");
  private static final Ask OLD = new Ask("old");
  private static final Ask NEW = new Ask("new");

  private final TestCluster cluster;
  private final Stub<Ask, Ask> bank;
  private final Stub<Ask, Ask> shop;
  private final Stub<Ask, Ask> clerk;
  private final Stub<Ask, Ask> gate;

  RefundsTest(boolean checkpoints) {
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Refunds.class, Orders.class)
            : TestCluster.of(Refunds.class, Orders.class);
    bank = cluster.stub(Orders.PAY, Ask.class).answer(ask -> ask);
    shop = cluster.stub(Orders.ASK, Ask.class);
    clerk = cluster.stub(Orders.CHECK, Ask.class);
    gate = cluster.stub(Orders.GATE, Ask.class);
    cluster.put(LINES, OLD);
    cluster.put(Refunds.UNDECIDED, ORDER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"racesForATuple", "looksLater"})
  void aSleepForAReplacedLineStillBeatsALateApproval(String type) {
    var run = approvedAfterFiveHours(type);
    var held = gate.next();
    cluster.take(LINES, OLD, 1);
    addALineAndWait(run, () -> held.answer(ORDER));

    run.committed();
    assertThat(bank.requests()).containsExactly(REFUND);
  }

  /** Only a timer holds an old answer back in a retry. A call's timeout does not. */
  @Test
  void anApprovalThatNowBeatsALongerTimeoutShipsNothingUnasked() {
    var run = approvedAfterFiveHours("sleepsAfterATimeout");
    var held = gate.next();
    addALineAndWait(run, () -> held.answer(ORDER));

    Outcomes.assertConflict(run, "refund");
    assertThat(bank.requests()).containsExactly(REFUND);
    run.waive();
    run.committed();
    assertThat(bank.requests()).containsExactly(REFUND, Refunds.SHIP);
  }

  @Test
  void aNewCallGetsItsTimeThoughAnOldOneHasALongerTimeout() {
    var run = cluster.start("awaitsTheFirstCheck", ORDER);
    var _ = clerk.next();
    cluster.skip(HOUR.multipliedBy(7));
    var held = gate.next();
    clerk.answer(ask -> ask);
    addALineAndWait(run, () -> held.answer(ORDER));

    assertThat(run.result(String.class)).isIn("old", "new");
  }

  private Run approvedAfterFiveHours(String type) {
    var run = cluster.start(type, ORDER);
    var approval = shop.next();
    cluster.skip(HOUR.multipliedBy(5));
    approval.answer(ORDER);
    cluster.skip(HOUR.multipliedBy(2));
    return run;
  }

  private void addALineAndWait(Run run, Runnable openTheGate) {
    cluster.put(LINES, NEW);
    openTheGate.run();
    cluster.skip(HOUR.multipliedBy(7));
    assertThat(run.status().getRewinds()).isPositive();
  }
}
