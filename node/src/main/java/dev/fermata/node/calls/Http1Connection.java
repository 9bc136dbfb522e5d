package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.service.Retries;
import dev.fermata.core.workflow.binding.HttpAnswers;
import dev.fermata.http.ClientSession;
import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which carries one call at a time. */
final class Http1Connection extends ServiceConnection {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final Pattern TIMEOUT = Pattern.compile("timeout=([0-9]{1,6})");
  private static final Pattern JSON_OR_NONE = Pattern.compile("(?i)([^;]*[/+]json\\s*(;.*)?)?");

  private final Channel channel;
  private final boolean secure;
  private @Nullable PendingCall pendingCall;
  private int status;

  /** The response, if only the end of the connection ends its body. */
  private @Nullable HttpResponse unframed;

  private long idleMillis = -1;
  private boolean spent;
  private final @Nullable SendTimeout sendTimeout;

  /** Whether the server has shown, by a TLS handshake or a response, that it has accepted. */
  private boolean accepted;

  Http1Connection(Channel channel, LaneLoop loop, Owner owner) {
    super(channel, loop, owner);
    this.channel = channel;
    this.sendTimeout = channel.pipeline().get(SendTimeout.class);
    this.secure = channel.pipeline().get(SslHandler.class) != null;
    this.accepted = secure;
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
    context.pipeline().addBefore(context.name(), null, decoder);
    restartIdleTimeout(DEFAULT_IDLE_MILLIS);
  }

  @Override
  boolean hasRoom() {
    return isIdle() && !isSpent();
  }

  @Override
  boolean isSpent() {
    return spent || !writeBuffer.isOpen();
  }

  @Override
  boolean isIdle() {
    return pendingCall == null;
  }

  @Override
  void send(PendingCall next) {
    var head = next.requestHeaders.text(next);
    pendingCall = next;
    if (sendTimeout != null) {
      // Any other call is better sent afresh, since it must not arrive after its repeat.
      sendTimeout.awaitAcceptance(!accepted && next.post.once());
    }
    writeBuffer.buffer().writeBytes(head);
    writeBuffer.add(next.post.body());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (pendingCall != null
          && message instanceof HttpObject part
          && part.decoderResult().isSuccess()) {
        read(pendingCall, part);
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
      current.begin(status, response.headers());
      readKeepAlive(response);
      unframed = secure && !current.isHead() && !isFramed(response) ? response : null;
    }
    if (HttpStatusClass.INFORMATIONAL.contains(status)) {
      return;
    }
    if (part instanceof HttpContent more && !current.take(more.content())) {
      breakOff("the answer was too large");
    } else if (part instanceof LastHttpContent) {
      pendingCall = null;
      current.answered(mayBeCut(current.body()));
      channel.config().setAutoRead(true);
      restartIdleTimeout(idleMillis);
    } else {
      var _ = current.widen();
      if (current.needsRoom()) {
        channel.config().setAutoRead(false);
        current.awaitRoom(() -> channel.config().setAutoRead(true));
      }
    }
  }

  private static boolean isFramed(HttpResponse response) {
    return HttpUtil.isContentLengthSet(response) || HttpUtil.isTransferEncodingChunked(response);
  }

  /**
   * Over TLS a body without a length is whole only with a {@code close_notify} (RFC 9112, 9.8).
   * Some servers never send one, so it is not asked of a refusal, a bare status or a whole JSON
   * document.
   */
  private boolean mayBeCut(ByteString body) {
    if (unframed == null || isCloseNotified() || !Retries.isSuccess(status)) {
      return false;
    }
    if (body.isEmpty()) {
      return status == HttpResponseStatus.OK.code();
    }
    var type = unframed.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    return !JSON_OR_NONE.matcher(type).matches() || !HttpAnswers.isDocument(body);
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
