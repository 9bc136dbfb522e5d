package dev.fermata.testkit.calls;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Command;
import dev.fermata.core.service.ServiceLimits;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's rate, and a limit that is lower than the number of shards. */
class ClusterWideLimitsTest {
  private static final ByteString PARCEL = ByteString.copyFromUtf8("{\"attempts\":20}");

  private final ScriptedCluster cluster = new ScriptedCluster(8);
  private int started;

  @ParameterizedTest
  @CsvSource({"10/s, 200", "500/s, 2000", "3/2m, 7"})
  void aRateIsKeptAndUsed(String text, int calls) {
    var rate = ServiceLimits.parseRate(text);
    deploy(0, text);
    cluster.commitMillis = 3;
    start(calls);
    cluster.pass(ofMillis(rate.getMillis() * calls / rate.getCalls() * 5 / 4));

    assertThat(cluster.arrivals).hasSize(calls);
    assertAtMost(rate.getCalls(), rate.getMillis());
  }

  @Test
  void itCountsRetriesAndOutlastsFailovers() {
    deploy(0, "10/s");
    cluster.service = _ -> ScriptedCluster.status(cluster.arrivals.size() % 3 == 0 ? 503 : 200);
    start(100);
    for (int i = 0; i < 8; i++) {
      cluster.pass(ofMillis(1_730));
      cluster.failOver();
    }
    cluster.pass(ofSeconds(30));

    assertAllWereSent();
    assertThat(cluster.arrivals).hasSizeGreaterThan(140);
    assertAtMost(10, 1_000);
  }

  @Test
  void itHoldsForLateGrantsAndThroughASplit() {
    deploy(0, "1/2s");
    start(20);
    cluster.commitMillis = 1_100;
    cluster.pass(ofSeconds(10));
    cluster.lane().admin().reshard(16, _ -> {});
    cluster.pass(ofSeconds(400));

    assertThat(cluster.<Integer>done(then -> cluster.lane().admin().reshard(16, then)))
        .isEqualTo(16);
    assertAllWereSent();
    assertThat(cluster.arrivals).hasSize(20);
    assertAtMost(1, 2_000);
  }

  @Test
  void aNodeThatStopsHandsBackAOnceCallWhoseLateGrantWaitsForAnotherTurn() {
    deploy(0, "1/10m");
    cluster.pass(ofSeconds(700));
    cluster.commitMillis = 1_100;
    cluster.start("w", "ask", 1);
    cluster.pass(ofSeconds(30));
    var hasStopped = new AtomicBoolean();
    var reports = new ArrayList<Answer>();
    cluster.onProposal(
        proposed -> {
          if (proposed instanceof Command command) {
            reports.addAll(command.getHome().getInput().getAnswersList());
          }
        });

    cluster.lane().finishCalls(() -> hasStopped.set(true));
    cluster.pass(ofSeconds(10));

    assertThat(hasStopped).isTrue();
    assertThat(cluster.arrivals).isEmpty();
    assertThat(reports).singleElement().matches(it -> it.getAttempt().getUnsent());
  }

  @Test
  void removingItLetsTheWaitingCallsGo() {
    deploy(0, "1/h");
    start(50);
    cluster.pass(ofSeconds(60));
    assertThat(cluster.arrivals).hasSizeLessThan(2);

    deploy(0, "0");
    cluster.pass(ofSeconds(1));
    assertThat(cluster.arrivals).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLowLimitHoldsForAllShardsTogether(int limit) {
    deploy(limit, "0");
    cluster.commitMillis = 3;
    cluster.latencyMillis = 7_000;
    start(24);
    cluster.pass(ofSeconds(10 + 7L * 24 / limit));

    assertAllWereSent();
    assertThat(cluster.maxInFlight).isEqualTo(limit);
  }

  @Test
  void alsoThroughFailovers() {
    deploy(1, "0");
    cluster.latencyMillis = 9_000;
    start(10);
    for (int i = 0; i < 10; i++) {
      cluster.pass(ofMillis(15_300));
      cluster.failOver();
    }

    assertAllWereSent();
    assertThat(cluster.maxInFlight).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "10", "0/s", "-1/s", "10/0s", "1.5/s", "10/week"})
  void aMalformedRateIsRefused(String text) {
    assertThatThrownBy(() -> ServiceLimits.parseRate(text)).hasMessageContaining("NAME=10/s");
  }

  private void assertAllWereSent() {
    assertThat(cluster.arrivals.stream().map(it -> it.post().workflow()).distinct())
        .hasSize(started);
  }

  private void assertAtMost(int calls, long millis) {
    for (int i = calls; i < cluster.arrivals.size(); i++) {
      assertThat(cluster.arrivals.get(i).millis() - cluster.arrivals.get(i - calls).millis())
          .isGreaterThan(millis);
    }
  }

  private void deploy(int limit, String rate) {
    var settings =
        new ServiceSettings(
            Map.of("shipper", "http://a"),
            Map.of("shipper", limit),
            Map.of("shipper", ServiceLimits.parseRate(rate)),
            Set.of());
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(ScriptedCluster.JAR, settings, then));
  }

  private void start(int workflows) {
    for (int i = 0; i < workflows; i++) {
      cluster.lane().clientService().start("w" + started++, "ship", PARCEL, "", _ -> {});
      cluster.pass(ofMillis(1));
    }
  }
}
