package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FlowControllerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final WriteBuffer buffer =
      new WriteBuffer(channel, ConnectionLoop.on(channel.eventLoop()));
  private final FlowController flow =
      new FlowController(buffer, new FrameWriter(buffer, (_, _) -> false), _ -> {});

  @AfterEach
  void release() {
    channel.finishAndReleaseAll();
  }

  @Test
  void aBodyWaitsForMoreThanASliverOfTheConnectionsWindow() throws Http2Exception {
    send(1, DEFAULT_WINDOW_SIZE - 10);
    var stream = send(3, 20_000);
    assertThat(stream.unsent.size()).isEqualTo(20_000);

    flow.widen(10_000);
    assertThat(stream.unsent.size()).isEqualTo(20_000 - 10_010);
  }

  /** A server may give more only once all has been used. */
  @Test
  void aSliverIsUsedInTheEnd() throws Http2Exception {
    flow.widen(1 << 20);
    var stream = send(1, DEFAULT_WINDOW_SIZE + 20_000);
    flow.widen(stream, 10);
    flow.sendOverdueSlivers();
    assertThat(stream.unsent.size()).isEqualTo(20_000);

    flow.sendOverdueSlivers();
    assertThat(stream.unsent.size()).isEqualTo(20_000 - 10);
  }

  private Stream send(int id, int bytes) {
    var stream =
        new Stream() {
          @Override
          protected boolean begin(Http2Headers headers) {
            return true;
          }

          @Override
          protected void add(ByteBuf chunk) {}

          @Override
          protected void end() {}

          @Override
          protected void broke(String why) {}
        };
    stream.id = id;
    flow.send(stream, ByteString.copyFrom(new byte[bytes]));
    return stream;
  }
}
