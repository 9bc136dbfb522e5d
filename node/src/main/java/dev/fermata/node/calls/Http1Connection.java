package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.fermata.core.service.Retries;
import dev.fermata.core.workflow.binding.HttpAnswers;
import dev.fermata.http.ClientSession;
import dev.fermata.http.WriteBuffer;
import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 connection, which carries one call at a time.
 *
 * <p>A server may close a connection at any moment between two requests, and a request that crosses
 * that close cannot be told from one that was served. So a once call has a connection of its own.
 *
 * <p>A connection for which a listen queue had no room looks open from this end, and is later
 * reset. So a once call leaves only on one that the service's machine is known to have. If nothing
 * else has shown that, the connection <i>knocks</i>: it sends only the request's method, which
 * names no call, and waits until TCP has an acknowledgement of that.
 */
final class Http1Connection extends ServiceConnection {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int TCP_ESTABLISHED = 1;
  private static final long MAX_POLL_MILLIS = 8;
  private static final Pattern TIMEOUT = Pattern.compile("timeout=([0-9]{1,6})");
  private static final Pattern JSON_OR_NONE = Pattern.compile("(?i)([^;]*[/+]json\\s*(;.*)?)?");

  private final Channel channel;
  private final WriteBuffer writeBuffer;
  private @Nullable PendingCall pendingCall;
  private int status;

  /** The response's content type, if only the end of the connection ends its body. */
  private @Nullable String unframedType;

  private long idleMillis = -1;
  private boolean spent;
  private boolean used;

  /**
   * Whether the server has shown, by TLS, a response or an acknowledgement, that it has accepted.
   */
  private boolean accepted;

  /** The next request's method, if that has been sent as a knock. */
  private @Nullable String knock;

