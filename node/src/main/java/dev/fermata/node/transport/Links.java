package dev.fermata.node.transport;

import dev.fermata.core.port.Network;
import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.Packet;
import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.Channel;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane's links: it makes them on demand, and chooses one when both ends have dialled. */
final class Links implements Link.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);

  /** Backpressure: senders that can wait do so above this. The remaining room is for the others. */
  private static final long CONGESTED_BYTES = 4 << 20;

  /**
   * Beyond this on all of a lane's links, new packets for congested ones are dropped. Earlier ones
   * are still sent, so a burst makes progress.
   */
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  private static final long MILLIS_BETWEEN_WARNINGS = 10_000;

  private final int lane;
  private final LaneLoop loop;
  private final Directory directory;
  private final Sockets sockets;
  private final Dialler dialler;
  private final BiConsumer<String, Packet> deliver;
  private final Consumer<String> lost;
  private final LinkCounters counters;
  private final Map<String, Link> ordinary = new HashMap<>();
  private final Map<String, Link> bulky = new HashMap<>();

  /** All open links, including those that only receive until their idle timeout. */
  private final Set<Link> open = new HashSet<>();

  private long nextWarningAt;

  Links(
      int lane,
      LaneLoop loop,
      Directory directory,
      Sockets sockets,
      BiConsumer<String, Packet> deliver,
      Consumer<String> lost,
      LinkCounters counters) {
    this.lane = lane;
    this.loop = loop;
    this.directory = directory;
    this.sockets = sockets;
    this.dialler = new Dialler(loop, directory, sockets);
    this.deliver = deliver;
    this.lost = lost;
    this.counters = counters;
  }

  void start() {
    loop.every(Link.TICK_MILLIS, () -> List.copyOf(open).forEach(Link::tick));
  }

  void send(String node, Packet packet, boolean askedForBulk) {
    int size = packet.getSerializedSize();
    boolean bulk = askedForBulk || size > Network.MAX_PROMPT_BYTES;
    var link = current(bulk).get(node);
    if (size > Frame.MAX_PACKET_BYTES) {
      counters.dropped().increment();
      LOG.error("Dropped a {} of {} bytes", packet.getBodyCase(), size);
    } else if (link != null
        && link.unsentBytes() >= CONGESTED_BYTES
        && unsentBytes() + size > MAX_UNSENT_BYTES) {
      counters.dropped().increment();
      warnOfCongestion(link);
    } else {
      counters.packets().increment();
      (link == null ? dialSoon(node, bulk) : link).send(packet);
    }
  }

  boolean hasRoom(String node, boolean bulk) {
    var link = current(bulk).get(node);
    return link == null || link.unsentBytes() < CONGESTED_BYTES;
  }

  boolean isBusy(String node) {
    var link = ordinary.get(node);
    return link != null && link.isBusy();
  }

  Network.Traffic takeTraffic(String node) {
    var link = ordinary.get(node);
    return link == null ? Network.Traffic.NONE : link.takeTraffic();
  }

  private long unsentBytes() {
    return open.stream().mapToLong(Link::unsentBytes).sum();
  }

  private void warnOfCongestion(Link link) {
    if (loop.millis() >= nextWarningAt) {
      nextWarningAt = loop.millis() + MILLIS_BETWEEN_WARNINGS;
      LOG.warn(
          "Dropping packets for {}, since {} bytes are waiting to leave. They will be sent again.",
          link.node,
          link.unsentBytes());
    }
  }

  private Map<String, Link> current(boolean bulk) {
    return bulk ? bulky : ordinary;
  }

  private Link dialSoon(String node, boolean bulk) {
    var link = open(node, bulk);
    current(bulk).put(node, link);
    dialler.dialSoon(link);
    return link;
  }

  private Link open(String node, boolean bulk) {
    var link = new Link(directory.hello(node, lane, bulk), directory, loop, this);
    open.add(link);
    return link;
  }

  /** Takes a connection that another node has made, and whose hello has been admitted. */
  void accept(Channel channel, String node, Hello hello) {
    var link = open(node, hello.getBulk());
    link.accept(channel, hello);
    if (link.isFromTwin()) {
      counters.twins().increment();
      sockets.warnOf(
          node,
          new ProtocolException(
              "node %s is up at %s, so this second one is ignored. Stop one of them"
                  .formatted(hello.getFrom(), directory.find(hello.getFrom()))));
    }
    if (Directory.isAddress(hello.getTo()) ? hasMoved(node, hello) : givesWayTo(link)) {
      current(link.bulk).put(node, link);
    }
  }

  /**
   * Whether the node's known address differs from that in its hello. A node that dials a seed uses
   * that link for nothing else, so replies use it only if the known address is wrong. Two one-way
   * links would cost an extra packet for every acknowledgement.
   */
  private boolean hasMoved(String node, Hello hello) {
    return !String.valueOf(directory.find(node)).equals(hello.getAddress());
  }

  /**
   * Whether an incoming link replaces the current one. If both ends dialled at once, both keep the
   * link that the lower id dialled. Otherwise the peer has dialled because it gave up on the old
   * link.
   */
  private boolean givesWayTo(Link theirs) {
    var ours = current(theirs.bulk).get(theirs.node);
    return ours == null || !ours.wasJustDialled() || theirs.node.compareTo(directory.self()) < 0;
  }

  @Override
  public void received(String node, Packet packet) {
    deliver.accept(node, packet);
  }

  @Override
  public void greeted(Link link) {
    dialler.greeted(link);
  }

  @Override
  public void wrote(int bytes) {
    counters.writes().increment();
    counters.bytes().add(bytes);
  }

  @Override
  public void retired(Link link) {
    current(link.bulk).remove(link.node, link);
  }

  @Override
  public void closed(Link link, Throwable why) {
    open.remove(link);
    dialler.closed(link, why);
    if (why instanceof ProtocolException || why instanceof SSLHandshakeException) {
      sockets.warnOf(link.node, why);
    }
    // Only an ordinary link's loss suggests a dead node. Bulk transfers detect their own losses.
    if (current(link.bulk).remove(link.node, link)
        && !link.bulk
        && !Directory.isAddress(link.node)) {
      LOG.debug("Lost the link to {}: {}", link.node, why.getMessage());
      lost.accept(link.node);
    }
  }
}
