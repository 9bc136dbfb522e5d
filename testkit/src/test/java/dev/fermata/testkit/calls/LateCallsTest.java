package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateCallsTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(1).deploy(Map.of("shipper", "http://shipper"));

  @Test
  void aOnceCallWhoseGrantCameLateIsSentOnceThoughTheLogStaysSlow() {
    cluster.pass(Duration.ofSeconds(2));
    cluster.commitMillis = 1_500;
    cluster.start("w", "ask", 1);

    assertThat(cluster.result("w")).isEqualTo("answered");
    assertThat(cluster.arrivals).singleElement().matches(it -> it.post().perishable());
  }
}
