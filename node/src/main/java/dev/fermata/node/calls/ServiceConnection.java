package dev.fermata.node.calls;

import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;

/**
 * One connection to a service, with its idle timeout. A request sent just as the server closes an
 * idle connection is lost, and must be sent again. So the node closes idle connections before the
 * server would.
 */
abstract sealed class ServiceConnection extends ChannelInboundHandlerAdapter
    permits Http1Connection, Http2Connection {
  /** The idle timeout if the server names none. Gunicorn's 2 s is the shortest common default. */
  static final long DEFAULT_IDLE_MILLIS = 1_500;

  static final long MAX_IDLE_MILLIS = 30_000;

  /**
   * The least age at which a connection takes no more calls, so that they follow a change of DNS.
   * Up to half as much is added at random, so that a pool's connections do not all end together.
   */
  static final long RETIREMENT_MILLIS = 30_000;

  private static final long NOTICE_MILLIS = 1_000;

  /** The pool that assigns calls to connections. */
  interface Owner {
    /** Signals that the connection may have room for a call, or may be ready to close. */
    void changed(ServiceConnection connection);

    void closed(ServiceConnection connection, String why);

    /**
     * The server has sent its first settings on an exclusive HTTP/2 connection.
     *
     * @param takesEarlyRequests whether they allow all that a client may send before it has them
     */
    void greeted(ServiceConnection connection, boolean takesEarlyRequests);

    /** Takes back a call that the server did not process, to assign it again. */
    void offerAgain(PendingCall pendingCall);
  }

  final Owner owner;
  final LaneLoop loop;
  private long idleDeadlineMillis;
  private final long retiresAtMillis;
  private boolean retiresSoon;
  private boolean retired;
  private boolean closeNotified;

  ServiceConnection(LaneLoop loop, Owner owner) {
    this.loop = loop;
    this.owner = owner;
    this.idleDeadlineMillis = loop.millis() + Connector.CONNECT_MILLIS;
    this.retiresAtMillis =
        loop.millis() + RETIREMENT_MILLIS + loop.random().nextLong(RETIREMENT_MILLIS / 2);
  }

  final void retireIfOld(long nowMillis) {
    retired |= nowMillis >= retiresAtMillis;
    retiresSoon |= nowMillis + NOTICE_MILLIS >= retiresAtMillis;
  }

  final boolean retiresSoon() {
    return retiresSoon;
  }

  final boolean isRetired() {
    return retired;
  }

  abstract boolean hasRoom();

  /** Whether the connection accepts no more calls. */
  abstract boolean isSpent();

  abstract boolean isIdle();

  /** True once, when all calls would soon have to wait for the connection that replaces this. */
  boolean asksForSuccessor() {
    return false;
  }

  /** Prepares to carry this call. If that cannot be done at once, the connection has no room. */
  boolean getReadyFor(PendingCall pendingCall) {
    return true;
  }

  /** Throws an {@link IllegalArgumentException}, and sends nothing, if it cannot be encoded. */
  abstract void send(PendingCall pendingCall);

  /** Fails the calls that have timed out, or have been taken back. */
  abstract void expire(long nowMillis);

  abstract void hangUp();

  final boolean isDone() {
    return isIdle() && (isSpent() || loop.millis() > idleDeadlineMillis);
  }

  /** Restarts the idle timeout, after something was received from the server. */
  final void restartIdleTimeout(long millis) {
    idleDeadlineMillis = loop.millis() + millis;
    changed();
  }

  final void changed() {
    owner.changed(this);
  }

  /** Whether the server has said in TLS that it sends no more. */
  final boolean isCloseNotified() {
    return closeNotified;
  }

  /** A server that has ended TLS may keep its socket open until this end has done so too. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent close && close.isSuccess()) {
      closeNotified = true;
      hangUp();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    hangUp();
    owner.closed(this, String.valueOf(failure.getMessage()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    owner.closed(this, "the connection was closed");
  }
}
