package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Packet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Counts what Tidewell's purchase costs on three nodes, in virtual time. A change that makes it
 * cheaper should lower a bound, and one that adds a message or a lookup should say why.
 */
class PurchaseCountsTest {
  /** For each purchase. Each is about a sixth above the count, which follows timings a little. */
  private static final Map<String, Double> BOUNDS =
      Map.of(
          "commands", 11.0,
          "logged bytes", 7_500.0,
          "stored keys", 10.5,
          "stored bytes", 7_500.0,
          "lookups", 5.7,
          "packets of replication", 15.0,
          "packets for positions", 9.2,
          "packets of requests", 12.0);

  private static final int PURCHASES = 2_400;
  private static final int PER_MILLI = 2;

  private final Map<String, Long> counts = new TreeMap<>();
  private final Fleet fleet = new Fleet(1, 0);
  private final Shop shop = new Shop(fleet);

  @Test
  void aPurchaseKeepsToItsBudgetOfCommandsPacketsKeysAndLookups() {
    fleet.logs = new LogMeter(this::count)::around;
    fleet.observer = this::count;
    shop.open(3, 6);
    counts.clear();

    for (int n = 1; n <= PURCHASES; n++) {
      shop.buy();
      fleet.scheduler.runFor(n % PER_MILLI == 0 ? 1 : 0);
    }
    fleet.scheduler.runUntil(() -> shop.committed == PURCHASES, 10_000);
    fleet.observer = _ -> {};
    fleet.scheduler.runFor(5_000); // All is saved by then.

    assertThat(shop.committed).isEqualTo(PURCHASES);
    assertThat(BOUNDS)
        .allSatisfy(
            (name, bound) ->
                assertThat((double) counts.getOrDefault(name, 0L) / PURCHASES)
                    .as(name)
                    .isPositive()
                    .isLessThanOrEqualTo(bound));
  }

  private void count(Packet packet) {
    if (packet.hasReplication()) {
      count("packets of replication", 1);
    } else if (packet.hasIncrement() || packet.hasOffer()) {
      count("packets for positions", 1);
    } else {
      count("packets of requests", 1);
    }
  }

  private void count(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }
}
