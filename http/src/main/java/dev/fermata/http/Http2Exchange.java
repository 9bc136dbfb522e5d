package dev.fermata.http;

import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One request and its response, on a stream of an {@link Http2Handler}. */
final class Http2Exchange implements Request {
  /** About what a stream and its frames keep while a response waits for the socket. */
  private static final int STREAM_OVERHEAD_BYTES = 1 << 10;

  private static final Http2Headers CONTINUE =
      ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.CONTINUE.codeAsText());

  final long beganAtNanos = System.nanoTime();

  private final Http2Handler codec;
  private final Connection connection;
  private final Http2Stream stream;
  private final String method;
  private final String target;
  private Http2Headers headers;
  private Body body = Body.IGNORED;
  private Deadlines.@Nullable Deadline deadline;

  /** The last write of the response. Null until it is answered. */
  private @Nullable ChannelFuture written;

  Http2Exchange(
      Http2Handler codec,
      Connection connection,
      Http2Stream stream,
      String method,
      Http2Headers headers) {
    this.codec = codec;
    this.connection = connection;
    this.stream = stream;
    this.method = method;
    this.target = Objects.toString(headers.path(), "");
    this.headers = headers;
  }

  @Override
  public @Nullable String remoteHost() {
    return codec.context().channel().remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : null;
  }

  void begin(boolean whole) {
    if (!whole) {
      deadline = connection.startDeadline(headBytes(), this::timeOut);
    }
    body = connection.handler().begin(this);
    if (!whole && written == null && headers.contains(EXPECT, HttpHeaderValues.CONTINUE, true)) {
      var out = codec.context();
      var _ = codec.encoder().writeHeaders(out, stream.id(), CONTINUE, 0, false, out.newPromise());
      codec.countControlFrame();
      codec.flushSoon();
    }
  }

  private long headBytes() {
    long bytes = (long) method.length() + target.length();
    for (var header : headers) {
      bytes += Connection.bytesOf(header.getKey(), header.getValue());
    }
    return bytes;
  }

  void add(ByteBuf chunk) {
    if (deadline != null) {
      deadline.received(chunk.readableBytes());
    }
    body.add(chunk);
  }

  void end() {
    takeBody().end();
    headers = EmptyHttp2Headers.INSTANCE;
  }

  void closed() {
    takeBody().cut();
  }

  private void timeOut() {
    takeBody().timedOut();
    hangUp();
  }

  private Body takeBody() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
    var taken = body;
    body = Body.IGNORED;
    return taken;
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
    var value = headers.get(lowerCaseName);
    return value == null ? null : value.toString();
  }

  @Override
  public @Nullable String authority() {
    var authority = headers.authority();
    return authority == null ? header(HOST) : authority.toString();
  }

  @Override
  public boolean trust(Object caller) {
    return connection.trust(caller);
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    return isOpen() && connection.hasRoomFor(bytes);
  }

  @Override
  public boolean hasSpareRoomFor(long bytes) {
    return connection.hasSpareRoom() && hasRoomFor(bytes) && connection.leavesRoom(bytes);
  }

  @Override
  public void refuseForLackOfRoom() {
    if (isOpen()) {
      connection.report(Server.Abuse.UNREAD_RESPONSES, "there was no room for a response");
      reset(Http2Error.ENHANCE_YOUR_CALM);
    }
  }

  @Override
  public void respond(Response response) {
    if (!hasRoomFor(response.body().size())) {
      refuseForLackOfRoom();
    } else {
      var bytes = method.equals("HEAD") ? ByteString.EMPTY : response.body();
      written = codec.respond(stream, response.fields(), bytes);
      connection.holdUntil(
          written, (long) STREAM_OVERHEAD_BYTES + method.length() + target.length() + bytes.size());
    }
  }

  /** Resets the stream, but only after any response is written, which a reset would cancel. */
  @Override
  public boolean isAbandoned() {
    return !isOpen();
  }

  @Override
  public void hangUp() {
    takeBody().cut();
    headers = EmptyHttp2Headers.INSTANCE;
    if (written == null) {
      reset(Http2Error.NO_ERROR);
    } else {
      var _ = written.addListener(_ -> connection.loop().last(() -> reset(Http2Error.NO_ERROR)));
    }
  }

  private void reset(Http2Error why) {
    if (isOpen()) {
      var context = codec.context();
      var _ = codec.resetStream(context, stream.id(), why.code(), context.newPromise());
      codec.countControlFrame();
      codec.flushSoon();
    }
  }

  private boolean isOpen() {
    return stream.state() != Http2Stream.State.CLOSED
        && !stream.isResetSent()
        && codec.context().channel().isActive();
  }
}
