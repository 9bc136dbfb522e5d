package dev.fermata.node.transport;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.Packet;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.transport.Frame.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to one node, from the first packet queued for it until it breaks. It never
 * reconnects: the next packet gets a new link. Timeouts count the lane's own ticks, so a node that
 * was frozen does not time out all of its links when it resumes.
 */
// A failed write or close ends in channelInactive, which is where it is handled.
@SuppressWarnings("FutureReturnValueIgnored")
final class Link extends ByteToMessageDecoder {
  static final long TICK_MILLIS = 250;

  /**
   * A silent link is closed after this many ticks. TCP has retransmitted three times by then and
   * keeps backing off, so a new connection finds a healed network sooner.
   */
  private static final int TICKS_UNTIL_SILENT = 7;

  /** A keep-alive waits for the second tick, since by then a packet has usually served as one. */
  private static final int TICKS_UNTIL_KEEP_ALIVE = 2;

  private static final int TICKS_UNTIL_IDLE = 240;
  private static final int TICKS_WHILE_YOUNG = 4;
  private static final int BUSY_WRITES_IN_A_TICK = 12;
  private static final long NEVER = Long.MAX_VALUE;

  /** Receives a link's packets and events. */
  interface Owner {
    void received(String node, Packet packet);

    default void greeted(Link link) {}

    default void wrote(int bytes) {}

    /** Signals that no more packets may be sent on this link. None were lost. */
    void retired(Link link);

    void closed(Link link, Throwable why);
  }

  /** The name that packets for this link are sent to: an id or an address. */
  final String node;

  final boolean bulk;
  private final Directory directory;
  private final LaneLoop loop;
  private final Owner owner;
  private final Runnable flush = this::flush;

  private @Nullable Channel channel;
  private @Nullable ByteBuf unsent;
  private Loop.Timer delayedFlush = () -> {};
  private long flushesAtMillis = NEVER;
  private boolean hasUnsentPacket;
  private boolean flushIsDue;
  private Hello ours;
  private Hello theirs = Hello.getDefaultInstance();
  private String sender;
  private boolean dialled = true;
  private boolean greeted;
  private boolean compresses;
  private boolean closed;
  private boolean retiresEarly;
  private boolean owesKeepAlive;
  private boolean awaitsReply = true;
  private int silentTicks;
  private int owingTicks;
  private int idleTicks;
  private int ageTicks;
  private int writesInThisTick;
  private int writesInLastTick;
  private long writes;
  private long retransmissions;

  Link(Hello ours, Directory directory, LaneLoop loop, Owner owner) {
    this.ours = ours;
    this.node = ours.getTo();
    this.sender = node;
    this.bulk = ours.getBulk();
    this.directory = directory;
    this.loop = loop;
    this.owner = owner;
    if (bulk) {
      // A single buffer would be reallocated and copied several times while a long frame arrives.
      setCumulator(COMPOSITE_CUMULATOR);
    }
  }

  /** Takes over a connection that the other end made. */
  void accept(Channel accepted, Hello hello) {
    theirs = hello;
    dialled = false;
    greeted = true;
    attach(accepted);
  }

  /** Takes over a connection and sends a hello. The dialling end queues packets until the reply. */
  void attach(Channel connected) {
    if (closed) {
      connected.close();
      return;
    }
    channel = connected;
    compresses = !isWithinOneHost(connected);
    connected.pipeline().addLast(this);
    var greeting = connected.alloc().heapBuffer();
    Frame.write(greeting, Kind.HELLO, ours);
    connected.writeAndFlush(greeting, connected.voidPromise());
    awaitsReply = dialled;
    silentTicks = 0;
  }

  /** Bytes cost less than compressing them where they cross no network. */
  private static boolean isWithinOneHost(Channel channel) {
    return channel.localAddress() instanceof InetSocketAddress local
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && local.getAddress().equals(remote.getAddress());
  }

  /** Whether it writes so often that TCP finds a packet for nearly every acknowledgement. */
  boolean isBusy() {
    return writesInLastTick >= BUSY_WRITES_IN_A_TICK;
  }

  boolean wasJustDialled() {
    return dialled && ageTicks < TICKS_WHILE_YOUNG;
  }

  void send(Packet packet) {
    idleTicks = 0;
    long ownDelayMillis = packet.getBatched() ? loop.writeDelayMillis() : 0;
    hasUnsentPacket = true;
    var buffer = outgoing(Math.max(ownDelayMillis, packet.getDelayMillis()));
    if (!ours.getCluster().equals(directory.cluster())) {
      ours = ours.toBuilder().setCluster(directory.cluster()).build();
      Frame.write(buffer, Kind.HELLO, ours);
    }
    Frame.write(buffer, Kind.PACKET, packet);
  }

