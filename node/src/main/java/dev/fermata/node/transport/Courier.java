package dev.fermata.node.transport;

import dev.fermata.core.port.Network.Receiver;
import dev.fermata.core.schema.Packet;
import dev.fermata.node.loop.LaneLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Carries packets from one lane to another of the same node, as they are. The other lane takes all
 * that have gathered whenever it is free, and need not wait for this one's turn to end.
 */
final class Courier {
  /** Beyond this the other lane is stuck, and packets are lost as they would be on any network. */
  private static final int MOST_UNDELIVERED = 1_000_000;

  private record Parcel(String node, Packet packet) {}

  private final LaneLoop to;
  private final Supplier<Receiver> receiver;
  private List<Parcel> bag = new ArrayList<>();

  Courier(LaneLoop to, Supplier<Receiver> receiver) {
    this.to = to;
    this.receiver = receiver;
  }

  /** Takes a packet that came from the given node, which may be this one. */
  void carry(String node, Packet packet) {
    if (isFirstInBag(new Parcel(node, packet))) {
      to.execute(this::deliver);
    }
  }

  private synchronized boolean isFirstInBag(Parcel parcel) {
    return bag.size() < MOST_UNDELIVERED && bag.add(parcel) && bag.size() == 1;
  }

  private synchronized List<Parcel> emptyBag() {
    var parcels = bag;
    bag = new ArrayList<>();
    return parcels;
  }

  private void deliver() {
    var lane = receiver.get();
    for (var parcel : emptyBag()) {
      lane.receive(parcel.node(), parcel.packet());
    }
  }
}
