package dev.fermata.node.calls;

import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_1_1;
import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_2;
import static java.net.InetSocketAddress.createUnresolved;
import static java.util.Objects.requireNonNullElse;

import dev.fermata.http.Netty;
import dev.fermata.node.loop.LaneLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.resolver.AddressResolver;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to services. */
final class Connector {
  static final int CONNECT_MILLIS = 10_000;

  /** TCP probes a quiet HTTP/2 connection, and so closes it 10 s after its server has vanished. */
  private static final int PROBE_SECONDS = 2;

  private static final int PROBES = 4;

  /**
   * An unshared connection holds up only its own call, so that may outlast a cut of two minutes.
   */
  private static final int SERIAL_PROBE_SECONDS = 15;

  private static final int SERIAL_PROBES = 7;

  /** Receives the result of one connection attempt, on the lane's thread. */
  interface Listener {
    /** A secure server that was offered HTTP/2 may have chosen HTTP/1.1. */
    void connected(Channel channel, boolean multiplexed);

    void refused(String why);

    /** Whether a secure server is offered HTTP/2 only if it does not agree to HTTP/1.1. */
    default boolean prefersHttp1() {
      return false;
    }

    /** The server has said that it has no HTTP/1.1. A handshake that only broke says nothing. */
    default void declinedHttp1() {}
  }

