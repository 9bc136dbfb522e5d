package dev.fermata.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the connections that a {@link Port} has assigned to one thread. */
public final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final int IDLE_SECONDS = 600;

  /** The name of the handler that stays last in the pipeline, whatever the protocol. */
  private static final String LAST = "last";

  private static final long NANOS_BETWEEN_REPORTS = SECONDS.toNanos(10);

  /**
   * The limits on what clients can make a server hold or do.
   *
   * @param maxSockets connections beyond this are closed, which leaves descriptors for the disk
   * @param maxHeldBytes the memory for unread responses and unfinished requests. Beyond it, the
   *     connections that hold most are closed
   * @param requestTimeoutMillis how long a request may stall between its first byte and its last
   * @param maxRapidResets how many new HTTP/2 streams one connection may reset in ten seconds
   */
  public record Limits(
      int maxSockets, long maxHeldBytes, long requestTimeoutMillis, int maxRapidResets) {
    /** For clients that may be hostile. */
    public static Limits of(int maxSockets) {
      long heldBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 32 << 20, 256 << 20);
      return new Limits(maxSockets, heldBytes, 20_000, 1_000);
    }

    /** For a stub, whose callers cancel calls by the thousand and are frozen by tests. */
    public static Limits lenient(int maxSockets) {
      return new Limits(maxSockets, 1L << 30, 600_000, Integer.MAX_VALUE);
    }
  }

  /** Why a server gave up on a request or a connection. */
  public enum Abuse {
    PROTOCOL,
    SLOW_REQUEST,
    UNREAD_RESPONSES
  }

  final ConnectionLoop loop;
  final Request.Handler handler;
  final Limits limits;
  final Deadlines deadlines;

  private final @Nullable Supplier<SslHandler> tls;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private long heldBytes;
  private @Nullable Connection largest;
  private boolean sheddingIsDue;
  private long nextReportAtNanos = System.nanoTime();

  /** Creates a server, which is idle until a port assigns connections to it. */
  public Server(
      ConnectionLoop loop,
      Request.Handler handler,
      @Nullable Supplier<SslHandler> tls,
      Limits limits) {
    this.loop = loop;
    this.handler = handler;
    this.tls = tls;
    this.limits = limits;
    this.deadlines = new Deadlines(loop, limits.requestTimeoutMillis());
  }

  /** May be called from any thread. */
  void take(Channel channel) {
    loop.thread().execute(() -> loop.run(() -> admit(channel)));
  }

  private void admit(Channel channel) {
    var pipeline = channel.pipeline().addLast(LAST, new Last());
    // On its own thread a channel is registered at once, and is read only after this task.
    if (!loop.thread().register(channel).isSuccess()) {
      return;
    }
    if (connections.size() >= limits.maxSockets() || !sendsAtOnce(channel)) {
      var _ = channel.close();
      return;
    }
    if (tls != null) {
      pipeline.addFirst(tls.get());
    }
    pipeline.addFirst(new IdleStateHandler(0, 0, IDLE_SECONDS));
    serve(channel, next -> pipeline.addBefore(LAST, null, next));
  }

  /** Serves a connection in whichever version of HTTP the client begins with. */
  void serve(Channel channel, Consumer<ChannelHandler> add) {
    var connection = new Connection(this, channel);
    connections.add(connection);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(connection));
    var writeBuffer = new WriteBuffer(channel, loop, connection::holdUntil);
    add.accept(
        new ProtocolDetector(
            () -> add.accept(Http2Handler.of(connection)),
            () -> add.accept(new Http1Handler(writeBuffer, connection, tls == null))));
  }

  void held(Connection connection, long moreBytes) {
    heldBytes += moreBytes;
    if (largest == null || connection.heldBytes() > largest.heldBytes()) {
      largest = connection;
    }
    if (heldByOthers() > limits.maxHeldBytes() && !sheddingIsDue) {
      sheddingIsDue = true;
      // As a task of its own, since closing a connection calls back into its requests.
      loop.thread().execute(() -> loop.run(this::shed));
    }
  }

  /**
   * Returns the bytes held without the largest connection, since one response may exceed the limit.
   */
  private long heldByOthers() {
    return heldBytes - (largest == null ? 0 : largest.heldBytes());
  }

  /**
   * Closes connections until a quarter of the limit is free, so that this sort is seldom needed.
   */
  private void shed() {
    sheddingIsDue = false;
    long excess = heldByOthers() - limits.maxHeldBytes() / 4 * 3;
    var largestFirst = Comparator.comparingLong(Connection::heldBytes).reversed();
    for (var connection : connections.stream().sorted(largestFirst).skip(1).toList()) {
      if (excess <= 0 || connection.heldBytes() == 0) {
        break;
      }
      excess -= connection.heldBytes();
      connection.report(
          Abuse.UNREAD_RESPONSES,
          "its unread responses and unfinished requests held " + connection.heldBytes() + " bytes");
      connection.abort();
    }
  }

  void report(Abuse abuse, Channel channel, String why) {
    handler.gaveUp(abuse);
    if (System.nanoTime() - nextReportAtNanos >= 0) {
      nextReportAtNanos = System.nanoTime() + NANOS_BETWEEN_REPORTS;
      LOG.warn("Gave up on the HTTP client {}: {}", channel.remoteAddress(), why);
    }
  }

  private static boolean sendsAtOnce(Channel channel) {
    try {
      return channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    } catch (ChannelException alreadyGone) {
      return false;
    }
  }

  /** Closes a connection that is idle or has failed. */
  private final class Last extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
      var _ = context.close();
      var failure =
          thrown instanceof DecoderException && thrown.getCause() != null
              ? thrown.getCause()
              : thrown;
      if (failure instanceof Error fatal) {
        loop.run(
            () -> {
              throw fatal;
            });
      } else if (!(failure instanceof IOException)) {
        LOG.warn("An HTTP exchange failed", failure);
      }
    }
  }
}
