package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.RelayNetwork;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Ping;
import dev.fermata.core.schema.View;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node a pings b. Their link is silent once, for 3 s, and they go through the far node c. */
class SlowRelayTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final Scheduler scheduler = new Scheduler(1);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final List<Node> nodes = NAMES.stream().map(Node::new).toList();
  private boolean silent;
  private int reroutings;

  private final class Node implements RelayNetwork.User {
    final RelayNetwork relayNetwork;

    Node(String name) {
      var view = View.newBuilder();
      NAMES.forEach(id -> view.addNodes(NodeInfo.newBuilder().setId(id)));
      var loop = scheduler.newLoop();
      var socket = network.plugIn(name, name + ":1", Lanes.ONE, () -> "");
      relayNetwork = new RelayNetwork(name, 0, loop, socket, view::build, Monitor.NONE, this);
      socket.listen(0, loop, relayNetwork);
    }

    @Override
    public void receive(String node, Packet packet) {
      if (packet.hasPing()) {
        relayNetwork.send(node, Packet.newBuilder().setPong(packet.getPing()).build());
      }
    }

    @Override
    public void linkLost(String node) {}

    @Override
    public void rerouted(String node) {
      reroutings++;
    }
  }

  @Test
  void aLinkThatHasHealedStaysInUse() {
    assertThatTheRoutesSettle(150);
  }

  @Test
  @KnownBug(number = 3660, failsWith = "changes of route a minute after the link healed")
  void alsoIfItsRelayWasSlow() {
    assertThatTheRoutesSettle(400);
  }

  private void assertThatTheRoutesSettle(long millisToTheRelay) {
    network.setConditions(
        (from, to, _) -> {
          if (from.equals("c") || to.equals("c")) {
            return new long[] {1_000 * millisToTheRelay};
          }
          return silent ? new long[0] : new long[] {1_000};
        });
    var ping = Packet.newBuilder().setPing(Ping.getDefaultInstance()).build();
    scheduler.newLoop().every(30, () -> nodes.getFirst().relayNetwork.send("b", ping));
    scheduler.runFor(1_010);
    silent = true;
    scheduler.runFor(3_000);
    silent = false;
    assertThat(reroutings).as("changes of route while the link was silent").isPositive();
    scheduler.runFor(60_000);

    reroutings = 0;
    scheduler.runFor(15_000);

    assertThat(reroutings).as("changes of route a minute after the link healed").isZero();
  }
}
