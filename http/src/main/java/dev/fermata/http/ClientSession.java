package dev.fermata.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.streamError;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The client side of an HTTP/2 connection, as a handler for an open channel. Netty keeps the
 * streams' states and the windows. Neither it nor this class ever queues or repeats a request.
 */
public final class ClientSession extends Http2ConnectionHandler {
  /**
   * The limit on a response's headers. Cookies and security policies often exceed Netty's 8 KiB.
   */
  public static final int MAX_HEADER_BYTES = 64 << 10;

  /** How much of a body the server may send before {@link #readOn}. */
  public static final int FIRST_BYTES = 64 << 10;

  /** Bodies are consumed as they arrive and are bounded by their readers, to less than this. */
  private static final int WINDOW_BYTES = 16 << 20;

  private static final int REQUESTS_FOR_A_RESET = 8;

  /** A body of up to this size never waits for the connection's window behind another. */
  private static final int SMALL_BODY_BYTES = 16 << 10;

  /** Is told what concerns the whole connection. */
  public interface Listener {
    void receivedSettings();

    /** A stream has closed, or the server has said that it takes no more. */
    void roomChanged();

    /** A GOAWAY refuses requests, after the server has taken so many. */
    default void cutOff(int taken) {}
  }

  private final ConnectionLoop loop;
  private final OldestFirst bodies;
  private final Listener listener;
  private final FrameWriter writer = new FrameWriter(this, (_, _) -> {});
  private final Runnable flush = this::flushNow;

  /** The streams that still wait for their responses. */
  private final IntObjectMap<Stream> streams = new IntObjectHashMap<>();

  private @Nullable ChannelHandlerContext context;
  private boolean flushIsDue;
  private boolean ignoresAStream;
  private int requests;
  private long unflushedBodyBytes;
  private int abandoned;

  private ClientSession(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      Builder builder) {
    // The last argument keeps the preface for the write of the first request.
    super(decoder, encoder, settings, true, false);
    this.loop = builder.loop;
    this.bodies = builder.bodies;
    this.listener = builder.listener;
    decoder.frameListener(new Frames());
    connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream stream) {
                breakOff(stream.id(), "the connection was closed");
                listener.roomChanged();
              }

