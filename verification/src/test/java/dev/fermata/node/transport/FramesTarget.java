package dev.fermata.node.transport;

import static java.util.concurrent.CompletableFuture.runAsync;

import com.google.protobuf.MessageLite;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.transport.Frame.Kind;
import dev.fermata.verification.fuzz.Target;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The bytes of one connection to the peer port, from its hello on. Each whole frame is given a
 * right checksum. It lies in the transport's package, whose handlers are not public.
 */
public final class FramesTarget implements Target, Link.Owner {
  private static final int HEAD_BYTES = 6;

  private volatile Throwable failure;
  private final Threads threads = new Threads(1, thrown -> failure = thrown);
  private final LaneLoop loop = threads.loops().getFirst();
  private final Sockets sockets = new Sockets(InetAddress.getLoopbackAddress(), null);

  @Override
  public List<byte[]> seeds() {
    var hello =
        Hello.newBuilder()
            .setJdk(Runtime.version().feature())
            .setFrom("b")
            .setTo("a")
            .setAddress("b:1")
            .build();
    var gossip = Packet.newBuilder().setGossip(Gossip.newBuilder().setCluster("c")).build();
    var fellow = hello.toBuilder().setCluster("c").setTo("a:1").setBulk(true).build();
    return List.of(talk(hello, gossip), talk(fellow, Packet.newBuilder().setSeek(true).build()));
  }

  private static byte[] talk(Hello hello, MessageLite packet) {
    var bytes = Unpooled.buffer();
    Frame.write(bytes, Kind.HELLO, hello);
    Frame.write(bytes, Kind.PACKET, packet);
    Frame.write(bytes, Kind.KEEP_ALIVE);
    Frame.write(bytes, Kind.HELLO, hello);
    Frame.write(bytes, Kind.BYE);
    return ByteBufUtil.getBytes(bytes);
  }

  @Override
  public void take(byte[] input) {
    failure = null;
    runAsync(() -> connect(ByteBuffer.wrap(input.clone())), loop).join();
    if (failure != null) {
      throw new AssertionError(failure);
    }
  }

  private void connect(ByteBuffer bytes) {
    var directory = new Directory("a", new Address("a", 1));
    directory.learn(View.newBuilder().setCluster("c").build());
    InboundHandshake.Listener listener =
        (Channel channel, String name, Hello hello) -> {
          var _ = directory.find(name);
          var ours = directory.hello(name, 0, hello.getBulk());
          new Link(ours, directory, loop, this).accept(channel, hello);
        };
    var channel = new EmbeddedChannel(new InboundHandshake(directory, sockets, listener));
    while (bytes.hasRemaining() && channel.isOpen()) {
      channel.writeInbound(Unpooled.copiedBuffer(nextFrame(bytes)));
    }
    channel.finishAndReleaseAll();
  }

  /** The next frame, sealed, or else all that is left. */
  private static ByteBuffer nextFrame(ByteBuffer bytes) {
    var frame = bytes.slice();
    long end = frame.limit() < HEAD_BYTES ? -1 : HEAD_BYTES + (long) frame.getInt(2);
    if (end >= HEAD_BYTES && end + Integer.BYTES <= frame.limit()) {
      var checksum = new CRC32C();
      checksum.update(frame.slice(0, (int) end));
      frame.putInt((int) end, (int) checksum.getValue()).limit((int) end + Integer.BYTES);
    }
    bytes.position(bytes.position() + frame.limit());
    return frame;
  }

  @Override
  public void received(String node, Packet packet) {}

  @Override
  public void retired(Link link) {}

  @Override
  public void closed(Link link, Throwable why) {
    if (!(why instanceof IOException)) {
      failure = why;
    }
  }

  @Override
  public void close() {
    threads.close();
  }
}