  /** The handler until the connection is established. It closes the channel on any failure. */
  @ChannelHandler.Sharable
  private static final class CloseOnFailure extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      var _ = context.close();
    }
  }

  private final LaneLoop loop;
  private final AddressResolver<InetSocketAddress> resolver;
  private final Bootstrap bootstrap;
  private @Nullable CompletableFuture<ServiceTls> trust;

  Connector(LaneLoop loop) {
    this(loop, Netty.resolver(loop.thread()));
  }

  Connector(LaneLoop loop, AddressResolver<InetSocketAddress> resolver) {
    this.loop = loop;
    this.resolver = resolver;
    this.bootstrap =
        Netty.client(loop.thread())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            // Closing drops what is unsent. The kernel would otherwise deliver a call long after it
            // was given up, or after this process has died.
            .option(ChannelOption.SO_LINGER, 0)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(new CloseOnFailure());
    if (Netty.usesEpoll(loop.thread())) {
      bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, SendTimeout.UNACKNOWLEDGED_MILLIS);
    }
  }

  void dial(Endpoint endpoint, Listener listener) {
    if (!endpoint.origin().secure() || endpoint.tls() != null) {
      new Attempt(endpoint, endpoint.tls(), listener).resolve();
      return;
    }
    var _ =
        trust()
            .whenCompleteAsync(
                (loaded, failure) -> {
                  if (failure != null) {
                    listener.refused(String.valueOf(failure.getMessage()));
                  } else {
                    new Attempt(endpoint, loaded, listener).resolve();
                  }
                },
                loop);
  }

  /** The steps of one connection: its address, TCP, a proxy's tunnel, and TLS. */
  private final class Attempt {
    private final Endpoint endpoint;
    private final Target origin;
    private final @Nullable ServiceTls tls;
    private final Listener listener;
    private boolean withholdsHttp2;

    Attempt(Endpoint endpoint, @Nullable ServiceTls tls, Listener listener) {
      this.endpoint = endpoint;
      this.origin = endpoint.origin();
      this.tls = tls;
      this.withholdsHttp2 = origin.multiplexed() && listener.prefersHttp1();
      this.listener = listener;
    }

    void resolve() {
      var proxy = endpoint.proxy();
      var name = proxy == null ? service() : createUnresolved(proxy.host(), proxy.port());
      var lookup = resolver.resolveAll(name);
      after(lookup, () -> connect(lookup.getNow()), this::refuse);
    }

    private InetSocketAddress service() {
      return createUnresolved(origin.host(), origin.port());
    }

    /** Tries the addresses in turn. */
    private void connect(List<InetSocketAddress> addresses) {
      var others = addresses.subList(1, addresses.size());
      Consumer<Throwable> failed = others.isEmpty() ? this::refuse : _ -> connect(others);
      var proxy = endpoint.proxy();
      if (proxy == null || endpoint.forwarder() != null) {
        var tcp = bootstrap.connect(addresses.getFirst());
        after(tcp, () -> secure(tcp.channel()), failed);
      } else {
        connectThrough(proxy.tunnel(addresses.getFirst()), failed);
      }
    }

    /** The proxy resolves the service's name, which may be known only there. */
    private void connectThrough(ProxyHandler tunnel, Consumer<Throwable> unreachable) {
      var handlers =
          new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
              channel.pipeline().addLast(tunnel, new CloseOnFailure());
            }
          };
      var tcp = bootstrap.clone().disableResolver().handler(handlers).connect(service());
      after(
          tcp,
          () -> after(tunnel.connectFuture(), () -> secure(tcp.channel()), this::refuse),
          unreachable);
    }

    private void secure(Channel channel) {
      if (tls == null || !channel.isActive()) {
        handOver(channel, endpoint, origin.multiplexed(), listener);
        return;
      }
      var context = withholdsHttp2 ? tls.serial() : tls.towards(origin);
      var handler = context.newHandler(channel.alloc(), origin.host(), origin.port());
      var pipeline = channel.pipeline();
      pipeline.addBefore(pipeline.context(CloseOnFailure.class).name(), null, handler);
      after(
          handler.handshakeFuture(),
          () -> negotiated(channel, handler.applicationProtocol()),
          withholdsHttp2 ? cause -> offerHttp2(channel, isRefusalOfProtocol(cause)) : this::refuse);
    }

    private void negotiated(Channel channel, @Nullable String protocol) {
      if (withholdsHttp2 && !HTTP_1_1.equals(protocol)) {
        offerHttp2(channel, true);
      } else {
        handOver(channel, endpoint, HTTP_2.equals(protocol), listener);
      }
    }

    /** The JDK gives the alert of RFC 7301 only as text. */
    private static boolean isRefusalOfProtocol(Throwable cause) {
      return String.valueOf(cause.getMessage())
          .toLowerCase(Locale.ROOT)
          .contains("no_application_protocol");
    }

    private void offerHttp2(Channel failed, boolean isDeclined) {
      var _ = failed.close();
      if (isDeclined) {
        listener.declinedHttp1();
      }
      withholdsHttp2 = false;
      resolve();
    }

    private void refuse(Throwable cause) {
      listener.refused(requireNonNullElse(cause.getMessage(), "the connection was closed"));
    }
  }

  private void after(Future<?> step, Runnable next, Consumer<Throwable> failed) {
    var _ =
        step.addListener(
            done -> {
              if (done.isSuccess()) {
                loop.run(next);
              } else {
                // A failure to create a socket is reported on another thread.
                loop.execute(() -> failed.accept(done.cause()));
              }
            });
  }

  private static void handOver(
      Channel channel, Endpoint endpoint, boolean multiplexed, Listener listener) {
    if (channel.isActive()) {
      channel.pipeline().remove(CloseOnFailure.class);
      if (channel instanceof EpollSocketChannel socket) {
        boolean shared = multiplexed && !endpoint.exclusive();
        channel.pipeline().addFirst(new SendTimeout(socket, shared));
        int seconds = shared ? PROBE_SECONDS : SERIAL_PROBE_SECONDS;
        socket
            .config()
            .setTcpKeepIdle(seconds)
            .setTcpKeepIntvl(seconds)
            .setTcpKeepCnt(shared ? PROBES : SERIAL_PROBES);
      }
      listener.connected(channel, multiplexed);
    } else {
      listener.refused("the connection was closed");
    }
  }

  /** Loads the JDK's certificates on first use, off the lane, because that is slow. */
  private CompletableFuture<ServiceTls> trust() {
    if (trust == null || trust.isCompletedExceptionally()) {
      trust = CompletableFuture.supplyAsync(ServiceTls::usual);
    }
    return trust;
  }
}