  Http1Connection(Channel channel, LaneLoop loop, Owner owner) {
    super(loop, owner);
    this.writeBuffer = new WriteBuffer(channel, loop);
    this.channel = channel;
    this.accepted = channel.pipeline().get(SslHandler.class) != null;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var decoder =
        new HttpResponseDecoder(
            new HttpDecoderConfig()
                .setMaxChunkSize(MAX_CHUNK_BYTES)
                .setMaxHeaderSize(ClientSession.MAX_HEADER_BYTES)) {
          @Override
          protected boolean isContentAlwaysEmpty(HttpMessage response) {
            return (pendingCall != null && pendingCall.isHead())
                || super.isContentAlwaysEmpty(response);
          }
        };
    // Thousands of large answers may be ready at once, and the lane has more to do than read them.
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(1));
    context.pipeline().addBefore(context.name(), null, decoder);
    restartIdleTimeout(DEFAULT_IDLE_MILLIS);
  }

  @Override
  boolean hasRoom() {
    return isIdle() && !isSpent() && (accepted || knock == null);
  }

  @Override
  boolean isSpent() {
    return spent || isRetired() || !writeBuffer.isOpen();
  }

  @Override
  boolean isIdle() {
    return pendingCall == null;
  }

  @Override
  boolean getReadyFor(PendingCall next) {
    if (next.post.once() && (used || isClosedByServer())) {
      spent = true;
      return false;
    }
    if (!accepted && next.post.once() && channel instanceof EpollSocketChannel socket) {
      writeMethod(next);
      knock = next.post.method();
      writeBuffer.flush();
      accepted = socket.isActive() && isAcknowledged(socket);
      if (!accepted) {
        restartIdleTimeout(Connector.CONNECT_MILLIS);
        awaitAcknowledgement(socket, 1);
      }
    }
    spent |= knock != null && !knock.equals(next.post.method());
    return hasRoom();
  }

  /** The kernel knows that before this lane reads it, which may be much later under load. */
  private boolean isClosedByServer() {
    return channel instanceof EpollSocketChannel socket
        && socket.tcpInfo().state() != TCP_ESTABLISHED;
  }

  private void writeMethod(PendingCall next) {
    var method = RequestHeaders.methodOf(next.post);
    writeBuffer.buffer().writeCharSequence(method, US_ASCII);
    writeBuffer.buffer().writeByte(' ');
  }

  private void awaitAcknowledgement(EpollSocketChannel socket, long pollMillis) {
    loop.after(
        pollMillis,
        () -> {
          if (socket.isActive() && isAcknowledged(socket)) {
            accepted = true;
            restartIdleTimeout(DEFAULT_IDLE_MILLIS);
          } else if (socket.isActive()) {
            awaitAcknowledgement(socket, Math.min(2 * pollMillis, MAX_POLL_MILLIS));
          }
        });
  }

  private static boolean isAcknowledged(EpollSocketChannel socket) {
    var tcp = socket.tcpInfo();
    return tcp.state() == TCP_ESTABLISHED && tcp.unacked() == 0;
  }

  @Override
  void send(PendingCall next) {
    if (knock == null) {
      writeMethod(next);
    }
    pendingCall = next;
    used = true;
    spent |= next.post.once();
    next.requestHeaders.writeAfterMethod(next, writeBuffer.buffer());
    writeBuffer.add(next.post.body());
    if (knock != null || next.post.once()) {
      knock = null;
      writeBuffer.flush();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (pendingCall != null
          && message instanceof HttpObject part
          && part.decoderResult().isSuccess()) {
        read(pendingCall, part);
      } else if (message instanceof HttpObject part
          && part.decoderResult().cause() instanceof TooLongFrameException) {
        breakOff(
            "the response had over " + (ClientSession.MAX_HEADER_BYTES >> 10) + " KiB of headers");
      } else {
        breakOff("the response was not HTTP");
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void read(PendingCall current, HttpObject part) {
    if (part instanceof HttpResponse response) {
      accepted = true;
      status = response.status().code();
      var headers = response.headers();
      Iterable<Map.Entry<CharSequence, CharSequence>> all = headers::iteratorCharSequence;
      current.begin(status, headers.get(HttpHeaderNames.CONTENT_TYPE), all);
      readKeepAlive(response);
      boolean framed = current.isHead() || isFramed(response);
      unframedType = framed ? null : response.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    }
    if (HttpStatusClass.INFORMATIONAL.contains(status)) {
      return;
    }
    if (part instanceof HttpContent more && !current.take(more.content())) {
      breakOff("the answer was too large");
    } else if (part instanceof LastHttpContent) {
      pendingCall = null;
      current.answered(mayBeCut());
      channel.config().setAutoRead(true);
      restartIdleTimeout(idleMillis);
    } else if (current.needsSpace()) {
      channel.config().setAutoRead(false);
      current.awaitSpace(() -> channel.config().setAutoRead(true));
    }
  }

  private static boolean isFramed(HttpResponse response) {
    return HttpUtil.isContentLengthSet(response)
        || HttpUtil.isTransferEncodingChunked(response)
        || response.status().code() == HttpResponseStatus.NO_CONTENT.code()
        || response.status().code() == HttpResponseStatus.RESET_CONTENT.code();
  }

  /**
   * A body without a length ends with its connection, and so does one whose service dies. So a
   * success is whole only if TLS says so with a {@code close_notify} (RFC 9112, 9.8), or if it is a
   * JSON object or array, of which no beginning is one itself.
   */
  private Predicate<ByteString> mayBeCut() {
    if (unframedType == null || isCloseNotified() || !Retries.isSuccess(status)) {
      return _ -> false;
    }
    boolean isJson = JSON_OR_NONE.matcher(unframedType).matches();
    return body -> !isJson || !HttpAnswers.isDocument(body);
  }

  /** Reads from the response how long the server will keep the connection open. */
  private void readKeepAlive(HttpResponse response) {
    spent |=
        response.protocolVersion().equals(HttpVersion.HTTP_1_0) || !HttpUtil.isKeepAlive(response);
    if (idleMillis < 0) {
      var timeout = TIMEOUT.matcher(response.headers().get("keep-alive", ""));
      idleMillis =
          timeout.find()
              ? Math.min(Long.parseLong(timeout.group(1)) * 1000 / 2, MAX_IDLE_MILLIS)
              : DEFAULT_IDLE_MILLIS;
    }
  }

  @Override
  void expire(long nowMillis) {
    if (pendingCall != null && pendingCall.expire(nowMillis)) {
      breakOff("the call was given up");
    }
  }

  @Override
  void hangUp() {
    writeBuffer.hangUp();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    breakOff(String.valueOf(failure.getMessage()));
    super.exceptionCaught(context, failure);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    breakOff("the connection was closed");
    super.channelInactive(context);
  }

  private void breakOff(String why) {
    spent = true;
    if (pendingCall != null) {
      pendingCall.fail(why);
      pendingCall = null;
    }
    hangUp();
  }
}
