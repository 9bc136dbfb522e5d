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

  void send(String node, Packet packet);

  /** Sends part of a long transfer, by a way that does not delay other packets. */
  void sendBulk(String node, Packet packet);
}
