package dev.fermata.testkit.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.RelayNetwork;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Ping;
import dev.fermata.core.schema.Probe;
import dev.fermata.core.schema.View;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a pings b ten times a second, and c and d stand by. A link is named by its two ends. */
class RelayNetworkTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");

  private final Scheduler scheduler = new Scheduler(1);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final List<Node> nodes = NAMES.stream().map(Node::new).toList();
  private final Node a = nodes.getFirst();
  private final Set<String> broken = new HashSet<>();
  private final Set<String> used = new HashSet<>();
  private ToLongFunction<String> millisOn = _ -> 1;
  private String relay = "";
  private long pingMillis = 100;
  private int relayed;
  private int probes;

  private final class Node implements RelayNetwork.User {
    final RelayNetwork relayNetwork;
    int pongs;
    int received;
    int lostLinks;
    int reroutings;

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
      received++;
      if (packet.hasPing()) {
        relayNetwork.send(node, Packet.newBuilder().setPong(packet.getPing()).build());
      } else if (node.equals("b")) {
        pongs++;
      }
    }

    @Override
    public void linkLost(String node) {
      lostLinks++;
    }

    @Override
    public void rerouted(String node) {
      reroutings++;
    }
  }

  @BeforeEach
  void keepPinging() {
    network.setConditions(
        (from, to, packet) -> {
          used.add(from + to);
          probes += packet.hasRouteProbe() ? 1 : 0;
          relay = packet.hasPing() && packet.getRelay().hasTo() ? to : relay;
          relayed += packet.hasRelay() && !packet.hasRouteProbe() && !packet.hasEcho() ? 1 : 0;
          var link = from + to;
          return broken.contains(link)
              ? new long[0]
              : new long[] {1_000 * millisOn.applyAsLong(link)};
        });
    scheduler.after(pingMillis, this::ping);
    scheduler.runFor(1_010);
  }

  private void ping() {
    a.relayNetwork.send("b", Packet.newBuilder().setPing(Ping.getDefaultInstance()).build());
    scheduler.after(pingMillis, this::ping);
  }

  @Test
  void aSoundLinkCostsNothing() {
    scheduler.runFor(10_000);
    assertThat(probes).isZero();
    assertThat(used).containsExactlyInAnyOrder("ab", "ba");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "ba", "ab ba"})
  void aBrokenLinkIsBypassedInHalfASecondAndStaysSo(String links) {
    broken.addAll(List.of(links.split(" ")));
    assertThat(pongsIn(500)).isPositive();
    assertThat(pongsIn(60_000)).isEqualTo(600);
    assertThat(a.reroutings).isOne();
  }

  /** Node c has nothing else to send to d, so no ping finds the relay for it. */
  @ParameterizedTest
  @MethodSource("questionsForOneNode")
  void aQuestionForOneNodeFindsARelayByItself(Packet question) {
    broken.add("cd");
    scheduler.newLoop().every(100, () -> nodes.get(2).relayNetwork.send("d", question));
    scheduler.runFor(1_000);
    assertThat(nodes.get(3).received).isPositive();
  }

  static List<Packet> questionsForOneNode() {
    return List.of(
        Packet.newBuilder().setProbe(Probe.getDefaultInstance()).build(),
        Packet.newBuilder().setImageRequest(BackupRequest.getDefaultInstance()).build());
  }

  @Test
  void aRelayThatFailsIsReplaced() {
    broken.add("ab");
    scheduler.runFor(1_000);
    broken.add(relay + "b");
    scheduler.runFor(2_000);
    assertThat(pongsIn(1_000)).isEqualTo(10);
  }

  @Test
  void bothEndsReturnToALinkThatHasHealed() {
    broken.add("ab");
    scheduler.runFor(1_000);
    broken.clear();
    scheduler.runFor(500);
    used.clear();
    assertThat(pongsIn(1_000)).isEqualTo(10);
    assertThat(used).containsExactlyInAnyOrder("ab", "ba");
  }

  @Test
  void leavingARelayThatWorksResendsNothing() {
    broken.add("ab");
    scheduler.runFor(1_000);
    broken.clear();
    scheduler.runFor(1_000);
    assertThat(nodes.subList(0, 2)).allMatch(node -> node.reroutings == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 400})
  void aLinkThatHasHealedStaysInUseHoweverSlowItsRelayWas(long millisToTheRelay) {
    millisOn = link -> link.matches("ab|ba") ? 1 : millisToTheRelay;
    pingMillis = 30;
    broken.addAll(List.of("ab", "ba"));
    scheduler.runFor(3_000);
    broken.clear();
    assertThat(a.reroutings).as("changes of route while the link was silent").isPositive();
    scheduler.runFor(5_000);

    relayed = 0;
    nodes.forEach(node -> node.reroutings = 0);
    scheduler.runFor(70_000);

    assertThat(relayed).as("relayed packets after the link healed").isZero();
    assertThat(nodes).allMatch(node -> node.reroutings == 0);
  }

  /** Node b is starved, and reads the link that has the most packets last. */
  @Test
  void aNodeThatIsOnlyLateIsNotRelayedTo() {
    millisOn = link -> link.equals("ab") ? 1_300 : link.endsWith("b") ? 800 : 1;
    scheduler.runFor(10_000);
    assertThat(relayed).isZero();
    assertThat(nodes).allMatch(node -> node.reroutings == 0);
  }

  /** Its first probes are lost while it connects, but it is heard again before a relay is taken. */
  @Test
  void norIsOneThatSpeaksWhileItIsProbed() {
    broken.add("ab");
    scheduler.runUntil(() -> used.contains("bc") || used.contains("bd"), 1_000);
    nodes.get(1).relayNetwork.send("a", Packet.newBuilder().setLeading(1).build());
    broken.clear();
    scheduler.runFor(1_000);
    assertThat(a.reroutings).isZero();
  }

  @Test
  void aLostLinkIsNotReportedWhileARelayWorks() {
    broken.add("ab");
    scheduler.runFor(1_000);
    a.relayNetwork.linkLost("b");
    assertThat(a.lostLinks).isZero();

    broken.addAll(List.of("cb", "db"));
    scheduler.runFor(1_000);
    a.relayNetwork.linkLost("b");
    assertThat(a.lostLinks).isOne();
  }

  @Test
  void aDeadNodeIsProbedOnlyNowAndThen() {
    broken.addAll(List.of("ab", "cb", "db"));
    scheduler.runFor(3_000);
    probes = 0;
    scheduler.runFor(10_000);
    assertThat(probes).isBetween(10, 50);
  }

  private int pongsIn(long millis) {
    int before = a.pongs;
    scheduler.runFor(millis);
    return a.pongs - before;
  }
}
