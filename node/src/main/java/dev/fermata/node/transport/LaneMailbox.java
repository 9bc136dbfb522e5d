package dev.fermata.node.transport;

import dev.fermata.core.schema.Packet;
import dev.fermata.node.loop.LaneLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Passes packets between two lanes of one node, without encoding them. The receiving lane takes all
 * that have accumulated whenever it is free, and need not wait for the sender's turn to end.
 */
final class LaneMailbox {
  /** Beyond this many the receiving lane is stuck, and packets are dropped as on any network. */
  private static final int MAX_UNDELIVERED = 1_000_000;

  private record Delivery(String node, Packet packet) {}

  private final LaneLoop to;
  private final BiConsumer<String, Packet> receiver;
  private List<Delivery> queue = new ArrayList<>();

  LaneMailbox(LaneLoop to, BiConsumer<String, Packet> receiver) {
    this.to = to;
    this.receiver = receiver;
  }

  /** Takes a packet and the node that it is from or for, which may be this one. */
  void carry(String node, Packet packet) {
    if (addAndIsFirst(new Delivery(node, packet))) {
      to.execute(this::deliver);
    }
  }

  private synchronized boolean addAndIsFirst(Delivery delivery) {
    return queue.size() < MAX_UNDELIVERED && queue.add(delivery) && queue.size() == 1;
  }

  private synchronized List<Delivery> drain() {
    var deliveries = queue;
    queue = new ArrayList<>();
    return deliveries;
  }

  private void deliver() {
    for (var delivery : drain()) {
      receiver.accept(delivery.node(), delivery.packet());
    }
  }
}
