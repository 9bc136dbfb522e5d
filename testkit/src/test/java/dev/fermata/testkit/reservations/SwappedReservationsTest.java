package dev.fermata.testkit.reservations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Two branches have reserved copies of one tuple, and their workflow is rewound. */
class SwappedReservationsTest {
  private static final Couple.Unit UNIT = new Couple.Unit();

  @Test
  void aRewindKeepsBothCopies() {
    rewindWithDelay(0);
  }

  @Test
  void alsoIfTheBranchesThenReserveInTheOtherOrder() {
    rewindWithDelay(60);
  }

  private static void rewindWithDelay(int minutes) {
    var cluster = TestCluster.of(Couple.class);
    cluster.put(Couple.SEATS, UNIT, 2);
    var couple = cluster.start("book", UNIT);
    cluster.skip(Duration.ofMinutes(1));
    cluster.put(Couple.DELAYS, new Couple.Delay(minutes));
    cluster.skip(Duration.ofMinutes(10));

    assertThat(cluster.start("rival", UNIT).result(Boolean.class))
        .as("the rival has got a seat")
        .isFalse();
    cluster.skip(Duration.ofHours(2));
    couple.committed();
    assertThat(couple.status().getRewinds()).isOne();
  }
}
