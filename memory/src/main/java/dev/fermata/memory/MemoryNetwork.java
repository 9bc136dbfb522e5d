package dev.fermata.memory;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.Packet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The network between the nodes of one {@link Scheduler}. */
public final class MemoryNetwork {
  /** Decides what becomes of each packet between two nodes. */
  public interface Conditions {
    /** Every packet arrives once, in order, and at once. */
    Conditions CALM = (_, _, _) -> new long[] {0};

    /** The delay of each copy that arrives, in microseconds: none for a loss, two for a repeat. */
    long[] delaysMicros(String from, String to, Packet packet);
  }

  private record Link(String to, int lane) {}

  private record Listener(Loop loop, Network.Receiver receiver) {}

  /** One process's end of the network. */
  public final class Socket implements Network {
    private final String node;
    private final Lanes lanes;
    private final Supplier<String> cluster;
    private final Map<Integer, Listener> listeners = new TreeMap<>();

    /** The packets that wait for another to the same node. */
    private final Map<Link, List<Packet>> delayed = new HashMap<>();

    private Predicate<String> reach = _ -> true;

    private Socket(String node, Lanes lanes, Supplier<String> cluster) {
      this.node = node;
      this.lanes = lanes;
      this.cluster = cluster;
    }

    public void listen(int lane, Loop loop, Receiver receiver) {
      listeners.put(lane, new Listener(loop, receiver));
    }

    /** Limits the nodes that it talks to, so that two processes with one id can divide them. */
    public void setReach(Predicate<String> nodes) {
      reach = nodes;
    }

    @Override
    public void send(String name, Packet packet) {
      var to = nodesByAddress.getOrDefault(name, name);
      if (to.equals(node)) {
        scheduler.after(0, () -> deliver(node, packet));
        return;
      }
      // As in a real node, each lane has its own link, and a response takes that of its request.
      var link = new Link(to, packet.hasRequest() ? packet.getReplyLane() : lanes.of(packet));
      if (packet.getDelayMillis() > 0) {
        var waiting = delayed.computeIfAbsent(link, _ -> new ArrayList<>());
        waiting.add(packet);
        scheduler.after(packet.getDelayMillis(), () -> flush(link, waiting));
      } else {
        flush(link, delayed.get(link));
        transmit(to, packet);
      }
    }

    private void flush(Link link, @Nullable List<Packet> waiting) {
      if (waiting != null && !waiting.isEmpty()) {
        delayed.remove(link);
        waiting.forEach(packet -> transmit(link.to(), packet));
        waiting.clear();
      }
    }

    private void transmit(String to, Packet packet) {
      if (!reach.test(to)) {
        return;
      }
      var sentIn = cluster.get();
      for (long delay : conditions.delaysMicros(node, to, packet)) {
        scheduler.afterMicros(delay, () -> arrive(to, sentIn, packet));
      }
    }

    @Override
    public void sendBulk(String name, Packet packet) {
      send(name, packet);
    }

    /** The machine vanishes, and nobody is told. */
    public void unplug() {
      socketsOf(node).remove(this);
      delayed.values().forEach(List::clear);
    }

    /** The process ends, and its connections are seen to break. */
    public void close() {
      unplug();
      for (var other : sockets.values().stream().flatMap(List::stream).toList()) {
        other.listeners.values().forEach(l -> l.loop.soon(() -> l.receiver.linkLost(node)));
      }
    }

    private void arrive(String to, String sentIn, Packet packet) {
      for (var socket : socketsOf(to).reversed()) {
        if (socket.reach.test(node)) {
          if (packet.hasGossip() || sentIn.equals(socket.cluster.get())) {
            socket.deliver(node, packet);
          }
          return;
        }
      }
    }

    private void deliver(String from, Packet packet) {
      var listener = listeners.get(lanes.of(packet));
      if (listener != null) {
        listener.loop.soon(() -> listener.receiver.receive(from, packet));
      }
    }
  }

  private final Scheduler scheduler;

  /** Each node's processes, oldest first. A packet goes to the newest that its sender can reach. */
  private final Map<String, List<Socket>> sockets = new LinkedHashMap<>();

  private final Map<String, String> nodesByAddress = new HashMap<>();
  private Conditions conditions = Conditions.CALM;

  public MemoryNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /**
   * Connects a new process of a node.
   *
   * @param cluster gives the id of the node's current cluster, or an empty string for none
   */
  public Socket plugIn(String node, String address, Lanes lanes, Supplier<String> cluster) {
    var socket = new Socket(node, lanes, cluster);
    sockets.computeIfAbsent(node, _ -> new ArrayList<>()).add(socket);
    nodesByAddress.put(address, node);
    return socket;
  }

  private List<Socket> socketsOf(String node) {
    return sockets.getOrDefault(node, List.of());
  }
}
