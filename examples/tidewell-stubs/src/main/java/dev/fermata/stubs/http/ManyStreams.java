package dev.fermata.stubs.http;

import io.netty.channel.WriteBufferWaterMark;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Fits an HTTP/2 connection for thousands of open streams. Netty visits every one of them whenever
 * the connection's window or write buffer fills or drains, and with the default of 64 KiB for each,
 * a busy connection does little else.
 */
public final class ManyStreams {
  public static final int WINDOW_BYTES = 16 << 20;

  private ManyStreams() {}

  /** Vert.x has no public setting for the write buffer of an HTTP/2 connection. */
  public static void widenWriteBuffer(HttpConnection connection) {
    if (connection instanceof ConnectionBase base) {
      var marks = new WriteBufferWaterMark(WINDOW_BYTES / 2, WINDOW_BYTES);
      base.channel().config().setWriteBufferWaterMark(marks);
    }
  }
}
