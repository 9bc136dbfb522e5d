package dev.fermata.verification.known;

import static dev.fermata.verification.known.Codes.DUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Codes.Due;
import dev.fermata.verification.known.Codes.Payment;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The README's known issue about random numbers that a rewind gives to the wrong items. */
class KnownDrawBugsTest {
  private static final String PAID = "invoices that were paid";

  @Test
  @KnownBug(number = 1, failsWith = PAID)
  void aDrawAfter60000NotesStaysWithItsItem() {
    assertPaidOnce("payAfterManyNotes", List.of(1, 2), List.of(2));
  }

  @Test
  @KnownBug(number = 1, failsWith = PAID)
  void soDoDrawsThatWereMadeFarAheadAndMoveInOppositeDirections() {
    assertPaidOnce("payWithHalvesDrawnAhead", List.of(1, 2, 3), List.of(2, 3));
  }

  @Test
  @KnownBug(number = 1, failsWith = PAID)
  void soDoThoseOfACheckingLoopThatLosesManyItemsInARowAfterAChangedCall() {
    var all = IntStream.range(0, 240).boxed().toList();

    assertPaidOnce("payAfterAFee", all, all.stream().filter(it -> it < 120 || it > 237).toList());
  }

  @Test
  @KnownBug(number = 1, failsWith = PAID)
  void soDoThoseOfACheckingLoopThatDrawsAheadAndFollowsThreeOtherCalls() {
    var all = IntStream.range(0, 20).boxed().toList();

    assertPaidOnce("payAfterDrawsAndFees", all, all.stream().filter(it -> it != 5).toList());
  }

  private static void assertPaidOnce(String type, List<Integer> before, List<Integer> after) {
    var cluster = TestCluster.of(Codes.class);
    var bank = cluster.stub(Codes.PAY, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Codes.SIGN, Due.class);
    cluster.put(DUE, new Due(before));
    cluster.start(type, new Due(List.of()));
    var signature = boss.next();
    cluster.take(DUE, new Due(before), 1);
    cluster.put(DUE, new Due(after));
    signature.answer(signature.request());
    cluster.skip(Duration.ofMinutes(1));

    assertThat(bank.requests().stream().map(Payment::invoice)).as(PAID).doesNotHaveDuplicates();
  }
}
