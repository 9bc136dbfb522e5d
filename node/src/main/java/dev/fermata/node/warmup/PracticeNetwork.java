package dev.fermata.node.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Connects nodes that share one loop. Packets are serialized, as between real nodes. */
final class PracticeNetwork {
  private final Loop loop;
  private final Map<String, String> nodesByAddress = new HashMap<>();
  private final Map<String, Network.Receiver> receivers = new HashMap<>();
  private String silent = "";

  PracticeNetwork(Loop loop) {
    this.loop = loop;
  }

  Network endpointOf(String from) {
    return new Network() {
      @Override
      public void send(String name, Packet packet) {
        var to = nodesByAddress.getOrDefault(name, name);
        if (to.equals(from) || !(to.equals(silent) || from.equals(silent))) {
          byte[] bytes = packet.toByteArray();
          loop.after(0, () -> deliver(from, to, bytes));
        }
      }

      @Override
      public void sendBulk(String name, Packet packet) {
        send(name, packet);
      }
    };
  }

  void attach(NodeInfo node, Network.Receiver receiver) {
    nodesByAddress.put(node.getPeer(), node.getId());
    receivers.put(node.getId(), receiver);
  }

  /** Drops the packets to and from one node for a while. */
  void silence(String node, long millis) {
    silent = node;
    loop.after(millis, () -> silent = "");
  }

  private void deliver(String from, String to, byte[] bytes) {
    try {
      Objects.requireNonNull(receivers.get(to)).receive(from, Packet.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
