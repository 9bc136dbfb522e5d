package dev.fermata.node.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Relaxes TCP's timeout where Linux would lose a once call only because its service is busy: while
 * the service has no room for more of a request, and while its listen queue may be full.
 */
final class SendTimeout extends ChannelOutboundHandlerAdapter {
  /**
   * A connection is closed when sent data stays unacknowledged this long. TCP backs off
   * exponentially, so after a long partition a connection could otherwise accept calls and deliver
   * none for two more minutes.
   */
  static final int UNACKNOWLEDGED_MILLIS = 10_000;

  /**
   * A full listen queue drops the end of a handshake and all data, which looks like a cut. Linux
   * keeps such a connection for a minute or two.
   */
  private static final int UNACCEPTED_MILLIS = 120_000;

  /** The longest pause before data is sent again, which Linux lets us set from 6.15 on. */
  private static final ChannelOption<Integer> MAX_BACKOFF =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", 6, 44);

  private static final int LEAST_MAX_BACKOFF_MILLIS = 1_000;
  private static final int USUAL_MAX_BACKOFF_MILLIS = 120_000;

  private static final int CHECK_MILLIS = 2_000;

  private final EpollSocketChannel socket;
  private final boolean multiplexed;
  private boolean watching;
  private int timeoutMillis = UNACKNOWLEDGED_MILLIS;
  private boolean awaitsAcceptance;

  SendTimeout(EpollSocketChannel socket, boolean multiplexed) {
    this.socket = socket;
    this.multiplexed = multiplexed;
  }

  /** Whether to wait long for the service's machine to acknowledge the next request. */
  void awaitAcceptance(boolean awaits) {
    awaitsAcceptance = awaits;
  }

  /** Whether a check has found that request unacknowledged. */
  boolean awaitsAcceptance() {
    return timeoutMillis == UNACCEPTED_MILLIS;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!watching) {
      checkLater();
    }
    context.flush();
  }

  private void checkLater() {
    watching = true;
    var _ = socket.eventLoop().schedule(this::check, CHECK_MILLIS, MILLISECONDS);
  }

  /** A service that accepts the connection at last may not wait long for the request. */
  private void limitBackoff(int millis) {
    try {
      socket.config().setOption(MAX_BACKOFF, millis);
    } catch (ChannelException _) {
      // An older kernel goes on doubling its pauses.
    }
  }

  private void check() {
    watching = false;
    if (!socket.isActive()) {
      return;
    }
    var tcp = socket.tcpInfo();
    // With a full window TCP sends only probes, and counts those that are unanswered.
    boolean isBusy = tcp.unacked() == 0 && tcp.backoff() > 0 && tcp.probes() <= 1;
    awaitsAcceptance &= tcp.unacked() > 0;
    // The timeout would also cut the keepalive probes short. After a flush, a check restores it.
    boolean onlyWaits = !multiplexed && tcp.unacked() == 0 && tcp.backoff() == 0;
    int wanted =
        isBusy || onlyWaits ? 0 : awaitsAcceptance ? UNACCEPTED_MILLIS : UNACKNOWLEDGED_MILLIS;
    if (wanted != timeoutMillis) {
      if (wanted == UNACCEPTED_MILLIS || timeoutMillis == UNACCEPTED_MILLIS) {
        limitBackoff(awaitsAcceptance ? LEAST_MAX_BACKOFF_MILLIS : USUAL_MAX_BACKOFF_MILLIS);
      }
      timeoutMillis = wanted;
      socket.config().setTcpUserTimeout(wanted);
    }
    // A window that has only just filled, or opened, shows no sign. Its last bytes are recent.
    if (tcp.unacked() > 0 || tcp.backoff() > 0 || tcp.lastDataSent() < CHECK_MILLIS) {
      checkLater();
    }
  }
}