              @Override
              public void onGoAwayReceived(int lastId, long error, ByteBuf debug) {
                listener.roomChanged();
              }
            });
  }

  public static ClientSession of(ConnectionLoop loop, Listener listener) {
    return new Builder(loop, listener).session();
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<ClientSession, Builder> {
    private final DefaultHttp2Connection state = new DefaultHttp2Connection(false);
    final OldestFirst bodies =
        new OldestFirst(() -> state.remote().flowController().initialWindowSize());
    final ConnectionLoop loop;
    final Listener listener;

    Builder(ConnectionLoop loop, Listener listener) {
      this.loop = loop;
      this.listener = listener;
    }

    ClientSession session() {
      state.remote().flowController(new DefaultHttp2RemoteFlowController(state, bodies));
      // The connection's window refills by itself, so a stream that waits holds up no other.
      float ratio = DefaultHttp2LocalFlowController.DEFAULT_WINDOW_UPDATE_RATIO;
      state.local().flowController(new DefaultHttp2LocalFlowController(state, ratio, true));
      connection(state);
      initialSettings(
          new Http2Settings()
              .pushEnabled(false)
              .maxHeaderListSize(MAX_HEADER_BYTES)
              .initialWindowSize(FIRST_BYTES));

      // These guards end the connection, and with it the requests that are being answered.
      decoderEnforceMaxConsecutiveEmptyDataFrames(0);
      decoderEnforceMaxRstFramesPerWindow(0, 0);
      encoderEnforceMaxRstFramesPerWindow(0, 0);
      gracefulShutdownTimeoutMillis(0);
      return build();
    }

    @Override
    protected ClientSession build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new ClientSession(decoder, encoder, settings, this);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) throws Exception {
    context = added;
    added.channel().config().setWriteBufferWaterMark(WriteBuffer.FULL);
    added.pipeline().addBefore(added.name(), null, writer);
    super.handlerAdded(added);
    decoder()
        .flowController()
        .incrementWindowSize(connection().connectionStream(), WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
    flushSoon();
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }

  /** Flushes at the end of the turn, so that all of the turn's requests share one write. */
  private void flushSoon() {
    if (!flushIsDue) {
      flushIsDue = true;
      loop.last(flush);
    }
  }

  public void flushNow() {
    flushIsDue = false;
    unflushedBodyBytes = 0;
    if (context().channel().isActive()) {
      flush(context());
    }
  }

  /** Whether no stream can be opened any more. */
  public boolean isSpent() {
    return connection().goAwayReceived()
        || connection().goAwaySent()
        || ignoresAStream
        || !context().channel().isActive();
  }

  public boolean hasRoom() {
    return !isSpent() && connection().local().canOpenStream();
  }

  /** Whether the server's settings allow a first request all that HTTP/2's defaults do. */
  public boolean allowsEarlyRequests() {
    return connection().local().maxActiveStreams() > 0
        && encoder().flowController().initialWindowSize() >= DEFAULT_WINDOW_SIZE;
  }

  /** Whether a request would wait in this session, behind the bodies of others. */
  public boolean isCongested() {
    int window = encoder().flowController().windowSize(connection().connectionStream());
    return !streams.isEmpty()
        && (window - unflushedBodyBytes < SMALL_BODY_BYTES || !context().channel().isWritable());
  }

  public int requestCount() {
    return requests;
  }

  public int size() {
    return streams.size();
  }

  public List<Stream> streams() {
    return List.copyOf(streams.values());
  }

  /** Must be called a few times a second, or a body may wait for ever for a wider window. */
  public void sendOverdueSlivers() {
    bodies.sendOverdueSlivers(flush);
  }

  /** Sends a ping, which a live server answers even when its responses are slow. */
  public void ping() {
    var _ = encoder().writePing(context(), false, 0, context().newPromise());
    flushSoon();
  }

  /** The session must {@linkplain #hasRoom have room}. */
  public void send(Stream stream, HeaderBlock headers, ByteString body) {
    stream.id = 2 * requests++ + 1;
    stream.isHead = headers.isHead();
    streams.put(stream.id, stream);
    unflushedBodyBytes += body.size();
    try {
      var opened = connection().local().createStream(stream.id, false);
      writer.send(opened, headers, body, context().voidPromise());
    } catch (Http2Exception fault) {
      breakOff(stream.id, String.valueOf(fault.getMessage()));
      onError(context(), true, fault);
    }
    flushSoon();
  }

  /** Lets the server send the rest of a body. It may be called once for a stream. */
  public void readOn(Stream stream) {
    var open = connection().stream(stream.id);
    try {
      if (open != null) {
        decoder().flowController().incrementWindowSize(open, WINDOW_BYTES);
        flushSoon();
      }
    } catch (Http2Exception fault) {
      onError(context(), true, fault);
    }
  }

  /** Resets a stream, unless it is over. The stream gets no callback. */
  public void reset(Stream stream) {
    streams.remove(stream.id);
    if (connection().stream(stream.id) != null) {
      var _ = resetStream(context(), stream.id, Http2Error.CANCEL.code(), context().newPromise());
      flushSoon();
    }
  }

  /**
   * Gives a stream up, with no callback. Servers such as Tomcat end a connection that has too many
   * resets, with all its other streams. So beyond a few, the response is only ignored, and the
   * session takes no more requests.
   */
  public void abandon(Stream stream) {
    if (isSending(stream) || ++abandoned <= 1 + requests / REQUESTS_FOR_A_RESET) {
      reset(stream);
    } else {
      ignoresAStream |= streams.remove(stream.id) != null;
    }
  }

  private boolean isSending(Stream stream) {
    var open = connection().stream(stream.id);
    return open != null && open.state().localSideOpen();
  }

  /** Sends GOAWAY, and closes the connection at once. */
  public void hangUp() {
    if (context().channel().isActive()) {
      long why = Http2Error.NO_ERROR.code();
      var _ = goAway(context(), 0, why, Unpooled.EMPTY_BUFFER, context().newPromise());
      context().flush();
    }
    var _ = context().close();
  }

  private void breakOff(int id, String why) {
    var stream = streams.remove(id);
    if (stream != null) {
      stream.broke(why);
    }
  }

  /** Handles a refusal. If the response has already begun, it counts as a failure instead. */
  private void decline(int id, String why) {
    var stream = streams.remove(id);
    if (stream != null && stream.begun) {
      stream.broke(why);
    } else if (stream != null) {
      stream.declined(why);
    }
  }

  @Override
  protected void onStreamError(
      ChannelHandlerContext in,
      boolean outbound,
      Throwable cause,
      Http2Exception.StreamException fault) {
    breakOff(fault.streamId(), String.valueOf(fault.getMessage()));
    // Netty would answer each frame that crosses a reset with another reset.
    if (connection().stream(fault.streamId()) != null) {
      super.onStreamError(in, outbound, cause, fault);
    }
  }

  @Override
  public void onError(ChannelHandlerContext in, boolean outbound, Throwable cause) {
    if (outbound || Http2CodecUtil.getEmbeddedHttp2Exception(cause) != null) {
      super.onError(in, outbound, cause);
    } else {
      in.fireExceptionCaught(cause); // Not an HTTP/2 error, so it goes on to the next handler.
    }
  }

  @Override
  protected void onConnectionError(
      ChannelHandlerContext in, boolean outbound, Throwable cause, Http2Exception fault) {
    streams().forEach(stream -> breakOff(stream.id, String.valueOf(cause.getMessage())));
    super.onConnectionError(in, outbound, cause, fault);
    in.flush();
    var _ = in.close();
  }

  private final class Frames extends Http2FrameAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext in,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last)
        throws Http2Exception {
      if (connection().remote().isValidStreamId(id)) {
        throw connectionError(PROTOCOL_ERROR, "a server may open no stream");
      }
      var stream = streams.get(id);
      if (stream == null) {
        return;
      }
      if (!stream.begun) {
        var text = headers.status();
        int status = text == null || text.length() != 3 ? -1 : (int) HeaderNumbers.parse(text);
        if (status < (last ? 200 : 100)) {
          throw streamError(id, PROTOCOL_ERROR, "the headers were malformed");
        }
        if (status >= 200) {
          begin(stream, status, headers);
        }
      }
      if (last) {
        end(stream);
      }
    }

    /** Netty checks a body against its declared length, but lets an empty one pass. */
    private void begin(Stream stream, int status, Http2Headers headers) {
      stream.begun = true;
      boolean hasNoBody = stream.isHead || status == 204 || status == 304;
      stream.owesBody = !hasNoBody && headers.getLong(CONTENT_LENGTH, 0) > 0;
      stream.begin(status, headers);
    }

    /** Only padding is given back to the stream's window, which {@link #readOn} widens. */
    @Override
    public int onDataRead(ChannelHandlerContext in, int id, ByteBuf data, int padding, boolean last)
        throws Http2Exception {
      var stream = streams.get(id);
      if (stream != null) {
        if (!stream.begun) {
          throw streamError(id, PROTOCOL_ERROR, "data came before the headers");
        }
        stream.owesBody &= !data.isReadable();
        stream.add(data);
        if (last) {
          end(stream);
        }
      }
      return padding;
    }

    private void end(Stream stream) throws Http2Exception {
      if (stream.owesBody) {
        throw streamError(
            stream.id, PROTOCOL_ERROR, "the body was shorter than its content-length");
      }
      if (streams.remove(stream.id) != null) {
        stream.end();
        // The server may have answered without waiting for the whole request.
        if (isSending(stream)) {
          reset(stream);
        }
      }
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext in, int id, long error) {
      if (error == Http2Error.REFUSED_STREAM.code()) {
        decline(id, "the stream was refused");
      } else {
        breakOff(id, "the stream was reset with error " + error);
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext in, Http2Settings settings) {
      listener.receivedSettings();
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext in, int lastId, long error, ByteBuf debug) {
      var refused = streams().stream().filter(stream -> stream.id > lastId).toList();
      if (!refused.isEmpty()) {
        listener.cutOff((lastId + 1) / 2);
      }
      refused.forEach(
          stream -> decline(stream.id, "the server went away without taking the request"));
    }
  }
}
