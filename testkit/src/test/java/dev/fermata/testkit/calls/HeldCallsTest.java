package dev.fermata.testkit.calls;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Calls that had to wait for room at their service. */
class HeldCallsTest {
  private static final ByteString PARCEL = ByteString.copyFromUtf8("{\"attempts\":1}");

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private int started;

  /** The log takes 32 held calls in each 40 ms, which is less than the 1,000 a second that come. */
  @Test
  void aBacklogEndsThoughCallsComeFasterThanHeldOnesCanBeClaimed() {
    var settings =
        new ServiceSettings(Map.of("shipper", "http://a"), Map.of("shipper", 500), Set.of());
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(ScriptedCluster.JAR, settings, then));
    cluster.commitMillis = 40;
    cluster.latencyMillis = 2_000;
    startOneEachMillisecond(2_000);
    assertThat(started - cluster.arrivals.size()).isGreaterThan(1_000);

    cluster.latencyMillis = 10;
    startOneEachMillisecond(4_000);
    assertThat(started - cluster.arrivals.size()).as("only those on their way").isLessThan(100);
  }

  private void startOneEachMillisecond(int millis) {
    for (int i = 0; i < millis; i++) {
      cluster.lane().clientService().start("w" + started++, "ship", PARCEL, "", _ -> {});
      cluster.pass(ofMillis(1));
    }
  }
}
