package dev.fermata.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForeignNamesTest {
  @Test
  void otherNamespacesAreSummedUnderOneName() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    for (var name : List.of("own", "shop/merger", "desk/a \"merger\", \\ of\ntwo")) {
      registry.counter("started", "type", name).increment(2);
      registry.counter("tried", "outcome", "ok", "service", name).increment();
    }

    assertThat(ForeignNames.hiddenIn(registry.scrape()).lines())
        .filteredOn(line -> !line.startsWith("#"))
        .containsExactly(
            "started_total{type=\"own\"} 2.0",
            "started_total{type=\"(other namespaces)\"} 4.0",
            "tried_total{outcome=\"ok\",service=\"own\"} 1.0",
            "tried_total{outcome=\"ok\",service=\"(other namespaces)\"} 2.0");
  }
}
