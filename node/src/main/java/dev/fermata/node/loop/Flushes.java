package dev.fermata.node.loop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;

/**
 * Lets all that one turn says on an HTTP/2 connection share a write, where Vert.x would make a
 * system call for each message. It has no option for that, so this reaches for Netty's pipeline.
 */
public final class Flushes {
  private static final int MOST_GATHERED = 256;

  /** Netty visits every open stream whenever the write buffer crosses one of these marks. */
  private static final WriteBufferWaterMark ROOMY = new WriteBufferWaterMark(1 << 20, 4 << 20);

  private Flushes() {}

  public static void gatherOn(HttpConnection connection) {
    if (connection.protocolVersion() != HttpVersion.HTTP_2) {
      return;
    }
    if (connection instanceof HttpServerConnection served) {
      gatherOn(served.channelHandlerContext());
    }
  }

  private static void gatherOn(ChannelHandlerContext context) {
    context.channel().config().setWriteBufferWaterMark(ROOMY);
    context
        .pipeline()
        .addFirst(new FailedWrites(), new FlushConsolidationHandler(MOST_GATHERED, true));
  }
}
