package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OldestFirstTest implements ClientSession.Listener, ConnectionLoop {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ClientSession session = ClientSession.of(this, this);
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private final ByteBuf written = Unpooled.buffer();

  @BeforeEach
  void connect() {
    channel.pipeline().addLast(session);
    channel.writeInbound(frame(Http2FrameTypes.SETTINGS, 0, 0));
  }

  @AfterEach
  void release() {
    channel.finishAndReleaseAll();
  }

  @Test
  void aBodyWaitsForMoreThanASliverOfTheConnectionsWindow() {
    send(DEFAULT_WINDOW_SIZE - 10);
    send(20_000);
    assertThat(sentOn(3)).isZero();

    widen(0, 10_000);
    assertThat(sentOn(3)).isEqualTo(10_010);
  }

  /** A server may give more only once all has been used. */
  @Test
  void aSliverIsUsedInTheEnd() {
    widen(0, 1 << 20);
    send(DEFAULT_WINDOW_SIZE + 20_000);
    assertThat(sentOn(1)).isEqualTo(DEFAULT_WINDOW_SIZE);
    widen(1, 10);
    session.sendOverdueSlivers();
    assertThat(sentOn(1)).isEqualTo(DEFAULT_WINDOW_SIZE);

    session.sendOverdueSlivers();
    assertThat(sentOn(1)).isEqualTo(DEFAULT_WINDOW_SIZE + 10);
  }

  private static ByteBuf frame(byte type, int stream, int length) {
    return Unpooled.buffer().writeMedium(length).writeByte(type).writeByte(0).writeInt(stream);
  }

  private void widen(int stream, int bytes) {
    channel.writeInbound(frame(Http2FrameTypes.WINDOW_UPDATE, stream, 4).writeInt(bytes));
  }

  /** The bytes of all DATA frames that this stream has had. */
  private int sentOn(int stream) {
    while (!flushes.isEmpty()) {
      flushes.remove().run();
    }
    for (ByteBuf more; (more = channel.readOutbound()) != null; more.release()) {
      written.writeBytes(more);
    }
    int bytes = 0;
    int at = Http2CodecUtil.connectionPrefaceBuf().readableBytes();
    for (; at < written.writerIndex(); at += 9 + written.getMedium(at)) {
      if (written.getByte(at + 3) == Http2FrameTypes.DATA && written.getInt(at + 5) == stream) {
        bytes += written.getMedium(at);
      }
    }
    return bytes;
  }

  private void send(int bytes) {
    var stream =
        new Stream() {
          @Override
          protected void begin(int status, Http2Headers headers) {}

          @Override
          protected void add(ByteBuf chunk) {}

          @Override
          protected void end() {}

          @Override
          protected void broke(String why) {}
        };
    var headers = new HeaderBlock().begin("POST", new byte[0], new byte[0], new byte[] {'/'});
    session.send(stream, headers, ByteString.copyFrom(new byte[bytes]));
  }

  @Override
  public EventLoop thread() {
    return channel.eventLoop();
  }

  /** An embedded channel would run its own tasks in the middle of a frame. */
  @Override
  public void last(Runnable write) {
    flushes.add(write);
  }

  @Override
  public void run(Runnable task) {
    task.run();
  }

  @Override
  public void receivedSettings() {}

  @Override
  public void roomChanged() {}
}
