package dev.fermata.testkit.waits;

import static dev.fermata.testkit.waits.Prices.PRICES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.tables.Starvation;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.waits.Prices.Price;
import dev.fermata.testkit.waits.Prices.Rounds;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A sleep after a changed match starts again. A workflow that gets no further says so. */
class StarvingTest {
  private final TestCluster cluster = TestCluster.of(Prices.class);

  @Test
  void aWorkflowStarvesWhileItsPriceKeepsChanging() {
    cluster.put(PRICES.at("item-0"), new Price(0));
    var run = cluster.start("sleepsAfterwards", new Rounds(1));
    cluster.skip(Duration.ofSeconds(30));
    for (int minute = 0; minute < Starvation.REWINDS; minute++) {
      assertThat(Starvation.isStarving(run.status())).isFalse();
      raise("item-0", minute);
      cluster.failOver();
      cluster.skip(Duration.ofMinutes(1));
    }

    assertThat(Starvation.isStarving(run.status())).isTrue();
    assertThat(run.status().getSetbacks().getChannel().getKey()).isEqualTo("item-0");
    cluster.skip(Duration.ofMinutes(1));
    assertThat(run.result(Integer.class)).isEqualTo(Starvation.REWINDS);
    assertThat(Starvation.isStarving(run.status())).isFalse();
  }

  @Test
  void oneThatGetsFurtherEachTimeIsNotStarving() {
    int rounds = 2 * Starvation.REWINDS;
    for (int round = 0; round <= rounds; round++) {
      cluster.put(PRICES.at("item-" + round), new Price(0));
    }
    var run = cluster.start("sleepsAfterwards", new Rounds(rounds + 1));
    cluster.skip(Duration.ofSeconds(30));
    for (int round = 0; round < rounds; round++) {
      raise("item-" + round, 0);
      cluster.skip(Duration.ofMinutes(2));
    }

    assertThat(run.isRunning()).isTrue();
    assertThat(run.status().getRewinds()).isGreaterThanOrEqualTo(Starvation.REWINDS);
    assertThat(Starvation.isStarving(run.status())).isFalse();
  }

  @Test
  void aDeadlineFromBeforeTheMatchStands() {
    cluster.put(PRICES.at("item-0"), new Price(0));
    var run = cluster.start("hasADeadline", new Rounds(1));
    cluster.skip(Duration.ofSeconds(30));
    raise("item-0", 0);
    cluster.skip(Duration.ofSeconds(35));

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(Integer.class)).isOne();
  }

  private void raise(String item, int from) {
    cluster.put(PRICES.at(item), new Price(from + 1));
    cluster.take(PRICES.at(item), new Price(from), 1);
  }
}
