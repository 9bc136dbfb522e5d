package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.Network;
import dev.fermata.core.port.NodeEvent;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Relay;
import dev.fermata.core.schema.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network that routes around broken links. When a node stops answering, a lane sends it probes,
 * both directly and through a few other nodes. If only the relayed probes are echoed, all the
 * lane's packets for that node go through that relay, until a direct probe is echoed. Requests and
 * replication do not notice, so a broken link moves no lead and no workflow. Without faults it
 * sends almost nothing.
 *
 * <p>A node that is only late must not be relayed to, since each change of route costs work. So a
 * lane takes a relay only on its own evidence: the node has sent it nothing directly, and a direct
 * probe has had longer to return than the relayed one took.
 *
 * <p>The idea is that of Resilient Overlay Networks (Andersen and others, 2001), and the probes
 * resemble SWIM's indirect pings. Safety never depends on it.
 */
public final class RelayNetwork implements Network, Network.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(RelayNetwork.class);

  /** A route is given up once its echo has taken this much longer than another route's. */
  private static final double MARGIN = 0.5;

  /** The layer above the relay network. */
  public interface User extends Receiver {
    /** The node answers by a new route, and packets on the old one may have been lost. */
    void rerouted(String node);
  }

  private final String self;
  private final int lane;
  private final Loop loop;
  private final RpcTimings timings;
  private final Network network;
  private final Supplier<View> view;
  private final Monitor monitor;
  private final User user;
  private final Map<String, PeerRoute> routes = new LinkedHashMap<>();
  private long ticks;

  public RelayNetwork(
      String self,
      int lane,
      Loop loop,
      Network network,
      Supplier<View> view,
      Monitor monitor,
      User user) {
    this.self = self;
    this.lane = lane;
    this.loop = loop;
    this.timings = loop.timings().rpc();
    this.network = network;
    this.view = view;
    this.monitor = monitor;
    this.user = user;
    loop.every(RpcTimings.TICK_MILLIS, this::tick);
  }

  @Override
  public void send(String node, Packet packet) {
    route(node, packet, false);
  }

  @Override
  public void sendBulk(String node, Packet packet) {
    route(node, packet, true);
  }

  @Override
  public boolean hasRoom(String node, boolean bulk) {
    var route = routes.get(node);
    var relay = route == null ? null : route.via();
    return network.hasRoom(relay == null ? node : relay, bulk);
  }

  @Override
  public Network.Traffic takeTraffic(String node) {
    return network.takeTraffic(node);
  }

  private void route(String node, Packet packet, boolean bulk) {
    boolean wantsAnswer =
        switch (packet.getBodyCase()) {
          case REPLICATION, PING, SEEK, ROUTE_PROBE, INCREMENT, PROBE, IMAGE_REQUEST ->
              !node.equals(self);
          default -> false;
        };
    var route = wantsAnswer ? routeTo(node) : routes.get(node);
    // Gossip is never relayed: it may be for another cluster, and goes to many nodes anyway.
    if (route == null || packet.hasGossip()) {
      transmit(node, packet, bulk);
      return;
    }
    use(route);
    if (wantsAnswer && route.unansweredSince == PeerRoute.NEVER) {
      route.unansweredSince = ticks;
    }
    var relay = route.via();
    if (relay == null) {
      transmit(node, packet, bulk);
    } else {
      var header = Relay.newBuilder().setTo(node).setBulk(bulk).setTentative(route.tentative);
      transmit(relay, packet.toBuilder().setRelay(header).build(), bulk);
    }
  }

  private void use(PeerRoute route) {
    if (route.isSuspect() && ticks - route.usedAt > timings.linkInUseTicks) {
      route.suspectSince = ticks + 1; // Probing had stopped, and starts again.
      route.dropOffer();
    }
    route.usedAt = ticks;
  }

  /** Sends a probe or an echo by the given way, whatever the route is. */
  private void sendBy(@Nullable String relay, String node, Packet.Builder packet) {
    if (relay == null) {
      network.send(node, packet.build());
    } else {
      network.send(relay, packet.setRelay(Relay.newBuilder().setTo(node)).build());
    }
  }

  private void transmit(String node, Packet packet, boolean bulk) {
    if (bulk) {
      network.sendBulk(node, packet);
    } else {
      network.send(node, packet);
    }
  }

  @Override
  public void receive(String node, Packet packet) {
    var header = packet.getRelay();
    if (node.equals(self) && !packet.hasRelay()) {
      user.receive(node, packet); // From another lane. This node must not be recorded as a relay.
    } else if (!packet.hasRelay()) {
      arrive(node, null, packet);
    } else if (header.hasTo()) {
      var onward = Relay.newBuilder().setFrom(node).setTentative(header.getTentative());
      transmit(header.getTo(), packet.toBuilder().setRelay(onward).build(), header.getBulk());
    } else {
      arrive(header.getFrom(), node, packet);
    }
  }

  private void arrive(String node, @Nullable String relay, Packet packet) {
    switch (packet.getBodyCase()) {
      case ROUTE_PROBE -> {
        var _ = routeTo(node); // Remembers the sender as a possible relay.
        var echo = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
        sendBy(relay, node, echo.setEcho(true));
      }
      case GOSSIP -> user.receive(node, packet);
      case ECHO -> onEcho(node, relay, packet.getId());
      default -> {
        onTraffic(node, relay, packet.getRelay().getTentative());
        user.receive(node, packet);
      }
    }
  }

  /**
   * @param sentAtMillis when its probe left. It is 0 from a node of release 0.6.
   */
  private void onEcho(String node, @Nullable String relay, long sentAtMillis) {
    var route = routeTo(node);
    if (relay == null) {
      route.provenAt = ticks;
      route.endSuspicion();
      reroute(node, route, null);
    } else if (relay.equals(route.relay)) {
      route.relayProvenAt = ticks;
      route.dropOffer();
    } else if (route.isSuspect() && needsRelay(route)) {
      // Whatever made this echo late, at either end, may also hold up the one that is awaited.
      long tookMillis = sentAtMillis == 0 ? 0 : Math.max(0, loop.millis() - sentAtMillis);
      route.offer(relay, ticks + 1 + (long) (tookMillis * MARGIN / RpcTimings.TICK_MILLIS));
    }
  }

  /**
   * Records traffic from a node. If the sender has found the link broken, answers use its relay at
   * once. But its word may be old, so that is tentative until this lane's own probe has failed.
   */
  private void onTraffic(String node, @Nullable String relay, boolean tentative) {
    var route = routeTo(node);
    route.unansweredSince = PeerRoute.NEVER;
    if (route.via() != null) {
      return;
    }
    if (relay == null) {
      route.endSuspicion();
    } else if (!tentative && ticks - route.provenAt > timings.linkTrustTicks) {
      use(route);
      route.suspect(ticks);
      route.offer(relay, route.suspectSince + timings.linkSuspectTicks);
      route.tentative = true;
      sendBy(null, node, probe());
    }
  }

  /**
   * Reports a lost link, unless a relay works. The direct link then keeps failing though the node
   * is up.
   */
  @Override
  public void linkLost(String node) {
    var route = routes.get(node);
    if (route != null && route.tentative) {
      reroute(node, route, route.offer);
    } else if (route == null || needsRelay(route)) {
      user.linkLost(node);
    }
  }

  private void reroute(String node, PeerRoute route, @Nullable String relay) {
    route.dropOffer();
    if (!Objects.equals(route.relay, relay)) {
      // What is on its way through a relay that works will arrive, and need not be sent again.
      boolean mayHaveLostPackets = needsRelay(route);
      route.relay = relay;
      route.relayProvenAt = ticks;
      report(node, relay);
      if (mayHaveLostPackets) {
        user.rerouted(node);
      }
    }
  }

  private void report(String node, @Nullable String relay) {
    if (relay == null) {
      LOG.info("Lane {} reaches {} directly again", lane, node);
      monitor.count(NodeEvent.RELAY_ENDED);
    } else {
      LOG.info("Lane {} reaches {} through {}, since the direct link is silent", lane, node, relay);
      monitor.count(NodeEvent.RELAY_STARTED);
    }
  }

  private void tick() {
    ticks++;
    routes.values().removeIf(this::isForgotten);
    for (var node : routesWhere(this::needsProbing)) {
      probeRoute(node, routeTo(node));
    }
  }

  private boolean isForgotten(PeerRoute route) {
    return ticks - route.usedAt
        > (route.relay == null ? timings.forgetRouteTicks : timings.forgetRelayTicks);
  }

  private boolean needsProbing(PeerRoute route) {
    boolean silent =
        route.unansweredSince != PeerRoute.NEVER
            && ticks - route.unansweredSince >= timings.linkSuspectTicks;
    return (silent || route.isSuspect()) && ticks - route.usedAt <= timings.linkInUseTicks;
  }

  /**
   * Probes a suspected route. The direct link is probed one tick before the relays, and gets at
   * least one more tick to answer before it is replaced.
   */
  private void probeRoute(String node, PeerRoute route) {
    route.suspect(ticks);
    if (route.offer != null && ticks >= route.offerDueAt) {
      reroute(node, route, route.offer);
    }
    long age = ticks - route.suspectSince;
    boolean backedOff =
        ticks - Math.max(route.suspectSince, route.relayProvenAt) > timings.probeBackoffTicks;
    long phase = age % (backedOff ? timings.slowProbeRoundTicks : timings.probeRoundTicks);
    if (phase == 0) {
      sendBy(null, node, probe());
      if (route.relay != null) {
        sendBy(route.relay, node, probe());
      }
    } else if (phase == 1 && needsRelay(route)) {
      possibleRelaysTo(node).forEach(relay -> sendBy(relay, node, probe()));
    }
  }

  private boolean needsRelay(PeerRoute route) {
    return route.relay == null || ticks - route.relayProvenAt > timings.probeRoundTicks + 1;
  }

  /**
   * Up to two random relays: a node that this lane already talks to, which its view may be too old
   * to list, and any node of the view, in case none of the former can reach the target.
   */
  private Stream<String> possibleRelaysTo(String node) {
    var near = routesWhere(route -> !route.isSuspect());
    var far =
        view.get().getNodesList().stream()
            .map(NodeInfo::getId)
            .filter(id -> !id.equals(self) && !id.equals(node))
            .toList();
    return Stream.of(near, far)
        .filter(nodes -> !nodes.isEmpty())
        .map(nodes -> nodes.get(loop.random().nextInt(nodes.size())))
        .distinct();
  }

  private List<String> routesWhere(Predicate<PeerRoute> condition) {
    var nodes = new ArrayList<String>();
    for (var entry : routes.entrySet()) {
      if (condition.test(entry.getValue())) {
        nodes.add(entry.getKey());
      }
    }
    return nodes;
  }

  private PeerRoute routeTo(String node) {
    var route = routes.get(node);
    return route != null ? route : routes.computeIfAbsent(node, _ -> new PeerRoute(ticks));
  }

  private Packet.Builder probe() {
    var probe = Packet.newBuilder().setLane(lane).setReplyLane(lane).setId(loop.millis());
    return probe.setRouteProbe(true);
  }
}
