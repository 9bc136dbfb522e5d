package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.service.ServiceLimits;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A deploy changes a service's rate while its calls wait. */
class ChangedRateTest {
  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;
  private int calls;

  @Test
  void aNewRateBeginsWithinOneTurn() {
    cluster.service =
        _ -> {
          calls++;
          return ScriptedCluster.status(200);
        };
    deploy(1, "0");
    for (int i = 0; i < 50; i++) {
      bank.start("w" + i, "debit", "o" + i, "");
    }
    cluster.pass(ofSeconds(1));

    deploy(0, "1/s");
    int before = calls;
    cluster.pass(ofSeconds(10));

    assertThat(calls - before).isBetween(8, 10);
  }

  private void deploy(int limit, String rate) {
    var settings =
        new ServiceSettings(
            Map.of("bank", "http://bank"),
            Map.of("bank", limit),
            Map.of("bank", ServiceLimits.parseRate(rate)),
            Set.of());
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(Bank.JAR, settings, then));
  }
}
