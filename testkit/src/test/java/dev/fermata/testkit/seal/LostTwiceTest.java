package dev.fermata.testkit.seal;

import static dev.fermata.testkit.seal.Purchases.ORDERS;
import static dev.fermata.testkit.seal.Purchases.SEATS;
import static dev.fermata.testkit.seal.Purchases.SHOW;
import static dev.fermata.testkit.seal.Purchases.SIGN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.seal.Purchases.Amount;
import dev.fermata.testkit.seal.Purchases.Text;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A purchase loses its seat, is rerun with another, and loses that too after its yes. */
class LostTwiceTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Amount SEAT = new Amount(900);

  private final TestCluster cluster = TestCluster.of(Seated.class);

  @Test
  void itWaitsForAnEqualSeat() {
    var run = loseTwoSeats();
    assertThat(run.status().hasPaused()).isFalse();
    cluster.put(SEATS, SEAT);
    cluster.skip(MINUTE);

    assertThat(run.result(Long.class)).isEqualTo(900);
  }

  @Test
  void itsYesDoesNotBuyADearerOne() {
    var run = loseTwoSeats();
    cluster.put(SEATS, new Amount(90_000));
    cluster.skip(MINUTE);

    assertThat(cluster.readAll(ORDERS)).isEmpty();
    assertThat(run.paused().getReason()).isEqualTo(Conflicts.REASON);
  }

  private Run loseTwoSeats() {
    var shows = cluster.stub(SHOW, Amount.class);
    var signatures = cluster.stub(SIGN, Text.class);
    cluster.put(SEATS, SEAT);
    var run = cluster.start("seated", new Text("please sign"));
    var shown = shows.next();
    cluster.take(SEATS, SEAT, 1);
    shows.answer(it -> it);
    shown.answer(SEAT);
    cluster.skip(MINUTE);
    assertThat(run.status().getRewinds()).isPositive();

    cluster.put(SEATS, SEAT);
    var request = signatures.next();
    cluster.take(SEATS, SEAT, 1);
    request.answer(new Text("yes"));
    cluster.skip(MINUTE);
    return run;
  }
}
