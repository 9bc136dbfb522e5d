package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.ExpiredOffer.BALANCE;
import static dev.fermata.testkit.review.ExpiredOffer.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.review.ExpiredOffer.Amount;
import dev.fermata.testkit.rewinds.Outcomes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiredOfferTest {
  @Test
  void aBidThatCameTooLateDoesNotCountInARerunOfItsTimeout() {
    var cluster = TestCluster.of(ExpiredOffer.class);
    var archive = cluster.stub(ExpiredOffer.FILE, Amount.class);
    cluster.put(POLICY, new Amount(10));
    cluster.put(BALANCE, new Amount(10));
    var run = cluster.start("offer", new Amount(1));
    var filing = archive.next();
    run.send(ExpiredOffer.BIDS, "late", new Amount(5));
    cluster.skip(Duration.ofMinutes(1));

    for (var channel : List.of(POLICY, BALANCE)) {
      cluster.put(channel, new Amount(20));
      cluster.take(channel, new Amount(10), 1);
    }
    filing.answer(new Amount(0));

    Outcomes.assertDoubtsAReply(run);
    assertThat(cluster.readAll(BALANCE).getFirst().tuple()).isEqualTo(new Amount(20));
  }
}
