package dev.fermata.testkit.conflicts;

import static dev.fermata.testkit.conflicts.Codes.DUE;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.conflicts.Codes.Due;
import dev.fermata.testkit.conflicts.Codes.Payment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random numbers that a rewind gives to other invoices lead to a conflict, and to no payment. */
class CodesTest {

  @Test
  void afterManyOtherDraws() {
    assertPaidOnce("payAfterManyDraws", List.of(1, 2), List.of(2));
  }

  @Test
  void ifTheyWereDrawnFarAheadAndMoveInOppositeDirections() {
    assertPaidOnce("payWithHalvesDrawnAhead", List.of(1, 2, 3), List.of(2, 3));
  }

  @Test
  void inACheckingLoopThatLosesManyItemsInARowAfterAChangedCall() {
    var all = IntStream.range(0, 240).boxed().toList();

    assertPaidOnce("payAfterAFee", all, all.stream().filter(it -> it < 120 || it > 237).toList());
  }

  @Test
  void inACheckingLoopThatDrawsAheadAndFollowsThreeOtherCalls() {
    var all = IntStream.range(0, 20).boxed().toList();

    assertPaidOnce("payAfterDrawsAndFees", all, all.stream().filter(it -> it != 5).toList());
  }

  private static void assertPaidOnce(String type, List<Integer> before, List<Integer> after) {
    var cluster = TestCluster.of(Codes.class);
    var bank = cluster.stub(Codes.PAY, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Codes.SIGN, Due.class);
    cluster.put(DUE, new Due(before));
    var run = cluster.start(type, new Due(List.of()));
    var signature = boss.next();
    cluster.take(DUE, new Due(before), 1);
    cluster.put(DUE, new Due(after));
    signature.answer(signature.request());

    assertConflict(run, "bank/pay");
    assertThat(bank.requests().stream().map(Payment::invoice)).doesNotHaveDuplicates();
  }
}
