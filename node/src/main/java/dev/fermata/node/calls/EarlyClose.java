package dev.fermata.node.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/**
 * Asks TCP whether a service that has hung up did so before a request reached it, as happens when
 * its listen queue was full or a connection was idle. It did if its FIN acknowledges no byte of the
 * request, and its machine then answers those bytes with a reset: so the socket was closed, and not
 * just shut for writing. See journal/bugs/busy-service-loses-a-call.md.
 */
final class EarlyClose {
  /** Netty's own {@code tcpInfo} ends before Linux's {@code tcpi_bytes_acked}. */
  private static final int BYTES_ACKED_AT = 120;

  private static final ChannelOption<ByteBuffer> INFO =
      new RawUnixChannelOption("TCP_INFO_BYTES", 6, 11, BYTES_ACKED_AT + Long.BYTES);

  private static final ChannelOption<Integer> ERROR =
      new IntegerUnixChannelOption("SO_ERROR", 1, 4);

  /** {@code EPIPE}, which Linux gives for a reset only if that follows a FIN. */
  private static final int RESET_AFTER_FIN = 32;

  private static final int CLOSE_WAIT = 8;
  private static final int POLL_MILLIS = 10;

  private final EpollSocketChannel socket;

  /** The SYN counts as a byte. */
  private long sentBytes = 1;

  private long bytesBeforeRequest;

  /** For a connection without TLS that has sent nothing. */
  EarlyClose(EpollSocketChannel socket) {
    this.socket = socket;
    socket.config().setAllowHalfClosure(true);
  }

  void sendsRequest(long bytes) {
    bytesBeforeRequest = sentBytes;
    sentBytes += bytes;
  }

  /** After the service's FIN, says whether it is proven that it never got the last request. */
  void judge(Consumer<Boolean> neverArrived) {
    if (!socket.isOpen()) {
      neverArrived.accept(false);
      return;
    }
    try {
      var info = socket.config().getOption(INFO).order(ByteOrder.nativeOrder());
      if (info.getLong(BYTES_ACKED_AT) != bytesBeforeRequest) {
        neverArrived.accept(false);
      } else if (info.get(0) == CLOSE_WAIT) {
        var _ = socket.eventLoop().schedule(() -> judge(neverArrived), POLL_MILLIS, MILLISECONDS);
      } else {
        neverArrived.accept(socket.config().getOption(ERROR) == RESET_AFTER_FIN);
      }
    } catch (ChannelException unsupported) {
      neverArrived.accept(false);
    }
  }
}
