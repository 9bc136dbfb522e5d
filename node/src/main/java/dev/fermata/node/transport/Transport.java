package dev.fermata.node.transport;

import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.Packet;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.security.Security;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's network: an {@link Endpoint} for each lane, and the port to which peers connect. */
public final class Transport {
  private static final Network.Receiver NOBODY =
      new Network.Receiver() {
        @Override
        public void receive(String node, Packet packet) {}

        @Override
        public void linkLost(String node) {}
      };

  private final EventLoop acceptor;
  private final Lanes lanes;
  private final Directory directory;
  private final Sockets sockets;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final LinkCounters counters = new LinkCounters();

  /**
   * Makes the endpoints.
   *
   * @param own the address to listen on and to connect from; a wildcard leaves that to the system
   * @param security makes every link mutual TLS; with null, none is
   */
  public Transport(
      Threads threads,
      Lanes lanes,
      Directory directory,
      InetAddress own,
      @Nullable Security security) {
    this.acceptor = threads.acceptor();
    this.lanes = lanes;
    this.directory = directory;
    this.sockets = new Sockets(own, security);
    for (int lane = 0; lane < lanes.count(); lane++) {
      endpoints.add(new Endpoint(lane, threads.loops()));
    }
  }

  public Endpoint endpoint(int lane) {
    return endpoints.get(lane);
  }

  public LinkCounters counters() {
    return counters;
  }

  /**
   * Handshakes do not run on a lane. They would take several turns of it, so a node that is late
   * could keep the links that it has, and yet make no new one within the dialler's timeout.
   */
  public void listen(int port) throws IOException {
    sockets.listen(
        acceptor, port, () -> new InboundHandshake(directory, sockets, this::moveToLane));
  }

  /** Moves a connection to the thread of the lane that matches the caller's. */
  private void moveToLane(Channel channel, String name, Hello hello) {
    var endpoint = endpoint(Math.floorMod(hello.getLane(), lanes.count()));
    Runnable accept =
        () -> {
          if (channel.isActive()) {
            endpoint.links.accept(channel, name, hello);
          }
        };
    Runnable register =
        () -> endpoint.loop.thread().register(channel).addListener(_ -> accept.run());
    var _ = channel.deregister().addListener(_ -> endpoint.loop.execute(register));
  }

  private void tellAllOfLoss(String node) {
    for (var endpoint : endpoints) {
      endpoint.loop.execute(() -> endpoint.receiver.linkLost(node));
    }
  }

  /** The network as one lane sees it. It is used on that lane's thread alone. */
  public final class Endpoint implements Network {
    private final int lane;
    private final LaneLoop loop;
    private final Links links;
    private final List<LaneMailbox> mailboxes = new ArrayList<>();
    private final List<LaneMailbox> outboxes = new ArrayList<>();
    private Receiver receiver = NOBODY;

    private Endpoint(int lane, List<LaneLoop> loops) {
      this.lane = lane;
      this.loop = loops.get(lane);
      this.links =
          new Links(
              lane,
              loop,
              directory,
              sockets,
              this::arrive,
              Transport.this::tellAllOfLoss,
              counters);
      for (var other : loops) {
        int index = mailboxes.size();
        mailboxes.add(
            new LaneMailbox(other, (from, it) -> endpoint(index).receiver.receive(from, it)));
        outboxes.add(new LaneMailbox(other, (to, it) -> endpoint(index).links.send(to, it, false)));
      }
    }

    /** Packets that arrive before this is called are lost. */
    public void deliverTo(Receiver receiver) {
      this.receiver = receiver;
      links.start();
    }

    @Override
    public void send(String node, Packet packet) {
      route(node, packet, false);
    }

    @Override
    public void sendBulk(String node, Packet packet) {
      route(node, packet, true);
    }

    @Override
    public boolean hasRoom(String node, boolean bulk) {
      return links.hasRoom(node, bulk);
    }

    @Override
    public Network.Traffic takeTraffic(String node) {
      return links.takeTraffic(node);
    }

    private void route(String node, Packet packet, boolean bulk) {
      if (node.equals(directory.self())) {
        mailboxes.get(lanes.of(packet)).carry(node, packet);
      } else if (!bulk && returnsByAnotherLane(node, packet)) {
        outboxes.get(lanes.of(packet)).carry(node, packet);
      } else {
        links.send(node, packet, bulk);
      }
    }

    /**
     * A response takes the link by which its request came, so that it acknowledges the request too.
     * It must pass between two lanes at one end or the other. A large one stays with its own lane,
     * whose backpressure has allowed it. So does any between nodes that talk all the time, where it
     * shares a write with others.
     */
    private boolean returnsByAnotherLane(String node, Packet packet) {
      return packet.hasResponse()
          && lanes.of(packet) != lane
          && !links.isBusy(node)
          && !packet.hasRelay()
          && packet.getSerializedSize() <= MAX_PROMPT_BYTES;
    }

    private void arrive(String node, Packet packet) {
      int to = lanes.of(packet);
      if (to == lane) {
        loop.run(() -> receiver.receive(node, packet));
      } else {
        mailboxes.get(to).carry(node, packet);
      }
    }
  }
}
