package dev.fermata.node.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Relaxes TCP's timeout where Linux would lose a once call only because its service is busy: while
 * the service has no room for more of a request.
 */
final class SendTimeout extends ChannelOutboundHandlerAdapter {
  /**
   * A connection is closed when sent data stays unacknowledged this long. TCP backs off
   * exponentially, so after a long partition a connection could otherwise accept calls and deliver
   * none for two more minutes.
   */
  static final int UNACKNOWLEDGED_MILLIS = 10_000;

  private static final int CHECK_MILLIS = 2_000;

  /** Linux has this from 6.15 on. Without it, probes of a full window come up to 120 s apart. */
  static final IntegerUnixChannelOption MAX_BACKOFF =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", 6, 44);

  private final EpollSocketChannel socket;
  private final boolean shared;
  private boolean watching;
  private int timeoutMillis = UNACKNOWLEDGED_MILLIS;

  SendTimeout(EpollSocketChannel socket, boolean shared) {
    this.socket = socket;
    this.shared = shared;
  }

  private void probeOften() {
    try {
      socket.config().setOption(MAX_BACKOFF, UNACKNOWLEDGED_MILLIS);
    } catch (ChannelException _) {
      // An older kernel notices a broken link later.
    }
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

  private void check() {
    watching = false;
    if (!socket.isActive()) {
      return;
    }
    var tcp = socket.tcpInfo();
    // With a full window TCP sends only probes, and counts those that are unanswered.
    boolean isBusy = tcp.unacked() == 0 && tcp.backoff() > 0 && tcp.probes() <= 1;
    if (isBusy) {
      probeOften();
    }
    // The timeout would also cut the keepalive probes short. After a flush, a check restores it.
    boolean onlyWaits = !shared && tcp.unacked() == 0 && tcp.backoff() == 0;
    int wanted = isBusy || onlyWaits ? 0 : UNACKNOWLEDGED_MILLIS;
    if (wanted != timeoutMillis) {
      timeoutMillis = wanted;
      socket.config().setTcpUserTimeout(wanted);
    }
    // A window that has only just filled, or opened, shows no sign. Its last bytes are recent.
    if (tcp.unacked() > 0 || tcp.backoff() > 0 || tcp.lastDataSent() < CHECK_MILLIS) {
      checkLater();
    }
  }
}
