package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Machines that are full of packets, while their lanes are nearly idle and never late. */
class PacketQueuesTest {
  /** The slow machines keep up with 250 purchases a second. */
  private static final int PER_SECOND = 375;

  private static final long MILLIS = 3 * UnevenMarket.APPROVAL_MILLIS;

  private final UnevenMarket market = new UnevenMarket(20, 130);

  @Test
  void acceptedPurchasesGoBeforeNewOnes() {
    market.offer(PER_SECOND, MILLIS);
    var purchases = market.finish();

    assertThat(purchases.stream().filter(it -> it.refused).count())
        .as("refused")
        .isLessThan(purchases.size() / 5);
    assertThat(UnevenMarket.percentileOfWaits(purchases, 99))
        .as("virtual milliseconds from an approval to its ack")
        .isLessThan(2_000);
  }
}
