package dev.fermata.core.route;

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
public final class Detours implements Network, Network.Receiver {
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
  private final Map<String, Way> ways = new LinkedHashMap<>();
  private long ticks;

  public Detours(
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
    var way = ways.get(node);
    return network.hasRoom(way == null || way.relay == null ? node : way.relay, bulk);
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
    var way = wantsAnswer ? wayTo(node) : ways.get(node);
    // Gossip may be for another cluster, and asks many nodes anyway.
    if (way == null || packet.hasGossip()) {
      return null;
    }
    if (way.isInDoubt() && ticks - way.usedAt > TICKS_IN_USE) {
      way.doubtedSince = ticks + 1; // Scouting had stopped, and begins afresh.
    }
    way.usedAt = ticks;
    if (wantsAnswer && way.unansweredSince == Way.NEVER) {
      way.unansweredSince = ticks;
    }
    return way.relay;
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
    var way = wayTo(node);
    if (relay == null) {
      way.prove(ticks);
      reroute(node, way, null);
    } else if (relay.equals(way.relay)) {
      way.relayProvenAt = ticks;
    } else if (way.isInDoubt() && way.offer == null && needsRelay(way)) {
      way.offer = relay;
    }
  }

  /** What comes by a detour is answered by it, as the sender has found the link broken. */
  private void onTraffic(String node, @Nullable String relay) {
    var way = wayTo(node);
    way.unansweredSince = Way.NEVER;
    if (relay != null && way.relay == null && ticks - way.provenAt > TICKS_OF_TRUST) {
      way.doubt(ticks);
      reroute(node, way, relay);
    }
  }

  /** Calls to a node behind a hole keep failing, and say nothing of its health. */
  @Override
  public void linkLost(String node) {
    var way = ways.get(node);
    if (way == null || needsRelay(way)) {
      user.linkLost(node);
    }
  }

  private void reroute(String node, Way way, @Nullable String relay) {
    if (!Objects.equals(way.relay, relay)) {
      way.relay = relay;
      way.relayProvenAt = ticks;
      user.rerouted(node);
    }
  }

  private void tick() {
    ticks++;
    ways.values().removeIf(way -> ticks - way.usedAt > TICKS_UNTIL_FORGOTTEN);
    for (var node : waysWhere(this::isTroubled)) {
      attend(node, wayTo(node));
    }
  }

  private boolean isTroubled(Way way) {
    boolean silent =
        way.unansweredSince != Way.NEVER && ticks - way.unansweredSince >= TICKS_UNTIL_DOUBT;
    return (silent || way.isInDoubt()) && ticks - way.usedAt <= TICKS_IN_USE;
  }

  /** The direct link has a tick's start on the others, and another before it is replaced. */
  private void attend(String node, Way way) {
    way.doubt(ticks);
    if (way.offer != null) {
      reroute(node, way, way.offer);
      way.offer = null;
    }
    long age = ticks - way.doubtedSince;
    boolean hopeless = ticks - Math.max(way.doubtedSince, way.relayProvenAt) > TICKS_OF_HOPE;
    long phase = age % (hopeless ? TICKS_OF_A_HOPELESS_ROUND : TICKS_OF_A_ROUND);
    if (phase == 0) {
      transmit(node, null, scout(), false);
      if (way.relay != null) {
        transmit(node, way.relay, scout(), false);
      }
    } else if (phase == 1 && needsRelay(way)) {
      possibleRelaysTo(node).forEach(relay -> transmit(node, relay, scout(), false));
    }
  }

  private boolean needsRelay(Way way) {
    return way.relay == null || ticks - way.relayProvenAt > TICKS_OF_A_ROUND + 1;
  }

  /**
   * One that this lane talks to already, which its view may be too old to list. And any other, in
   * case all of those have the same hole.
   */
  private Stream<String> possibleRelaysTo(String node) {
    var near = waysWhere(way -> !way.isInDoubt());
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

  private List<String> waysWhere(Predicate<Way> condition) {
    return ways.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Way wayTo(String node) {
    var way = ways.get(node);
    return way != null ? way : ways.computeIfAbsent(node, _ -> new Way(ticks));
  }

  private Packet scout() {
    return Packet.newBuilder().setLane(lane).setReplyLane(lane).setScout(true).build();
  }
}
