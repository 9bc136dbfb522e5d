package dev.fermata.stubs.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Turns an HTTP/2 connection's failed writes into one close. Vert.x tells every open stream of
 * every failed write, so giving up a connection with thousands of each would stall its loop for
 * minutes. The close tells each stream once, and a write that succeeds promises no delivery anyway.
 */
final class FailedWrites extends ChannelOutboundHandlerAdapter {
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var told = promise.unvoid();
    var _ =
        context
            .write(message)
            .addListener(
                written -> {
                  told.trySuccess();
                  if (!written.isSuccess()) {
                    var _ = context.close();
                  }
                });
  }
}
