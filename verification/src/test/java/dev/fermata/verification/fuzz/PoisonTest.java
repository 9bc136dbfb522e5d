package dev.fermata.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.fermata.core.schema.Packet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Well-framed packets that would each halt a node, or every replica of a shard. */
class PoisonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "request { control { moved { group: -1 } } }",
        "request { home { append { workflow: 'po2' attempt { term: 9 } } } }",
        "request { home { append { workflow: 'po2' parts { shard: 1 } parts { shard: 1 } } } }",
        """
        request { space { prepare { attempt { term: 9 } part {
          claims { pattern { channel { name: 'c' } conditions { path: 'n' equal: '{' } } min: 1 }
          deltas { channel { name: 'c' } tuple: '{' change: 1 } } } } }""",
        "request { space { settle { low_water { term: 18446744073709551615 } } } }",
        "gossip { view { cluster: '@' version: 99 } }",
      })
  void aClusterOutlives(String poison) throws TextFormat.ParseException {
    try (var target = new PacketsTarget()) {
      var packet = TextFormat.parse(poison.replace("@", target.clusterId()), Packet.class);
      for (int group = 0; group <= PacketsTarget.SHARDS; group++) {
        target.deliver(packet.toBuilder().setGroup(group).build());
      }
    }
  }

  @Test
  void aWakeForNoWorkflowSetsOffNoEndlessAppends() throws TextFormat.ParseException {
    try (var target = new PacketsTarget()) {
      long atRest = target.packetsInASecond();
      target.deliver(TextFormat.parse("wake { workflow: 'nobody' start {} }", Packet.class));

      assertThat(target.packetsInASecond()).isLessThan(2 * atRest);
    }
  }
}
