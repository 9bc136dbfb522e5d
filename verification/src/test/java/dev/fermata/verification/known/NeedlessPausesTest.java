package dev.fermata.verification.known;

import static dev.fermata.verification.known.NeedlessPauses.DECIDE;
import static dev.fermata.verification.known.NeedlessPauses.PRICE;
import static dev.fermata.verification.known.NeedlessPauses.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.NeedlessPauses.Amount;
import dev.fermata.verification.known.NeedlessPauses.Unit;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workflows that are paused although no reply of theirs was for other data. */
class NeedlessPausesTest {
  private final TestCluster cluster = TestCluster.of(NeedlessPauses.class);
  private final Stub<Amount, Amount> dates = cluster.stub(NeedlessPauses.DATE, Amount.class);

  @BeforeEach
  void open() {
    cluster.stub(NeedlessPauses.MAIL, Amount.class).answer(it -> it);
    cluster.put(PRICE, new Amount(900));
  }

  @Test
  @KnownBug(number = 3006, failsWith = "rolled back past an output")
  void aFreshApprovalCountsAfterARerunHasLeftOutAReadOnlyCall() {
    var run = cluster.start("asksAgain", new Unit());
    run.send(DECIDE, "first", new Amount(900));
    var held = dates.next();
    cluster.put(PRICE, new Amount(950));
    cluster.take(PRICE, new Amount(900), 1);
    dates.answer(it -> it);
    held.answer(new Amount(0));
    cluster.skip(Duration.ofMinutes(1));
    run.send(DECIDE, "second", new Amount(950));

    assertThat(run.result(Integer.class)).isEqualTo(950);
  }

  @Test
  @KnownBug(number = 3006, failsWith = "rolled back past an output")
  void aFirstApprovalCountsAfterARerunHasLeftOutALabel() {
    var run = cluster.start("waitsForStock", new Unit());
    cluster.skip(Duration.ofMinutes(1));
    cluster.put(STOCK, new Unit());
    cluster.skip(Duration.ofHours(2));
    run.send(DECIDE, "first", new Amount(900));

    assertThat(run.result(Integer.class)).isEqualTo(900);
  }

  @Test
  @KnownBug(number = 4245, failsWith = "A reply has come since")
  void aLabelBeforeTwoDebitsDoesNotMakeOneAReplyToTheOther() {
    cluster.put(NeedlessPauses.BUDGET, new Amount(1));
    var run = cluster.start("debitsTwice", new Unit());
    cluster.skip(Duration.ofMinutes(1));
    cluster.put(NeedlessPauses.BUDGET, new Amount(2));
    cluster.take(NeedlessPauses.BUDGET, new Amount(1), 1);
    cluster.skip(Duration.ofMinutes(90));
    cluster.put(PRICE, new Amount(950));
    cluster.take(PRICE, new Amount(900), 1);

    assertThat(run.result(Integer.class)).isEqualTo(952);
  }

  @Test
  @KnownBug(number = 3264, failsWith = "A reply has come since")
  void aTupleThatIsOlderThanTheWorkflowIsNoReply() {
    cluster.put(STOCK, new Unit());
    var run = cluster.start("readsAnOldPrice", new Unit());
    var held = dates.next();
    cluster.take(STOCK, new Unit(), 1);
    held.answer(new Amount(0));

    assertThat(run.result(Integer.class)).isZero();
  }
}
