package dev.fermata.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Netty's reader is given what a session has written. */
class FrameWriterTest implements ClientSession.Listener {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ClientSession session =
      ClientSession.of(ConnectionLoop.on(channel.eventLoop()), this);
  private final Http2Headers headers =
      new DefaultHttp2Headers().method("POST").scheme("http").authority("host").path("/");
  private final HeaderBlock block =
      new HeaderBlock().begin("POST", ascii("http"), ascii("host"), ascii("/"));

  @Test
  void headersThatFillSeveralFramesArriveWhole() throws Http2Exception {
    channel.pipeline().addLast(session);
    add("long", "~".repeat(40_000));

    session.send(new Ignored(), block, ByteString.EMPTY);
    session.send(new Ignored(), block, ByteString.copyFrom(new byte[20_000]));

    assertThat(frames())
        .containsExactly("1: headers, the end", "3: headers", "3: 16384", "3: 3616, the end");
  }

  /** HPACK's integers take another byte at 15 and 127, and at 128 and 16,384 beyond those. */
  @Test
  void namesAndValuesOfAnyLengthArriveWhole() throws Http2Exception {
    channel.pipeline().addLast(session);
    for (int length : new int[] {0, 1, 126, 127, 128, 254, 255, 256, 16_510, 16_511, 16_512}) {
      add("n" + "x".repeat(length), "v".repeat(length));
    }
    for (var name :
        List.of(
            "Accept-Encoding", "Authorization", "Content-Length", "Content-Type", "User-Agent")) {
      add(name, "0");
    }

    session.send(new Ignored(), block, ByteString.EMPTY);

    assertThat(frames()).containsExactly("1: headers, the end");
  }

  @Test
  void aResetDoesNotOvertakeItsRequest() throws Http2Exception {
    channel.pipeline().addLast(session);
    channel.runPendingTasks();
    var stream = new Ignored();

    session.send(stream, block, ByteString.EMPTY);
    session.reset(stream);

    assertThat(frames()).containsExactly("1: headers, the end", "1: reset");
  }

  private void add(String name, String value) {
    headers.add(name.toLowerCase(Locale.ROOT), value);
    block.add(new HeaderBlock.Name(name), ascii(value));
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }

  private List<String> frames() throws Http2Exception {
    channel.runPendingTasks();
    var written = Unpooled.wrappedBuffer(channel.outboundMessages().toArray(ByteBuf[]::new));
    written.skipBytes(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
    var frames = new ArrayList<String>();
    var listener =
        new Http2FrameAdapter() {
          @Override
          public void onHeadersRead(
              ChannelHandlerContext in, int id, Http2Headers read, int padding, boolean last) {
            assertThat(read.equals(headers)).isTrue();
            frames.add(id + ": headers" + (last ? ", the end" : ""));
          }

          @Override
          public int onDataRead(
              ChannelHandlerContext in, int id, ByteBuf data, int padding, boolean last) {
            frames.add(id + ": " + data.readableBytes() + (last ? ", the end" : ""));
            return 0;
          }

          @Override
          public void onRstStreamRead(ChannelHandlerContext in, int id, long error) {
            frames.add(id + ": reset");
          }
        };
    try (var reader = new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(true, 1 << 20))) {
      reader.readFrame(channel.pipeline().firstContext(), written, listener);
    }
    return frames;
  }

  @Override
  public void receivedSettings() {}

  @Override
  public void roomChanged() {}

  private static final class Ignored extends Stream {
    @Override
    protected void begin(int status, Http2Headers headers) {}

    @Override
    protected void add(ByteBuf chunk) {}

    @Override
    protected void end() {}

    @Override
    protected void broke(String why) {}

    @Override
    protected void declined(String why) {}
  }
}
