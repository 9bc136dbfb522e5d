package dev.fermata.node.loop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;

/**
 * Lets all that one turn says on an HTTP/2 connection share a write, where Vert.x would make a
 * system call for each message. It has no option for that, so this reaches for Netty's pipeline.
 */
public final class Flushes {
  private static final int MOST_GATHERED = 256;

  private Flushes() {}

  public static void gatherOn(HttpConnection connection) {
    if (connection.protocolVersion() != HttpVersion.HTTP_2) {
      return;
    }
    if (connection instanceof HttpServerConnection served) {
      gatherOn(served.channelHandlerContext());
    } else if (connection instanceof UnpooledHttpClientConnection dialled) {
      gatherOn(dialled.unwrap().channelHandlerContext());
    }
  }

  private static void gatherOn(ChannelHandlerContext context) {
    context.pipeline().addFirst(new FlushConsolidationHandler(MOST_GATHERED, true));
  }
}
