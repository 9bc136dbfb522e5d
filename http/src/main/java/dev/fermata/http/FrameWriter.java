package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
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
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the requests or responses of one turn of an HTTP/2 session into one buffer. Netty's own
 * writer takes four buffers, four writes and their promises for each. Netty still keeps the
 * streams' states, the windows and, for responses, HPACK's table.
 *
 * <p>Invariant: frames leave in the order in which they were written, here or by Netty. So this
 * stands between the session and the socket, and empties its buffer before any other write.
 */
final class FrameWriter extends ChannelOutboundHandlerAdapter {
  private static final int INITIAL_BYTES = 4 << 10;

  /** HPACK's update of the dynamic table's size, to 0. */
  private static final int EMPTY_TABLE = 0x20;

  private final Http2ConnectionHandler session;
  private final Http2HeadersEncoder hpack;
  private final ByteBuf block = Unpooled.buffer();
  private final ObjLongConsumer<ChannelFuture> onWrite;
  private @Nullable ByteBuf gathered;
  private @Nullable ChannelHandlerContext context;

  /**
   * @param onWrite is called with every write and the memory that it holds
   */
  FrameWriter(Http2ConnectionHandler session, ObjLongConsumer<ChannelFuture> onWrite) {
    this.onWrite = onWrite;
    this.session = session;
    // This is the encoder to which Netty applies the server's settings.
    this.hpack = (Http2HeadersEncoder) session.encoder().configuration().headersConfiguration();
  }

  /**
   * Writes all that this end says on a stream. The body follows at the session's flushes, as the
   * windows allow.
   *
   * @param over succeeds once the body is no longer held, since it was copied or dropped
   */
  void send(Http2Stream stream, Http2Headers headers, ByteString body, ChannelPromise over)
      throws Http2Exception {
    hpack.encodeHeaders(stream.id(), headers, block.clear());
    sendBlock(stream, body, over);
  }

  /** The same for a request. */
  void send(Http2Stream stream, HeaderBlock headers, ByteString body, ChannelPromise over) {
    block.clear();
    if (stream.id() == 1) {
      // With no table, no limit that the server sets later needs to be acknowledged in a block.
      block.writeByte(EMPTY_TABLE);
    }
    headers.writeTo(block);
    sendBlock(stream, body, over);
  }

  private void sendBlock(Http2Stream stream, ByteString body, ChannelPromise over) {
    int id = stream.id();
    do {
      boolean isFirst = block.readerIndex() == 0;
      int bytes = Math.min(block.readableBytes(), DEFAULT_MAX_FRAME_SIZE);
      var flags =
          new Http2Flags()
              .endOfStream(isFirst && body.isEmpty())
              .endOfHeaders(bytes == block.readableBytes());
      byte type = isFirst ? Http2FrameTypes.HEADERS : Http2FrameTypes.CONTINUATION;
      beginFrame(type, flags, id, bytes).writeBytes(block, bytes);
    } while (block.isReadable());
    stream.headersSent(false);
    passOnIfLarge();
    var rest = new Body(stream, body, over);
    if (body.isEmpty()) {
      rest.writeComplete();
    } else {
      session.encoder().flowController().addFlowControlled(stream, rest);
    }
  }

  /** Returns the buffer for its payload. */
  private ByteBuf beginFrame(byte type, Http2Flags flags, int id, int payloadBytes) {
    if (gathered == null) {
      gathered = context().alloc().ioBuffer(INITIAL_BYTES);
    }
    Http2CodecUtil.writeFrameHeader(gathered, payloadBytes, type, flags, id);
    return gathered;
  }

  private final class Body implements FlowControlled {
    private final Http2Stream stream;
    private final ChannelPromise over;
    private ByteString left;

    Body(Http2Stream stream, ByteString bytes, ChannelPromise over) {
      this.stream = stream;
      this.over = over;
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
      var payload = left.substring(0, bytes).asReadOnlyByteBuffer();
      beginFrame(Http2FrameTypes.DATA, flags, stream.id(), bytes).writeBytes(payload);
      left = left.substring(bytes);
      passOnIfLarge();
    }

    @Override
    public void writeComplete() {
      var _ = over.trySuccess();
      session.closeStreamLocal(stream, context().newSucceededFuture());
    }

    /** A body is dropped when its stream closes, and the session hears of that by itself. */
    @Override
    public void error(ChannelHandlerContext out, Throwable cause) {
      var _ = over.trySuccess();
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
  public void handlerRemoved(ChannelHandlerContext removed) {
    ReferenceCountUtil.release(gathered);
    gathered = null;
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
    if (gathered != null && gathered.readableBytes() >= DEFAULT_MAX_FRAME_SIZE) {
      passOn();
    }
  }

  private void passOn() {
    var frames = gathered;
    gathered = null;
    if (frames != null) {
      int bytes = frames.capacity();
      onWrite.accept(
          context().write(frames).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE),
          bytes);
    }
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }
}
