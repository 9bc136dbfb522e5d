package dev.fermata.node.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.core.schema.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.Future;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Handles a new connection at the peer port. It sends nothing until a valid hello has arrived. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do about a failed close.
final class InboundHandshake extends ByteToMessageDecoder {
  private static final long SECONDS_TO_SAY_HELLO = 5;

  /** Takes over the connection of a node that has been admitted under a name. */
  interface Listener {
    void admitted(Channel channel, String name, Hello hello);
  }

  private final Directory directory;
  private final Sockets sockets;
  private final Listener listener;
  private @Nullable Future<?> timeout;

  InboundHandshake(Directory directory, Sockets sockets, Listener listener) {
    this.directory = directory;
    this.sockets = sockets;
    this.listener = listener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), SECONDS_TO_SAY_HELLO, SECONDS);
  }

  /** Cancels the timer, which would otherwise keep each closed connection of a flood in memory. */
  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    try {
      var frame = Frame.read(in, Frame.MAX_HELLO_BYTES);
      if (frame == null) {
        return;
      }
      if (frame.kind() != Frame.Kind.HELLO || in.isReadable()) {
        throw new ProtocolException("it did not say hello and wait for the answer");
      }
      var hello = Hello.parseFrom(frame.body());
      var name = directory.admit(hello);
      context.pipeline().remove(this);
      sockets.admitted(context.channel());
      listener.admitted(context.channel(), name, hello);
    } catch (IOException refusal) {
      sockets.warnOf(context.channel().remoteAddress(), refusal);
      in.skipBytes(in.readableBytes());
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure.getCause() instanceof SSLException refusal) {
      // Netty's own message for plain text is a dump of all that was sent.
      var why =
          refusal instanceof NotSslRecordException
              ? new SSLException("it does not speak TLS")
              : refusal;
      sockets.warnOf(context.channel().remoteAddress(), why);
    }
    context.close();
  }
}
