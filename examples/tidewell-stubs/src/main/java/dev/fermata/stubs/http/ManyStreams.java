package dev.fermata.stubs.http;

import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;

/**
 * Fits an HTTP/2 connection for thousands of open streams. Netty visits every one of them whenever
 * the connection's window or write buffer fills or drains, and with the default of 64 KiB for each,
 * a busy connection does little else. Vert.x has no public setting for the buffer.
 */
public final class ManyStreams {
  public static final int WINDOW_BYTES = 16 << 20;

  private static final int MESSAGES_A_WRITE = 64;

  private ManyStreams() {}

  public static void fit(HttpConnection connection) {
    if (connection instanceof UnpooledHttpClientConnection dialled) {
      fit(dialled.unwrap().channelHandlerContext().channel());
    }
  }

  private static void fit(Channel channel) {
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(WINDOW_BYTES / 2, WINDOW_BYTES));
    channel
        .pipeline()
        .addFirst(new FailedWrites(), new FlushConsolidationHandler(MESSAGES_A_WRITE, true));
  }
}
