package dev.fermata.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_STREAM_ID;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.streamError;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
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
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The server side of an HTTP/2 connection. Netty handles the stream states of RFC 9113, the
 * windows, and floods of empty, control and continuation frames.
 *
 * <p>This extends the class beneath {@code Http2FrameCodec}, because that codec visits every open
 * stream whenever the connection's window fills or drains, and a connection here may have 50,000.
 */
final class Http2Handler extends Http2ConnectionHandler {
  /** High enough for all of a client's long polls to share one connection. */
  private static final int MAX_STREAMS = 200_000;

  /**
   * The window is large, since bodies are consumed as they arrive and are bounded by their readers.
   */
  private static final int WINDOW_BYTES = 16 << 20;

  /**
   * Only a reset this soon after a request counts as abuse. Netty's guard would count all resets,
   * but cancelling thousands of long polls is normal.
   */
  private static final long RAPID_RESET_NANOS = SECONDS.toNanos(1);

  /** About what Netty keeps for a small frame that waits for the socket. */
  private static final int CONTROL_FRAME_BYTES = 512;

  private static final long RESET_WINDOW_NANOS = SECONDS.toNanos(10);

  private final Connection connection;
  private final FrameWriter writer;
  private final Http2Connection.PropertyKey exchanges = connection().newKey();
  private final Runnable flush = this::flushNow;
  private @Nullable ChannelHandlerContext context;
  private boolean flushIsDue;
  private long resetWindowFrom = System.nanoTime();
  private int rapidResets;

