package dev.fermata.node.transport;

import dev.fermata.http.Strangers;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the connections at the peer port that have not been admitted yet, so that they cannot use
 * up the node's descriptors. Those from the addresses of peers have a limit of their own, so a
 * flood from elsewhere never displaces them, however many addresses it has.
 */
final class Doorway {
  private static final int MAX_PEER_ADDRESSES = 4_096;

  private final Strangers fromPeers;
  private final Strangers fromElsewhere;

  /** The addresses that were dialled or admitted, least recently first. Any lane adds to it. */
  private final SequencedSet<InetAddress> peerAddresses = new LinkedHashSet<>();

  Doorway(int most) {
    fromPeers = new Strangers(most / 2);
    fromElsewhere = new Strangers(most / 2);
  }

  /** Counts a new connection. Returns whether another one was closed for it. */
  boolean enter(Channel channel) {
    return (isFromPeer(channel) ? fromPeers : fromElsewhere).add(channel);
  }

  void admitted(Channel channel) {
    fromPeers.remove(channel);
    fromElsewhere.remove(channel);
    rememberPeerOf(channel);
  }

  synchronized void rememberPeerOf(Channel channel) {
    var address = Strangers.addressOf(channel);
    if (address != null) {
      peerAddresses.addLast(address);
      if (peerAddresses.size() > MAX_PEER_ADDRESSES) {
        peerAddresses.removeFirst();
      }
    }
  }

  private synchronized boolean isFromPeer(Channel channel) {
    return peerAddresses.contains(Strangers.addressOf(channel));
  }
}
