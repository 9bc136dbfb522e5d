package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.schema.Detour;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The network, with its holes mended. When a node stops answering, a lane sends it scouts, both
 * directly and through a few others. If only the latter come back, all its packets for that node
 * take the same way until a direct scout returns. Requests and replication know nothing of this, so
 * a broken link moves no lead and no workflow. While all is well it sends next to nothing.
 */
public final class RelayNetwork implements Network, Network.Receiver {
  /** Longer than the pause between a leader's heartbeats. */
  private static final int TICKS_UNTIL_DOUBT = 4;

  private static final int TICKS_OF_A_ROUND = 4;

  /** A node that nobody has reached for this long is probably dead, and is sought less often. */
  private static final int TICKS_OF_HOPE = 40;

  private static final int TICKS_OF_A_HOPELESS_ROUND = 20;

  /** Long enough for the other end of a healed link to notice that too. */
  private static final int TICKS_OF_TRUST = 10;

  private static final int TICKS_IN_USE = 10;
  private static final int TICKS_UNTIL_FORGOTTEN = 400;

  /** What is above the detours. */
  public interface User extends Receiver {
    /** The node answers, but by another way than before, so packets may have been lost. */
    void rerouted(String node);
  }

  private final String self;
  private final int lane;
  private final Loop loop;
  private final Network network;
  private final Supplier<View> view;
  private final User user;
  private final Map<String, PeerRoute> routes = new LinkedHashMap<>();
  private long ticks;

  public RelayNetwork(
      String self, int lane, Loop loop, Network network, Supplier<View> view, User user) {
    this.self = self;
    this.lane = lane;
    this.loop = loop;
    this.network = network;
    this.view = view;
    this.user = user;
    loop.every(Router.TICK_MILLIS, this::tick);
  }

  @Override
  public void send(String node, Packet packet) {
    transmit(node, relayFor(node, packet), packet, false);
  }

  @Override
  public void sendBulk(String node, Packet packet) {
    transmit(node, relayFor(node, packet), packet, true);
  }

  @Override
  public boolean hasRoom(String node, boolean bulk) {
    var route = routes.get(node);
    return network.hasRoom(route == null || route.relay == null ? node : route.relay, bulk);
  }

  @Override
  public Network.Traffic takeTraffic(String node) {
    return network.takeTraffic(node);
  }

  private @Nullable String relayFor(String node, Packet packet) {
    boolean wantsAnswer =
        switch (packet.getBodyCase()) {
          case REPLICATION, PING, SEEK, SCOUT, INCREMENT -> !node.equals(self);
          default -> false;
        };
    var route = wantsAnswer ? wayTo(node) : routes.get(node);
    // Gossip may be for another cluster, and asks many nodes anyway.
    if (route == null || packet.hasGossip()) {
      return null;
    }
    if (route.isInDoubt() && ticks - route.usedAt > TICKS_IN_USE) {
      route.doubtedSince = ticks + 1; // Scouting had stopped, and begins afresh.
    }
    route.usedAt = ticks;
    if (wantsAnswer && route.unansweredSince == PeerRoute.NEVER) {
      route.unansweredSince = ticks;
    }
    return route.relay;
  }

  private void transmit(String node, @Nullable String relay, Packet packet, boolean bulk) {
    if (relay != null) {
      var detour = Detour.newBuilder().setTo(node).setBulk(bulk);
      transmit(relay, null, packet.toBuilder().setDetour(detour).build(), bulk);
    } else if (bulk) {
      network.sendBulk(node, packet);
    } else {
      network.send(node, packet);
    }
  }

  @Override
  public void receive(String node, Packet packet) {
    var detour = packet.getDetour();
    if (node.equals(self) && !packet.hasDetour()) {
      user.receive(node, packet); // From another lane. This node must never pass for a relay.
    } else if (!packet.hasDetour()) {
      arrive(node, null, packet);
    } else if (detour.hasTo()) {
      var onward = packet.toBuilder().setDetour(Detour.newBuilder().setFrom(node));
      transmit(detour.getTo(), null, onward.build(), detour.getBulk());
    } else {
      arrive(detour.getFrom(), node, packet);
    }
  }