  /** Returns the writes and retransmissions since the last call. Only epoll reports the latter. */
  Network.Traffic takeTraffic() {
    long total = retransmissions;
    if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
      total = socket.tcpInfo().totalRetrans();
    }
    var traffic = new Network.Traffic(writes, total - retransmissions);
    writes = 0;
    retransmissions = total;
    return traffic;
  }

  /**
   * Returns the bytes not yet in the socket. With a high-water mark of 1, Netty counts them all.
   */
  long unsentBytes() {
    long inChannel = channel == null || !channel.isActive() ? 0 : channel.bytesBeforeWritable();
    return inChannel + (unsent == null ? 0 : unsent.readableBytes());
  }

  /**
   * Returns the send buffer, and schedules its flush: at the end of this turn if {@code
   * withinMillis} is 0, and otherwise within that time.
   */
  private ByteBuf outgoing(long withinMillis) {
    if (withinMillis == 0) {
      flushSoon();
    } else if (!flushIsDue && loop.millis() + withinMillis < flushesAtMillis) {
      flushesAtMillis = loop.millis() + withinMillis;
      delayedFlush.cancel();
      delayedFlush = loop.after(withinMillis, this::flushSoon);
    }
    if (unsent == null) {
      unsent = ByteBufAllocator.DEFAULT.heapBuffer(4 << 10);
    }
    return unsent;
  }

  private void flushSoon() {
    if (flushesAtMillis != NEVER) {
      flushesAtMillis = NEVER;
      delayedFlush.cancel();
    }
    if (!flushIsDue) {
      flushIsDue = true;
      loop.last(flush);
    }
  }

  private void flush() {
    flushIsDue = false;
    if (greeted && channel != null && unsent != null) {
      var bytes = compresses ? CompressedFrames.ifShorter(unsent) : unsent;
      unsent = null;
      awaitsReply |= hasUnsentPacket;
      hasUnsentPacket = false;
      owesKeepAlive = false;
      owingTicks = 0;
      writes++;
      writesInThisTick++;
      owner.wrote(bytes.readableBytes());
      channel.writeAndFlush(bytes, channel.voidPromise());
    }
  }

  /**
   * Whether the peer is known by its address because another machine of this cluster has its id.
   */
  boolean isFromTwin() {
    return Directory.isAddress(sender) && directory.isClusterPeer(theirs);
  }

  /** Ends the link in good order after its first second, even if it is in use. */
  void retireEarly() {
    retiresEarly = true;
  }

  private boolean isTurnOver() {
    return retiresEarly && greeted && ageTicks >= TICKS_WHILE_YOUNG;
  }

  void tick() {
    ageTicks++;
    writesInLastTick = writesInThisTick;
    writesInThisTick = 0;
    if (greeted && isFromTwin() != directory.isTwin(theirs)) {
      close(new IOException("the cluster has since chosen another machine for its id"));
    } else if (awaitsReply && ++silentTicks > TICKS_UNTIL_SILENT) {
      close(new IOException("it timed out"));
    } else if (++idleTicks == TICKS_UNTIL_IDLE || isTurnOver()) {
      retiresEarly = false;
      owner.retired(this);
      awaitsReply = true;
      Frame.write(outgoing(0), Kind.BYE);
    } else if (idleTicks > TICKS_UNTIL_IDLE + TICKS_UNTIL_SILENT) {
      close(new IOException("it did not close the idle link"));
    } else if (owesKeepAlive && ++owingTicks >= TICKS_UNTIL_KEEP_ALIVE) {
      Frame.write(outgoing(0), Kind.KEEP_ALIVE);
    }
    if (!bulk && !isBusy() && idleTicks <= TICKS_UNTIL_KEEP_ALIVE) {
      delayAcknowledgements();
    }
  }

  /**
   * Has TCP put its acknowledgement of a request in the response. On a link that is seldom used,
   * Linux keeps going back to acknowledging each packet at once, with a packet of its own.
   */
  private void delayAcknowledgements() {
    if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
      socket.config().setTcpQuickAck(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws IOException {
    awaitsReply = !greeted;
    silentTicks = 0;
    while (!closed) {
      var frame = Frame.read(in, greeted ? Frame.MAX_PACKET_BYTES : Frame.MAX_HELLO_BYTES);
      if (frame == null) {
        // Send keep-alives while a long frame arrives, or the sender would time out on a slow
        // network.
        owesKeepAlive |= greeted && in.isReadable();
        return;
      }
      receive(frame);
    }
    in.skipBytes(in.readableBytes());
  }

  private void receive(Frame frame) throws IOException {
    if (!greeted && frame.kind() != Kind.HELLO) {
      throw new ProtocolException("it must say hello first");
    }
    switch (frame.kind()) {
      case HELLO -> greet(Hello.parseFrom(frame.body()));
      case PACKET -> {
        idleTicks = 0;
        owesKeepAlive = true;
        var packet = frame.packet();
        // Gossip is how a node joins, or learns that it has come to the wrong cluster.
        if ((directory.isClusterPeer(theirs) && !Directory.isAddress(sender))
            || packet.hasGossip()) {
          owner.received(sender, packet);
        }
      }
      case COMPRESSED -> receiveAll(CompressedFrames.expand(frame.body()));
      case KEEP_ALIVE -> {}
      case BYE -> {
        owner.retired(this);
        flush();
        close(new IOException("it closed the idle link"));
      }
    }
  }

  private void receiveAll(ByteBuf frames) throws IOException {
    while (frames.isReadable() && !closed) {
      var frame = Frame.read(frames, Frame.MAX_PACKET_BYTES);
      if (frame == null || frame.kind() == Kind.COMPRESSED) {
        throw new ProtocolException("it compressed something other than whole, plain frames");
      }
      receive(frame);
    }
  }

  private void greet(Hello hello) throws ProtocolException {
    sender = directory.admit(hello);
    if (!sender.equals(node) && !Directory.isAddress(node)) {
      throw new ProtocolException("it belongs to another cluster, or another machine has its id");
    }
    theirs = hello;
    greeted = true;
    owner.greeted(this);
    flush();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(new IOException("it closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close(failure.getCause() == null ? failure : failure.getCause());
  }

  void close(Throwable why) {
    if (closed) {
      return;
    }
    closed = true;
    if (unsent != null) {
      unsent.release();
      unsent = null;
    }
    if (channel != null) {
      channel.close();
    }
    owner.closed(this, why);
  }
}
