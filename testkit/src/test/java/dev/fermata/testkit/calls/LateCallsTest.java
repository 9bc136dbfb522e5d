package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateCallsTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(1).deploy(Map.of("shipper", "http://shipper"));

  @Test
  void aOnceCallWhoseGrantCameLateIsDecidedAfreshAndSentOnceThoughTheLogStaysSlow() {
    cluster.pass(Duration.ofSeconds(2));
    var sentBeforeClaim = new ArrayList<Integer>();
    cluster.onProposal(
        proposed -> {
          if (proposed instanceof Command command && command.getHome().hasReclaim()) {
            sentBeforeClaim.add(cluster.arrivals.size());
          }
        });
    cluster.commitMillis = 1_500;
    cluster.start("w", "ask", 1);

    assertThat(cluster.result("w")).isEqualTo("answered");
    assertThat(sentBeforeClaim).startsWith(0);
    assertThat(cluster.arrivals).singleElement().matches(it -> it.post().perishable());
  }
}
