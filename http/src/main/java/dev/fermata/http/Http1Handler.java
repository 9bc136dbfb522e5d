package dev.fermata.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The server side of an HTTP/1.1 connection. It handles one request at a time. */
final class Http1Handler extends ChannelInboundHandlerAdapter {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** About what a decoded head or chunk takes, besides its text. */
  private static final int PART_OVERHEAD_BYTES = 512;

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

  private final WriteBuffer writeBuffer;
  private final Connection connection;
  private final Request.Handler handler;
  private final boolean mayUpgrade;

  /**
   * Pipelined input that cannot be handled yet. Reading from the socket pauses while there is any.
   */
  private final Queue<HttpObject> pipelined = new ArrayDeque<>(2);

  private @Nullable Http1Exchange current;

  /** Runs while a request is arriving, from a read that ends inside it until its last byte. */
  private Deadlines.@Nullable Deadline deadline;

  /** Whether the last part that was decoded ended a request, and more bytes have not come since. */
  private boolean betweenRequests = true;

  /** The size of what has been decoded since all input was last dealt with. */
  private long decodedBytes;

  /** How much of that the connection counts. */
  private long countedBytes;

  Http1Handler(WriteBuffer writeBuffer, Connection connection, boolean mayUpgrade) {
    this.writeBuffer = writeBuffer;
    this.connection = connection;
    this.handler = connection.handler();
    this.mayUpgrade = mayUpgrade;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setHeadersFactory(counted(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(counted(DefaultHttpHeadersFactory.trailersFactory()));
    var decoder =
        new HttpRequestDecoder(limits) {
          @Override
          protected void decode(ChannelHandlerContext in, ByteBuf bytes, List<Object> parts)
              throws Exception {
            super.decode(in, bytes, parts);
            betweenRequests = !parts.isEmpty() && parts.getLast() instanceof LastHttpContent;
          }
        };
    context.pipeline().addBefore(context.name(), null, decoder);
  }

  private CountedHeaders counted(DefaultHttpHeadersFactory rules) {
    return new CountedHeaders(rules, bytes -> decodedBytes += bytes);
  }

  /** Counts the heads of an unfinished request, and the input that waits behind a request. */
  private void countInput(boolean isKept) {
    long bytes = isKept ? decodedBytes : 0;
    if (bytes != countedBytes) {
      connection.hold(bytes - countedBytes);
      countedBytes = bytes;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    watchDeadline();
    context.fireChannelReadComplete();
  }

  /** Runs the deadline only while the server waits for the client, and not the other way round. */
  private void watchDeadline() {
    boolean awaited =
        !betweenRequests && pipelined.isEmpty() && (current == null || !current.receivedAll);
    if (!awaited || !writeBuffer.isOpen()) {
      cancelDeadline();
    } else if (deadline == null) {
      deadline = connection.startDeadline(0, this::timeOut);
    }
    countInput(writeBuffer.isOpen() && (awaited || !pipelined.isEmpty()));
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }

  private void timeOut() {
    if (current != null) {
      current.isLast = true;
      current.takeBody().timedOut();
    }
    writeBuffer.closeAfterWrites();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof HttpObject part) || !writeBuffer.isOpen()) {
      ReferenceCountUtil.release(message);
    } else if (pipelined.isEmpty() && isListening()) {
      receive(context, part);
    } else {
      pipelined.add(part);
      context.channel().config().setAutoRead(false);
      decodedBytes += bytesOf(part);
      countInput(true);
      if (connection.overfillsServer(0)) {
        connection.shed();
      }
    }
  }

  private static long bytesOf(HttpObject part) {
    return (long) PART_OVERHEAD_BYTES
        + switch (part) {
          case HttpRequest head -> head.uri().length();
          case HttpContent more -> more.content().readableBytes();
          default -> 0;
        };
  }

  /** Whether input is handled now. Backpressure: a client that reads no responses must wait. */
  private boolean isListening() {
    return current == null ? writeBuffer.hasRoom() : !current.receivedAll;
  }

  private void catchUp(ChannelHandlerContext context) {
    while (!pipelined.isEmpty() && writeBuffer.isOpen() && isListening()) {
      receive(context, pipelined.remove());
    }
    context.channel().config().setAutoRead(pipelined.isEmpty());
    watchDeadline();
  }

  private void catchUpSoon(ChannelHandlerContext context) {
    if (!pipelined.isEmpty()) {
      context.executor().execute(() -> catchUp(context));
    }
  }

  private void receive(ChannelHandlerContext context, HttpObject part) {
    try {
      if (part instanceof HttpRequest head) {
        current = new Http1Exchange(context, head);
        current.begin(head);
      } else if (current != null && part instanceof HttpContent more) {
        current.receive(more);
      }
    } finally {
      ReferenceCountUtil.release(part);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    catchUpSoon(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
    countInput(false);
    cancelDeadline();
    if (current != null) {
      current.takeBody().cut();
    }
  }

  private final class Http1Exchange implements Request {
    private final ChannelHandlerContext context;
    private final String method;
    private final String target;
    private final boolean keepsAliveByDefault;
    private HttpHeaders headers;
    private Body body = Body.IGNORED;
    private boolean isLast;
    private boolean receivedAll;
    private boolean answered;

    /** Where the response goes, if the connection has been upgraded. */
    private @Nullable Request stream;

    Http1Exchange(ChannelHandlerContext context, HttpRequest head) {
      this.context = context;
      this.method = head.method().name();
      this.target = head.uri();
      this.keepsAliveByDefault = head.protocolVersion().isKeepAliveDefault();
      this.headers = head.headers();
      this.isLast = !HttpUtil.isKeepAlive(head);
    }

    @Override
    public @Nullable String remoteHost() {
      return context.channel().remoteAddress() instanceof InetSocketAddress address
          ? address.getHostString()
          : null;
    }

    void begin(HttpRequest head) {
      if (head.decoderResult().isFailure() || head.protocolVersion().majorVersion() != 1) {
        isLast = true;
        handler.refuse(this, statusFor(head.decoderResult().cause()));
        hangUp();
        return;
      }
      body = handler.begin(this);
      if (!HttpUtil.is100ContinueExpected(head)) {
        return;
      }
      if (answered) {
        // The client may or may not send the body now, so the connection cannot be reused.
        hangUp();
      } else {
        writeBuffer.buffer().writeBytes(CONTINUE);
      }
    }

    private static int statusFor(@Nullable Throwable fault) {
      return switch (fault) {
        case TooLongHttpLineException _ -> 414;
        case TooLongHttpHeaderException _ -> 431;
        case null, default -> 400;
      };
    }

    void receive(HttpContent more) {
      if (more.decoderResult().isFailure()) {
        isLast = true;
        hangUp();
        return;
      }
      if (deadline != null) {
        deadline.received(more.content().readableBytes());
      }
      body.add(more.content());
      if (more instanceof LastHttpContent) {
        end();
      }
    }

    private void end() {
      receivedAll = true;
      cancelDeadline();
      if (pipelined.isEmpty()) {
        decodedBytes = 0;
        countInput(false);
      }
      if (answered) {
        takeBody().end();
        finish();
        return;
      }
      var offer = mayUpgrade && !isLast && pipelined.isEmpty() ? Upgrade.offeredIn(headers) : null;
      if (offer != null) {
        upgrade(offer);
      }
      takeBody().end();
      headers = EmptyHttpHeaders.INSTANCE;
    }

    private void upgrade(Http2Settings offer) {
      Upgrade.accept(writeBuffer);
      writeBuffer.flush();
      var session = Http2Handler.of(connection);
      var pipeline = context.pipeline();
      pipeline.addAfter(context.name(), null, session);
      try {
        stream = session.inherit(method, offer);
      } catch (Http2Exception fault) {
        session.onError(session.context(), false, fault);
      }
      context.channel().config().setAutoRead(true);
      betweenRequests = true;
      // Removed last, since the decoder then passes its remaining bytes to the HTTP/2 handler.
      pipeline.remove(Http1Handler.this).remove(HttpRequestDecoder.class);
    }

    Body takeBody() {
      var taken = body;
      body = Body.IGNORED;
      return taken;
    }

    @Override
    public boolean trust(Object caller) {
      return connection.trust(caller);
    }

    @Override
    public boolean hasRoomFor(long bytes) {
      return stream == null
          ? writeBuffer.isOpen() && !connection.overfillsServer(bytes)
          : stream.hasRoomFor(bytes);
    }

    @Override
    public boolean hasSpareRoomFor(long bytes) {
      return connection.hasSpareRoom() && hasRoomFor(bytes);
    }

    @Override
    public void refuseForLackOfRoom() {
      if (stream != null) {
        stream.refuseForLackOfRoom();
      } else if (writeBuffer.isOpen()) {
        connection.shed();
      }
    }

    @Override
    public void respond(Response response) {
      answered = true;
      if (stream != null) {
        stream.respond(response);
      } else if (!hasRoomFor(response.body().size())) {
        refuseForLackOfRoom();
      } else {
        writeBuffer.buffer().writeBytes(response.text(connectionHeader()));
        if (!method.equals("HEAD")) {
          writeBuffer.add(response.body());
        }
        writeBuffer.flushIfLarge();
        if (receivedAll) {
          finish();
        }
      }
    }

    private String connectionHeader() {
      if (isLast) {
        return "connection: close\r\n";
      }
      return keepsAliveByDefault ? "" : "connection: keep-alive\r\n";
    }

    private void finish() {
      current = null;
      if (isLast) {
        writeBuffer.closeAfterWrites();
      } else {
        catchUpSoon(context);
        watchDeadline();
      }
    }

    @Override
    public boolean isAbandoned() {
      return stream != null ? stream.isAbandoned() : !context.channel().isActive();
    }

    @Override
    public boolean holdsItsConnection() {
      return true;
    }

    @Override
    public void hangUp() {
      takeBody().cut();
      writeBuffer.closeAfterWrites();
    }

    @Override
    public String method() {
      return method;
    }

    @Override
    public String target() {
      return target;
    }

    @Override
    public @Nullable String header(AsciiString lowerCaseName) {
      return headers.get(lowerCaseName);
    }

    @Override
    public @Nullable String authority() {
      return header(HttpHeaderNames.HOST);
    }
  }
}
