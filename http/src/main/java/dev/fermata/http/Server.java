package dev.fermata.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread's share of a {@link Port}: the connections that were dealt to it. */
public final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final int IDLE_SECONDS = 600;

  /** The name of the handler that stays last, whatever the connection comes to speak. */
  private static final String LAST = "last";

  private final Turns loop;
  private final Request.Handler handler;
  private final @Nullable Supplier<SslHandler> tls;
  private int spareSockets;

  /**
   * Serves nothing until a port deals to it.
   *
   * @param mostSockets connections beyond this are closed, so that the disk keeps its descriptors
   */
  public Server(
      Turns loop, Request.Handler handler, @Nullable Supplier<SslHandler> tls, int mostSockets) {
    this.loop = loop;
    this.handler = handler;
    this.tls = tls;
    this.spareSockets = mostSockets;
  }

  /** May be called from any thread. */
  void take(Channel channel) {
    loop.thread().execute(() -> loop.run(() -> admit(channel)));
  }

  private void admit(Channel channel) {
    var pipeline = channel.pipeline().addLast(LAST, new Last());
    // On its own thread a channel is registered at once, and is read only after this task.
    if (!loop.thread().register(channel).isSuccess()) {
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> spareSockets++);
    if (--spareSockets < 0 || !sendsAtOnce(channel)) {
      var _ = channel.close();
      return;
    }
    var outbox = new Outbox(channel, loop);
    Runnable multiplexed = () -> add(channel, new ServerSession(outbox, handler).start());
    Runnable serial = () -> add(channel, new Conversation(outbox, handler, tls == null));
    if (tls != null) {
      pipeline.addFirst(tls.get());
    }
    pipeline.addFirst(new IdleStateHandler(0, 0, IDLE_SECONDS));
    add(channel, new Preface(multiplexed, serial));
  }

  private static boolean sendsAtOnce(Channel channel) {
    try {
      return channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    } catch (ChannelException alreadyGone) {
      return false;
    }
  }

  private static void add(Channel channel, ChannelHandler next) {
    channel.pipeline().addBefore(LAST, null, next);
  }

  /** Hangs up on a connection that is idle or in trouble. */
  private final class Last extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
      var _ = context.close();
      var failure =
          thrown instanceof DecoderException && thrown.getCause() != null
              ? thrown.getCause()
              : thrown;
      if (failure instanceof Error fatal) {
        loop.run(
            () -> {
              throw fatal;
            });
      } else if (!(failure instanceof IOException)) {
        LOG.warn("An HTTP exchange failed", failure);
      }
    }
  }
}