  private void arrive(String node, @Nullable String relay, Packet packet) {
    switch (packet.getBodyCase()) {
      case SCOUT -> {
        var _ = wayTo(node); // It could be a relay.
        var echo = Packet.newBuilder().setLane(packet.getReplyLane()).setEcho(true).build();
        transmit(node, relay, echo, false);
      }
      case GOSSIP -> user.receive(node, packet);
      case ECHO -> onEcho(node, relay);
      default -> {
        onTraffic(node, relay);
        user.receive(node, packet);
      }
    }
  }

  private void onEcho(String node, @Nullable String relay) {
    var route = wayTo(node);
    if (relay == null) {
      route.prove(ticks);
      reroute(node, route, null);
    } else if (relay.equals(route.relay)) {
      route.relayProvenAt = ticks;
    } else if (route.isInDoubt() && route.offer == null && needsRelay(route)) {
      route.offer = relay;
    }
  }

  /** What comes by a detour is answered by it, as the sender has found the link broken. */
  private void onTraffic(String node, @Nullable String relay) {
    var route = wayTo(node);
    route.unansweredSince = PeerRoute.NEVER;
    if (relay != null && route.relay == null && ticks - route.provenAt > TICKS_OF_TRUST) {
      route.doubt(ticks);
      reroute(node, route, relay);
    }
  }

  /** Calls to a node behind a hole keep failing, and say nothing of its health. */
  @Override
  public void linkLost(String node) {
    var route = routes.get(node);
    if (route == null || needsRelay(route)) {
      user.linkLost(node);
    }
  }

  private void reroute(String node, PeerRoute route, @Nullable String relay) {
    if (!Objects.equals(route.relay, relay)) {
      route.relay = relay;
      route.relayProvenAt = ticks;
      user.rerouted(node);
    }
  }

  private void tick() {
    ticks++;
    routes.values().removeIf(route -> ticks - route.usedAt > TICKS_UNTIL_FORGOTTEN);
    for (var node : waysWhere(this::isTroubled)) {
      attend(node, wayTo(node));
    }
  }

  private boolean isTroubled(PeerRoute route) {
    boolean silent =
        route.unansweredSince != PeerRoute.NEVER
            && ticks - route.unansweredSince >= TICKS_UNTIL_DOUBT;
    return (silent || route.isInDoubt()) && ticks - route.usedAt <= TICKS_IN_USE;
  }

  /** The direct link has a tick's start on the others, and another before it is replaced. */
  private void attend(String node, PeerRoute route) {
    route.doubt(ticks);
    if (route.offer != null) {
      reroute(node, route, route.offer);
      route.offer = null;
    }
    long age = ticks - route.doubtedSince;
    boolean hopeless = ticks - Math.max(route.doubtedSince, route.relayProvenAt) > TICKS_OF_HOPE;
    long phase = age % (hopeless ? TICKS_OF_A_HOPELESS_ROUND : TICKS_OF_A_ROUND);
    if (phase == 0) {
      transmit(node, null, scout(), false);
      if (route.relay != null) {
        transmit(node, route.relay, scout(), false);
      }
    } else if (phase == 1 && needsRelay(route)) {
      possibleRelaysTo(node).forEach(relay -> transmit(node, relay, scout(), false));
    }
  }

  private boolean needsRelay(PeerRoute route) {
    return route.relay == null || ticks - route.relayProvenAt > TICKS_OF_A_ROUND + 1;
  }

  /**
   * One that this lane talks to already, which its view may be too old to list. And any other, in
   * case all of those have the same hole.
   */
  private Stream<String> possibleRelaysTo(String node) {
    var near = waysWhere(route -> !route.isInDoubt());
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

  private List<String> waysWhere(Predicate<PeerRoute> condition) {
    return routes.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private PeerRoute wayTo(String node) {
    var route = routes.get(node);
    return route != null ? route : routes.computeIfAbsent(node, _ -> new PeerRoute(ticks));
  }

  private Packet scout() {
    return Packet.newBuilder().setLane(lane).setReplyLane(lane).setScout(true).build();
  }
}
