package dev.fermata.node.transport;

import dev.fermata.http.Netty;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.security.Security;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on, and connects from, this node's own address. */
final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);

  /** The connect timeout. TCP would resend its SYN after this long, and back off from there. */
  private static final int CONNECT_MILLIS = 1_000;

  private static final long NANOS_BETWEEN_WARNINGS = 10_000_000_000L;
  private static final WriteBufferWaterMark COUNT_EVERY_BYTE = new WriteBufferWaterMark(1, 1);

  /** Name servers shuffle their answers, and a dialler that takes them in turn must miss none. */
  private static final Comparator<InetAddress> IPV4_FIRST =
      Comparator.comparing(
          InetAddress::getAddress,
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private final InetAddress own;
  private final Doorway doorway = new Doorway(Descriptors.forHandshakes());
  private final @Nullable Security security;
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  Sockets(InetAddress own, @Nullable Security security) {
    this.own = own;
    this.security = security;
  }

  void listen(EventLoop thread, int port, Supplier<ChannelHandler> handshake) throws IOException {
    var bound =
        new ServerBootstrap()
            .group(thread)
            .channelFactory(Netty.listeners(thread))
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, COUNT_EVERY_BYTE)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (doorway.enter(channel)) {
                      warnOf("a connection", new IOException("too many have not said hello"));
                    }
                    if (security != null) {
                      channel.pipeline().addLast(security.forIncomingPeer());
                    }
                    channel.pipeline().addLast(handshake.get());
                  }
                })
            .bind(own, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
  }

  /** Finds the addresses of a name that this node's own can connect to, in a fixed order. */
  void resolve(
      LaneLoop loop, Address name, Consumer<List<InetAddress>> found, Consumer<Throwable> failed) {
    var unresolved = InetSocketAddress.createUnresolved(name.host(), name.port());
    var lookup = Netty.resolver(loop.thread()).resolveAll(unresolved);
    Runnable report =
        () -> {
          if (!lookup.isSuccess()) {
            failed.accept(lookup.cause());
            return;
          }
          var addresses = lookup.getNow().stream().map(InetSocketAddress::getAddress);
          var usable = addresses.filter(this::isOfOwnFamily).distinct().sorted(IPV4_FIRST).toList();
          if (usable.isEmpty()) {
            failed.accept(
                new UnknownHostException(
                    "%s has no address of the same IP version as %s"
                        .formatted(name.host(), own.getHostAddress())));
          } else {
            found.accept(usable);
          }
        };
    var _ = lookup.addListener(_ -> loop.run(report));
  }

  private boolean isOfOwnFamily(InetAddress address) {
    return own.isAnyLocalAddress() || own.getAddress().length == address.getAddress().length;
  }

  /** Connects to one of a name's addresses. With TLS, the certificate must be for the name. */
  void connect(
      LaneLoop loop,
      Address to,
      InetAddress at,
      Consumer<Channel> connected,
      Consumer<Throwable> failed) {
    var connecting =
        Netty.client(loop.thread())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, COUNT_EVERY_BYTE)
            .handler(
                security == null
                    ? new ChannelInboundHandlerAdapter()
                    : security.forOutgoingPeer(to.host(), to.port()))
            .connect(
                new InetSocketAddress(at, to.port()),
                own.isAnyLocalAddress() ? null : new InetSocketAddress(own, 0));
    var _ =
        connecting.addListener(
            done -> {
              if (done.isSuccess()) {
                doorway.rememberPeerOf(connecting.channel());
                loop.run(() -> connected.accept(connecting.channel()));
              } else {
                // A failure to create the socket is reported on another thread.
                loop.execute(() -> failed.accept(done.cause()));
              }
            });
  }

  /** Stops counting a connection as a stranger's. */
  void admitted(Channel channel) {
    doorway.admitted(channel);
  }

  /** Logs a peer's protocol violation, at most once every ten seconds. */
  void warnOf(Object peer, Throwable why) {
    long now = System.nanoTime();
    long next = nextWarningNanos.get();
    if (now - next >= 0 && nextWarningNanos.compareAndSet(next, now + NANOS_BETWEEN_WARNINGS)) {
      LOG.warn("Refused {} at the peer port: {}", peer, why.getMessage());
    }
  }
}
