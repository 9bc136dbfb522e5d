package dev.fermata.node.calls;

import dev.fermata.http.WriteBuffer;
import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * One connection to a service, and how long it can be trusted when idle. A request that crosses the
 * server's closing of an idle connection is lost, and a once call with it, so we hang up first.
 */
abstract sealed class ServiceConnection extends ChannelInboundHandlerAdapter
    permits Http1Connection, Http2Connection {
  /** For a server that does not say. The most impatient of the common ones, gunicorn, waits 2 s. */
  static final long TRUSTED_IDLE_MILLIS = 1_500;

  static final long MAX_IDLE_MILLIS = 30_000;

  /** Whoever hands calls to lines. */
  interface Owner {
    /** The line may have room, or be done. */
    void changed(ServiceConnection connection);

    void closed(ServiceConnection connection, String why);

    void offerAgain(PendingCall pendingCall);
  }

  final WriteBuffer writeBuffer;
  final Owner keeper;
  private final LaneLoop loop;
  private long trustedUntilMillis;

  ServiceConnection(Channel channel, LaneLoop loop, Owner keeper) {
    this.writeBuffer = new WriteBuffer(channel, loop);
    this.loop = loop;
    this.keeper = keeper;
    this.trustedUntilMillis = loop.millis() + Connector.CONNECT_MILLIS;
  }

  abstract boolean hasRoom();

  /** It will take no more calls. */
  abstract boolean isSpent();

  abstract boolean isIdle();

  abstract void send(PendingCall pendingCall);

  /** Gives up on the calls that are overdue. */
  abstract void expire(long nowMillis);

  abstract void hangUp();

  final boolean isDone(long nowMillis) {
    return isIdle() && (isSpent() || nowMillis > trustedUntilMillis);
  }

  /** The server has just spoken, and will keep the connection this much longer. */
  final void trustFor(long millis) {
    trustedUntilMillis = loop.millis() + millis;
    changed();
  }

  final void changed() {
    keeper.changed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    writeBuffer.hangUp();
    keeper.closed(this, String.valueOf(failure.getMessage()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    keeper.closed(this, "the connection was closed");
  }
}
