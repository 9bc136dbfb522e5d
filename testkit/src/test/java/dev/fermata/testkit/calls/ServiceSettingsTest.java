package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a deploy can say about a service, and whose calls that may affect. */
class ServiceSettingsTest {
  private static final ByteString OTHER_TEAM = Program.pack(List.of(Returns.class));

  private final ScriptedCluster cluster = new ScriptedCluster(2).deploy(at("a").addresses());

  @Test
  void aProgramMayMoveAServiceThatItAloneUses() {
    assertThat(deploy(ScriptedCluster.JAR, at("b"))).isInstanceOf(Outcome.Done.class);
    assertThat(address()).isEqualTo("http://b");
  }

  @Test
  void anotherProgramMayShareAServiceButNotMoveItByAccident() {
    assertThat(deploy(OTHER_TEAM, at("b")).toString())
        .contains("CONFLICT", "order", "--change-shared shipper");
    assertThat(deploy(OTHER_TEAM, ServiceSettings.of(Map.of()))).isInstanceOf(Outcome.Done.class);
    assertThat(deploy(ScriptedCluster.JAR, at("b")).toString()).contains("CONFLICT", "[sendBack]");
    assertThat(deploy(OTHER_TEAM, at("a"))).isInstanceOf(Outcome.Done.class);
    assertThat(address()).isEqualTo("http://a");

    var meant = new ServiceSettings(at("b").addresses(), Map.of(), Set.of("shipper"));
    assertThat(deploy(OTHER_TEAM, meant)).isInstanceOf(Outcome.Done.class);
    assertThat(address()).isEqualTo("http://b");
  }

  @Test
  void aServiceGetsNoMoreCallsAtOnceThanItsLimit() {
    deploy(ScriptedCluster.JAR, new ServiceSettings(Map.of(), Map.of("shipper", 7), Set.of()));
    cluster.latencyMillis = 200;
    for (int n = 0; n < 150; n++) {
      cluster.start("w" + n, List.of("ask", "ship", "order").get(n % 3), 1);
    }
    cluster.pass(ofSeconds(10));
    assertThat(cluster.maxInFlight).isEqualTo(7);
    assertThat(cluster.arrivals).hasSize(150);
  }

  private static ServiceSettings at(String host) {
    return ServiceSettings.of(Map.of("shipper", "http://" + host));
  }

  private Outcome<Admin.Deployed> deploy(ByteString jar, ServiceSettings settings) {
    return cluster.ask(then -> cluster.lane().admin().deploy(jar, settings, then));
  }

  private String address() {
    return cluster.lane().router().view().getServicesOrThrow("shipper");
  }
}
