package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerOrderTest {
  private static final ByteString JAR = Program.pack(List.of(Deadlines.class));
  private static final ByteString PUT =
      ByteString.copyFromUtf8(
          """
          {"put": [{"channel": "parcels", "key": "all", "tuple": {"attempts": 1}}]}""");

  /** Some of the answers come while the timer's expiry is in the log, and overtake it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRewindKeepsTheWinnerOfACloseRace(boolean failsOver) {
    var cluster = new ScriptedCluster(1);
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(JAR, Map.of("shipper", "http://shipper"), then));
    cluster.commitMillis = 40;
    var verdicts = new HashSet<String>();
    for (int latency = 800; latency < 1_200; latency += 10) {
      var id = "race-" + latency;
      cluster.arrivals.clear();
      cluster.latencyMillis = latency;
      cluster.start(id, "race", 0);
      cluster.pass(Duration.ofMinutes(2));
      if (failsOver) {
        cluster.failOver();
      }
      cluster.<Status>done(then -> cluster.lane().clientService().transact("put-" + id, PUT, then));
      cluster.pass(Duration.ofSeconds(175));
      verdicts.add(cluster.result(id));

      assertThat(cluster.status(id).getRewinds()).isEqualTo(1);
      assertThat(cluster.arrivals).as("the calls of %s", id).hasSize(2);
    }
    assertThat(verdicts).containsExactlyInAnyOrder("approved", "late");
  }
}
