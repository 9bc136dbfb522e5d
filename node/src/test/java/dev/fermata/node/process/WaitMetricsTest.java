package dev.fermata.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class WaitMetricsTest {
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final WaitMetrics metrics = new WaitMetrics(registry);

  @Test
  void computedNamesShareALabelAndAreStillCounted() {
    for (int i = 0; i < 1_000; i++) {
      metrics.prepared("orders-" + i, 3, false);
    }

    var timers = registry.get("fermata.channel.prepare").timers();
    assertThat(timers).hasSize(101);
    assertThat(timers.stream().mapToLong(Timer::count).sum()).isEqualTo(1_000);
  }

  @Test
  void onlyItsLeaderHasASeriesForAShard() {
    metrics.decided(1, 5);
    metrics.decided(2, 5);

    metrics.deposed(1);

    assertThat(registry.get("fermata.shard.decision").timer().getId().getTag("shard"))
        .isEqualTo("2");
  }
}
