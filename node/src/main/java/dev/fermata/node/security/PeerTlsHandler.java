package dev.fermata.node.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;

/**
 * The TLS handler of a link between nodes. It closes the link once the peer's certificate is no
 * longer trusted. A link may last for months, so a check at the handshake is not enough.
 */
final class PeerTlsHandler extends SslHandler {
  private final Supplier<TlsContexts> current;
  private TlsContexts checkedBy;

  PeerTlsHandler(SSLEngine engine, TlsContexts madeBy, Supplier<TlsContexts> current) {
    super(engine);
    this.checkedBy = madeBy;
    this.current = current;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    super.handlerAdded(context);
    var channel = context.channel();
    Runnable check =
        () -> {
          if (!isStillTrusted()) {
            var _ = channel.close();
          }
        };
    // A link may move to another lane, so the timer runs on the global executor.
    Future<?> checks = GlobalEventExecutor.INSTANCE.scheduleWithFixedDelay(check, 1, 1, SECONDS);
    var _ = channel.closeFuture().addListener(_ -> checks.cancel(false));
  }

  private boolean isStillTrusted() {
    var now = current.get();
    if (now.equals(checkedBy) || !handshakeFuture().isSuccess()) {
      return true;
    }
    checkedBy = now;
    return now.trusts(engine().getSession());
  }
}
