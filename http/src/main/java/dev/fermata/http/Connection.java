package dev.fermata.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/** One client's connection to a {@link Server}, and the memory that the client makes it hold. */
final class Connection {
  /** A request that is still arriving holds its headers and a few objects. */
  private static final int UNFINISHED_REQUEST_BYTES = 2 << 10;

  private final Server server;
  private final Channel channel;
  private long heldBytes;

  Connection(Server server, Channel channel) {
    this.server = server;
    this.channel = channel;
  }

  Request.Handler handler() {
    return server.handler;
  }

  ConnectionLoop loop() {
    return server.loop;
  }

  Server.Limits limits() {
    return server.limits;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Whether this connection holds over half of the memory allowed for all of its server's. */
  boolean isFull() {
    return heldBytes > server.limits.maxHeldBytes() / 2;
  }

  /** Counts bytes of a response until their write has succeeded or failed. */
  void holdUntil(ChannelFuture written, long bytes) {
    hold(bytes);
    var _ = written.addListener(_ -> hold(-bytes));
  }

  /** Starts the deadline for the remainder of a request that has begun to arrive. */
  Deadlines.Deadline startDeadline(Runnable ifLate) {
    hold(UNFINISHED_REQUEST_BYTES);
    return server.deadlines.start(
        () -> {
          report(Server.Abuse.SLOW_REQUEST, "a request did not arrive in time");
          ifLate.run();
        },
        () -> hold(-UNFINISHED_REQUEST_BYTES));
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    server.held(this, bytes);
  }

  void report(Server.Abuse abuse, String why) {
    server.report(abuse, channel, why);
  }

  /** Closes the socket at once, bypassing any handler that would first wait for a write. */
  void abort() {
    var _ = channel.pipeline().firstContext().close();
  }
}
