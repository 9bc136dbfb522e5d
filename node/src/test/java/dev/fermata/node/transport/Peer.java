package dev.fermata.node.transport;

import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.security.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** A transport of two lanes that records what it is told. */
final class Peer implements AutoCloseable {
  record Arrival(String node, int lane, Packet packet) {}

  record Loss(String node, int lane) {}

  final Address address;
  final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  final BlockingQueue<Loss> losses = new LinkedBlockingQueue<>();
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Threads threads = new Threads(2, failures::add);
  private final Directory directory;
  private final Transport transport;

  Peer(String id, Address address) throws IOException {
    this(id, address, null);
  }

  Peer(String id, Address address, Security security) throws IOException {
    this.address = address;
    directory = new Directory(id, address);
    var own = InetAddress.getByName(address.host());
    transport = new Transport(threads, new Lanes(2, 2, 2), directory, own, security);
    for (int lane : new int[] {0, 1}) {
      threads.loops().get(lane).execute(() -> transport.endpoint(lane).deliverTo(recorder(lane)));
    }
    transport.listen(address.port());
  }

  static Address freeAddress() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  private Network.Receiver recorder(int lane) {
    return new Network.Receiver() {
      @Override
      public void receive(String node, Packet packet) {
        if (!threads.loops().get(lane).thread().inEventLoop()) {
          throw new AssertionError("delivered on another lane's thread");
        }
        arrivals.add(new Arrival(node, lane, packet));
      }

      @Override
      public void linkLost(String node) {
        losses.add(new Loss(node, lane));
      }
    };
  }

  /** Joins a cluster that has the given node. */
  void join(String cluster, String node, Address at) {
    var info = NodeInfo.newBuilder().setId(node).setPeer(at.toString());
    directory.learn(View.newBuilder().setCluster(cluster).addNodes(info).build());
  }

  /** Learns from a current view where a node is, and whether it is up. */
  void learn(String node, Address at, boolean up) {
    var info = NodeInfo.newBuilder().setId(node).setPeer(at.toString()).setUp(up);
    directory.learn(View.newBuilder().setCluster("ours").addNodes(info).build());
    directory.trustViewWhile(() -> true);
  }

  void on(int lane, Consumer<Network> action) {
    threads.loops().get(lane).execute(() -> action.accept(transport.endpoint(lane)));
  }

  /** Keeps both lanes busy for this long, so that the batch window opens. */
  void keepBusy(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    for (var loop : threads.loops()) {
      loop.execute(() -> spin(loop, end));
    }
  }

  private static void spin(LaneLoop loop, long endNanos) {
    if (System.nanoTime() - endNanos < 0) {
      loop.soon(() -> spin(loop, endNanos));
    }
  }

  long bytesSent() {
    return transport.counters().bytes().sum();
  }

  void send(String node, Packet packet) {
    on(0, network -> network.send(node, packet));
  }

  @Override
  public void close() {
    threads.close();
  }
}