  private Http2Handler(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      Connection connection) {
    super(decoder, encoder, settings);
    this.connection = connection;
    this.writer = new FrameWriter(this, connection::holdUntil);
    decoder.frameListener(new Frames());
    connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream stream) {
                if (stream.removeProperty(exchanges) instanceof Http2Exchange exchange) {
                  exchange.closed();
                }
              }
            });
  }

  /** Creates a handler that expects the client's preface first. */
  static Http2Handler of(Connection connection) {
    return new Builder(connection).build();
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Handler, Builder> {
    private final Connection connection;

    Builder(Connection connection) {
      this.connection = connection;
    }

    @Override
    protected Http2Handler build() {
      var state = new DefaultHttp2Connection(true);
      // Priorities, which RFC 9113 has deprecated, would cost a tree of all streams.
      var inTurn = new UniformStreamByteDistributor(state);
      state.remote().flowController(new DefaultHttp2RemoteFlowController(state, inTurn));
      connection(state);
      initialSettings(
          Http2Settings.defaultSettings()
              .maxConcurrentStreams(MAX_STREAMS)
              .initialWindowSize(WINDOW_BYTES));
      headerSensitivityDetector((name, _) -> CONTENT_LENGTH.contentEquals(name));
      encoderIgnoreMaxHeaderListSize(true);
      decoderEnforceMaxRstFramesPerWindow(0, 0);
      gracefulShutdownTimeoutMillis(0);
      return super.build();
    }

    @Override
    protected Http2Handler build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2Handler(decoder, encoder, settings, connection);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) throws Exception {
    context = added;
    added.pipeline().addBefore(added.name(), null, writer);
    super.handlerAdded(added);
    // Netty would apply the limit only once the client has acknowledged it.
    connection().remote().maxActiveStreams(MAX_STREAMS);
    decoder()
        .flowController()
        .incrementWindowSize(connection().connectionStream(), WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
  }

  /** Opens the stream for the response to an HTTP/1.1 request that asked for an upgrade. */
  Request inherit(String method, Http2Settings settings) throws Http2Exception {
    onHttpServerUpgrade(settings);
    return open(connection().stream(HTTP_UPGRADE_STREAM_ID), method, EmptyHttp2Headers.INSTANCE);
  }

  private Http2Exchange open(Http2Stream stream, String method, Http2Headers headers) {
    var exchange = new Http2Exchange(this, connection, stream, method, headers);
    stream.setProperty(exchanges, exchange);
    return exchange;
  }

  ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }

  /** Returns a future that ends once the body is no longer held. */
  ChannelFuture respond(Http2Stream stream, Http2Headers fields, ByteString body) {
    var over = context().newPromise();
    try {
      writer.send(stream, fields, body, over);
    } catch (Http2Exception fault) {
      var _ = over.tryFailure(fault);
      onError(context(), true, fault);
    }
    flushSoon();
    return over;
  }

  /** Flushes at the end of the turn, so that all of the turn's output shares one write. */
  void flushSoon() {
    if (!flushIsDue) {
      flushIsDue = true;
      connection.loop().last(flush);
    }
  }

  /**
   * Counts the reset or acknowledgement that was just written, until the socket takes it. Netty
   * allows 10,000 of these on each connection, however many connections there are.
   */
  void countControlFrame() {
    connection.holdUntil(context().write(Unpooled.EMPTY_BUFFER), CONTROL_FRAME_BYTES);
    if (connection.overfillsServer(0)) {
      connection.shed();
    }
  }

  private void flushNow() {
    flushIsDue = false;
    if (context().channel().isActive()) {
      flush(context());
    }
  }

  @Override
  public void onError(ChannelHandlerContext in, boolean outbound, Throwable cause) {
    var fault = Http2CodecUtil.getEmbeddedHttp2Exception(cause);
    if (fault == null && !outbound) {
      in.fireExceptionCaught(cause); // Not an HTTP/2 error, so it goes on to the server's handler.
    } else if (in.channel().isActive()) {
      if (!outbound && !Http2Exception.isStreamError(fault)) {
        connection.report(Server.Abuse.PROTOCOL, String.valueOf(fault.getMessage()));
      }
      super.onError(in, outbound, cause);
    }
  }

  @Override
  protected void onStreamError(
      ChannelHandlerContext in,
      boolean outbound,
      Throwable cause,
      Http2Exception.StreamException fault) {
    int id = fault.streamId();
    if (outbound
        || !(fault instanceof Http2Exception.HeaderListSizeException)
        || connection().streamMayHaveExisted(id)) {
      super.onStreamError(in, outbound, cause, fault);
      countControlFrame();
      return;
    }
    try {
      var stream = connection().remote().createStream(id, false);
      var exchange = open(stream, "", EmptyHttp2Headers.INSTANCE);
      connection
          .handler()
          .refuse(exchange, HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE.code());
      exchange.hangUp();
    } catch (Http2Exception worse) {
      super.onError(in, false, worse);
    }
  }

  private final class Frames extends Http2FrameAdapter {
    private @Nullable Http2Exchange exchangeOf(int id) {
      var stream = connection().stream(id);
      return stream == null ? null : stream.getProperty(exchanges);
    }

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
      var exchange = exchangeOf(id);
      if (exchange == null) {
        if (headers.method() == null || headers.path() == null || headers.scheme() == null) {
          throw streamError(id, PROTOCOL_ERROR, "a request needs a method, a scheme and a path");
        }
        if (!last && !connection.hasRoomFor(0)) {
          throw streamError(id, Http2Error.REFUSED_STREAM, "too much is unread or unfinished");
        }
        exchange = open(connection().stream(id), headers.method().toString(), headers);
        exchange.begin(last);
      }
      if (last) {
        exchange.end();
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext in, int id, ByteBuf data, int padding, boolean last) {
      int bytes = data.readableBytes() + padding;
      var exchange = exchangeOf(id);
      if (exchange != null) {
        exchange.add(data);
        if (last) {
          exchange.end();
        }
      }
      return bytes;
    }

    @Override
    public void onPingRead(ChannelHandlerContext in, long data) {
      countControlFrame();
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext in, Http2Settings settings) {
      countControlFrame();
    }

    /** The guard against CVE-2023-44487: a reset frees a stream, but not the work that it began. */
    @Override
    public void onRstStreamRead(ChannelHandlerContext in, int id, long error)
        throws Http2Exception {
      long now = System.nanoTime();
      if (now - resetWindowFrom > RESET_WINDOW_NANOS) {
        resetWindowFrom = now;
        rapidResets = 0;
      }
      var exchange = exchangeOf(id);
      boolean rapid = exchange == null || now - exchange.beganAtNanos < RAPID_RESET_NANOS;
      if (rapid && ++rapidResets > connection.limits().maxRapidResets()) {
        throw connectionError(ENHANCE_YOUR_CALM, "too many streams were reset as soon as begun");
      }
    }
  }
}
