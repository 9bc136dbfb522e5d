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
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the connections that a {@link Port} has assigned to one thread. */
public final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final int IDLE_SECONDS = 600;

  /** How many new connections may wait for a full server, to take the places of others. */
  private static final int SPARE_SOCKETS = 16;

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
   * @param maxStrangers how many connections may be open on which no request has been {@linkplain
   *     Request#trust trusted}. With 0, all are trusted from the start
   */
  public record Limits(
      int maxSockets,
      long maxHeldBytes,
      long requestTimeoutMillis,
      int maxRapidResets,
      int maxStrangers) {
    /** For a server that asks for no credentials. */
    public Limits(
        int maxSockets, long maxHeldBytes, long requestTimeoutMillis, int maxRapidResets) {
      this(maxSockets, maxHeldBytes, requestTimeoutMillis, maxRapidResets, 0);
    }

    /** For clients that may be hostile. */
    public static Limits of(int maxSockets) {
      return of(
          maxSockets, Math.clamp(Runtime.getRuntime().maxMemory() / 16, 32 << 20, 256 << 20), 0);
    }

    /** The same, for a server that shares the heap with others. */
    public static Limits of(int maxSockets, long maxHeldBytes, int maxStrangers) {
      return new Limits(maxSockets, maxHeldBytes, 20_000, 1_000, maxStrangers);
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
    UNREAD_RESPONSES,
    TOO_MANY_STRANGERS,
    TOO_MANY_CONNECTIONS
  }

  final ConnectionLoop loop;
  final Request.Handler handler;
  final Limits limits;
  final Deadlines deadlines;
  final LargeResponses largeResponses;

  private final @Nullable Supplier<SslHandler> tls;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Strangers strangers;
  private final Callers callers = new Callers();

  /** Those that came to a full server. Each may stay until it has shown whose it is. */
  private final Strangers applicants = new Strangers(SPARE_SOCKETS / 2);

  /** The open sockets, with those that this thread has not seen yet. */
  private final AtomicInteger sockets = new AtomicInteger();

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
    this.largeResponses = new LargeResponses(limits);
    this.strangers = new Strangers(limits.maxStrangers());
  }

  /** May be called from any thread. */
  void take(Channel channel) {
    // Counted here, since connections would pile up without limit while the thread is busy.
    if (sockets.incrementAndGet() - SPARE_SOCKETS > limits.maxSockets()) {
      sockets.decrementAndGet();
      channel.unsafe().closeForcibly();
      return;
    }
    loop.thread().execute(() -> loop.run(() -> admit(channel)));
  }

  private void admit(Channel channel) {
    var pipeline = channel.pipeline().addLast(LAST, new Last());
    // On its own thread a channel is registered at once, and is read only after this task.
    if (!loop.thread().register(channel).isSuccess()) {
      sockets.decrementAndGet();
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> sockets.decrementAndGet());
    boolean applies = isFull() && !strangers.closeOne();
    if (!sendsAtOnce(channel) || (applies && callers.isEmpty())) {
      var _ = channel.close();
      return;
    }
    if (tls != null) {
      pipeline.addFirst(tls.get());
    }
    pipeline.addFirst(new IdleStateHandler(0, 0, IDLE_SECONDS));
    if (applies ? applicants.add(channel) : limits.maxStrangers() > 0 && strangers.add(channel)) {
      handler.gaveUp(Abuse.TOO_MANY_STRANGERS);
    }
    serve(channel, next -> pipeline.addBefore(LAST, null, next));
  }

  /** Closes every connection, whatever it waits for. Call it on the server's own thread. */
  public void closeConnections() {
    List.copyOf(connections).forEach(Connection::close);
  }

  private boolean isFull() {
    return connections.size() - applicants.size() >= limits.maxSockets();
  }

  boolean isTrusted(Channel channel) {
    return !strangers.contains(channel) && !applicants.contains(channel);
  }

  /** See {@link Request#trust}. */
  boolean trust(Channel channel, Object caller) {
    if (applicants.contains(channel) && isFull()) {
      handler.gaveUp(Abuse.TOO_MANY_CONNECTIONS);
      if (!callers.makeRoomFor(caller)) {
        return false;
      }
    }
    applicants.remove(channel);
    strangers.remove(channel);
    callers.add(caller, channel);
    return true;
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
   * Whether the limit is passed by half. Connections are shed only after the current turn, in which
   * many of them may grow, so this stops them meanwhile.
   */
  boolean isOverfull() {
    return heldByOthers() > limits.maxHeldBytes() / 2 * 3;
  }

  /**
   * Returns the bytes held without the largest connection, since one response may exceed the limit.
   */
  private long heldByOthers() {
    return heldBytes - (largest == null ? 0 : largest.heldBytes());
  }

  /**
   * Closes connections until a quarter of the limit is free, so that this sort is seldom needed.
   * Those of strangers go first.
   */
  private void shed() {
    sheddingIsDue = false;
    long excess = heldByOthers() - limits.maxHeldBytes() / 4 * 3;
    var largestFirst = Comparator.comparingLong(Connection::heldBytes).reversed();
    var holders =
        connections.stream()
            .filter(connection -> connection.heldBytes() > 0)
            .sorted(largestFirst)
            .skip(1)
            .sorted(Comparator.comparing(Connection::isTrusted));
    for (var connection : holders.toList()) {
      if (excess <= 0) {
        break;
      }
      excess -= connection.heldBytes();
      connection.shed();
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
