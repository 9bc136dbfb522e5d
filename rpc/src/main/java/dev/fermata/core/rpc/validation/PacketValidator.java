package dev.fermata.core.rpc.validation;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.View;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the packets that no node of this version would send. A leader logs a request almost
 * unchanged, and an entry that cannot be applied would halt every replica, at every restart.
 */
public final class PacketValidator {
  private static final Logger LOG = LoggerFactory.getLogger(PacketValidator.class);

  private final Loop loop;
  private long nextWarningAt = Long.MIN_VALUE;

  public PacketValidator(Loop loop) {
    this.loop = loop;
  }

  public boolean isValid(String node, Packet packet, View view) {
    try {
      switch (packet.getBodyCase()) {
        case REQUEST -> check(packet.getRequest(), Groups.shardGroupCount(view));
        case WAKE -> HomeRules.check(packet.getWake());
        case INCREMENT -> ControlRules.check(packet.getIncrement());
        case OFFER -> ControlRules.check(packet.getOffer());
        case GOSSIP -> ControlRules.check(packet.getGossip().getView(), view);

        default -> {}
      }
      return true;
    } catch (Rules.UnknownShard early) {
      LOG.debug("Dropped a packet from {}, which will send it again: {}", node, early.getMessage());
      return false;
    } catch (IllegalArgumentException malformed) {
      complain(node, malformed.getMessage());
      return false;
    }
  }

  /**
   * Validates a packet's relay header; its final receiver validates the rest. A relayed packet may
   * not name this node, whose own packets are trusted, or be gossip, which unknown nodes may send.
   */
  public boolean hasValidRelay(String node, Packet packet, String self) {
    if (!packet.hasRelay()) {
      return true;
    }
    var header = packet.getRelay();
    var end = header.hasTo() ? header.getTo() : header.getFrom();
    boolean sound =
        !end.isEmpty() && !end.contains(":") && !end.equals(self) && !packet.hasGossip();
    if (!sound) {
      complain(node, "it may not be relayed to or from '%s'".formatted(end));
    }
    return sound;
  }

  private void complain(String node, @Nullable String why) {
    if (loop.millis() >= nextWarningAt) {
      nextWarningAt = loop.millis() + RpcTimings.MILLIS_BETWEEN_WARNINGS;
      LOG.warn("Dropped a malformed packet from {}: {}", node, why);
    }
  }

  private static void check(Request request, int shards) {
    // A node that has not joined leads nothing, and only redirects.
    if (shards < 1) {
      return;
    }
    switch (request.getKindCase()) {
      case SPACE -> SpaceRules.check(request.getSpace(), shards);
      case HOME -> HomeRules.check(request.getHome(), shards);
      case INSPECT -> HomeRules.check(request.getInspect());
      case CONTROL -> ControlRules.check(request.getControl(), shards);
      default -> {}
    }
  }
}
