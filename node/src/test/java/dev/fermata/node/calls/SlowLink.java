package dev.fermata.node.calls;

import io.vertx.core.Vertx;
import io.vertx.core.net.NetSocket;

/** Passes bytes and closes on late, so that they can cross as they do between machines. */
final class SlowLink implements AutoCloseable {
  private static final long DELAY_MILLIS = 20;

  private final Vertx vertx = Vertx.vertx();

  /** Returns the port that leads to this one. */
  int to(int port) {
    var client = vertx.createNetClient();
    var server = vertx.createNetServer();
    server.connectHandler(
        near -> {
          near.pause();
          client
              .connect(port, "127.0.0.1")
              .onFailure(_ -> near.close())
              .onSuccess(
                  far -> {
                    carry(far, near);
                    carry(near, far);
                  });
        });
    return server.listen(0, "127.0.0.1").await().actualPort();
  }

  private void carry(NetSocket from, NetSocket to) {
    from.exceptionHandler(_ -> {})
        .handler(bytes -> vertx.setTimer(DELAY_MILLIS, _ -> to.write(bytes)))
        .endHandler(_ -> vertx.setTimer(DELAY_MILLIS, _ -> to.close()))
        .resume();
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
