package dev.fermata.node.transport;

import dev.fermata.core.port.Network.Receiver;
import dev.fermata.core.schema.Packet;
import dev.fermata.node.loop.LaneLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Carries packets from one lane to another of the same node: as they are, and once a turn. */
final class Courier {
  /** Beyond this the other lane is stuck, and packets are lost as they would be on any network. */
  private static final int MOST_UNDELIVERED = 1_000_000;

  private record Parcel(String node, Packet packet) {}

  private final LaneLoop from;
  private final LaneLoop to;
  private final Supplier<Receiver> receiver;
  private final AtomicInteger undelivered = new AtomicInteger();
  private List<Parcel> bag = new ArrayList<>();

  Courier(LaneLoop from, LaneLoop to, Supplier<Receiver> receiver) {
    this.from = from;
    this.to = to;
    this.receiver = receiver;
  }

  /** Takes a packet that came from the given node, which may be this one. */
  void carry(String node, Packet packet) {
    if (bag.isEmpty()) {
      from.last(this::leave);
    }
    bag.add(new Parcel(node, packet));
  }

  private void leave() {
    var parcels = bag;
    bag = new ArrayList<>();
    if (undelivered.get() < MOST_UNDELIVERED) {
      undelivered.addAndGet(parcels.size());
      to.execute(() -> deliver(parcels));
    }
  }

  private void deliver(List<Parcel> parcels) {
    undelivered.addAndGet(-parcels.size());
    var lane = receiver.get();
    for (var parcel : parcels) {
      lane.receive(parcel.node(), parcel.packet());
    }
  }
}
