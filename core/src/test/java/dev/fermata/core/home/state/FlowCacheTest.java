package dev.fermata.core.home.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlowCacheTest {
  @Test
  void keepsTheFlowsOfMostOfACrowdAndKnowsNoOthers() {
    var cache = new FlowCache();
    assertThat(cache.get("order-0")).isEmpty();
    IntStream.range(0, 2_000).forEach(n -> cache.put("order-" + n, -7));

    var found = IntStream.range(0, 2_000).flatMap(n -> cache.get("order-" + n).stream());

    assertThat(found).hasSizeGreaterThan(1_800).containsOnly(-7);
    assertThat(cache.get("another")).isEmpty();
  }
}
