package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController.FlowControlled;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the frames of a session's requests into one buffer. Netty's own writer takes four buffers,
 * four writes and their promises for each request. Netty still keeps the streams' states, the
 * windows and HPACK's table.
 *
 * <p>Invariant: frames leave in the order in which they were written, here or by Netty. So this
 * stands between the session and the socket, and empties its buffer before any other write.
 */
final class RequestWriter extends ChannelOutboundHandlerAdapter {
  private final Http2ConnectionHandler session;
  private final Http2HeadersEncoder hpack;
  private final ByteBuf block = Unpooled.buffer();
  private final ByteBuf frames = Unpooled.buffer();
  private @Nullable ChannelHandlerContext context;

  RequestWriter(Http2ConnectionHandler session) {
    this.session = session;
    // This is the encoder to which Netty applies the server's settings.
    this.hpack = (Http2HeadersEncoder) session.encoder().configuration().headersConfiguration();
  }

  /** Opens a stream. Its body follows at the session's flushes, as the windows allow. */
  void send(int id, Http2Headers headers, ByteString body) throws Http2Exception {
    var stream = session.connection().local().createStream(id, body.isEmpty());
    hpack.encodeHeaders(id, headers, block.clear());
    do {
      boolean isFirst = block.readerIndex() == 0;
      int bytes = Math.min(block.readableBytes(), DEFAULT_MAX_FRAME_SIZE);
      var flags =
          new Http2Flags()
              .endOfStream(isFirst && body.isEmpty())
              .endOfHeaders(bytes == block.readableBytes());
      byte type = isFirst ? Http2FrameTypes.HEADERS : Http2FrameTypes.CONTINUATION;
      Http2CodecUtil.writeFrameHeader(frames, bytes, type, flags, id);
      frames.writeBytes(block, bytes);
    } while (block.isReadable());
    stream.headersSent(false);
    passOnIfLarge();
    if (!body.isEmpty()) {
      session.encoder().flowController().addFlowControlled(stream, new Body(stream, body));
    }
  }

  private final class Body implements FlowControlled {
    private final Http2Stream stream;
    private ByteString left;

    Body(Http2Stream stream, ByteString bytes) {
      this.stream = stream;
      this.left = bytes;
    }

    @Override
    public int size() {
      return left.size();
    }

    @Override
    public void write(ChannelHandlerContext out, int allowedBytes) {
      int bytes = Math.min(size(), Math.min(allowedBytes, DEFAULT_MAX_FRAME_SIZE));
      var flags = new Http2Flags().endOfStream(bytes == size());
      Http2CodecUtil.writeFrameHeader(frames, bytes, Http2FrameTypes.DATA, flags, stream.id());
      int at = frames.ensureWritable(bytes).writerIndex();
      left.substring(0, bytes).copyTo(frames.array(), frames.arrayOffset() + at);
      frames.writerIndex(at + bytes);
      left = left.substring(bytes);
      passOnIfLarge();
    }

    @Override
    public void writeComplete() {
      session.closeStreamLocal(stream, context().newSucceededFuture());
    }

    /** A body is dropped when its stream closes, and the session hears of that by itself. */
    @Override
    public void error(ChannelHandlerContext out, Throwable cause) {
      if (stream.state() != Http2Stream.State.CLOSED) {
        session.onError(out, true, cause);
      }
    }

    @Override
    public boolean merge(ChannelHandlerContext out, FlowControlled next) {
      return false;
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void write(ChannelHandlerContext out, Object message, ChannelPromise promise) {
    passOn();
    var _ = out.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext out) {
    passOn();
    out.flush();
  }

  /** Only what the channel has counts towards its being full. */
  private void passOnIfLarge() {
    if (frames.readableBytes() >= DEFAULT_MAX_FRAME_SIZE) {
      passOn();
    }
  }

  /** A failure goes to the pipeline, whose last handler closes the connection. */
  private void passOn() {
    if (frames.isReadable()) {
      var bytes = context().alloc().ioBuffer(frames.readableBytes()).writeBytes(frames);
      frames.clear();
      var _ = context().write(bytes, context().voidPromise());
    }
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }
}
