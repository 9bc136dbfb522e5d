package dev.fermata.core.port;

import dev.fermata.core.schema.Packet;

/**
 * Carries packets to the lanes of any node, this one included. They may be lost, repeated or
 * reordered, but are never changed and never come from another cluster.
 */
public interface Network {
  /** A lane, as the network sees it. */
  interface Receiver {
    void receive(String node, Packet packet);

    /** The connection with a node broke or was refused, so packets may have been lost. */
    void linkLost(String node);
  }

  /** What one connection has written, and how many segments TCP had to send again. */
  record Traffic(long writes, long retransmissions) {
    public static final Traffic NONE = new Traffic(0, 0);
  }

  /** A larger packet is always sent as by {@link #sendBulk}, so it delays no heartbeat. */
  int MAX_PROMPT_BYTES = 256 << 10;

  void send(String node, Packet packet);

  /** Sends part of a long transfer, on a connection that does not delay other packets. */
  void sendBulk(String node, Packet packet);

  /**
   * Backpressure: whether little is queued for the node, on the ordinary or the bulk connection. If
   * a sender ignores this, its packets are eventually dropped.
   */
  default boolean hasRoom(String node, boolean bulk) {
    return true;
  }

  /** The traffic of the ordinary connection to the node since this was last asked. */
  default Traffic takeTraffic(String node) {
    return Traffic.NONE;
  }
}
