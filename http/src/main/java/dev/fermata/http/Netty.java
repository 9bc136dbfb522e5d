package dev.fermata.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.security.Security;

/** Netty's event loops and the sockets that fit them: epoll where there is one, and else NIO. */
public final class Netty {
  private static final ChannelFactory<SocketChannel> SOCKETS =
      Epoll.isAvailable() ? EpollSocketChannel::new : NioSocketChannel::new;

  /**
   * How long the JDK remembers a lookup or its failure. Its own 30 s and 10 s would hide a peer
   * that has moved. This only spares the name server a query for each of many new connections.
   */
  private static final String NAME_CACHE_SECONDS = "1";

  private static final AddressResolverGroup<InetSocketAddress> RESOLVERS =
      new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
          return new SystemResolver(loop).asAddressResolver();
        }
      };

  private Netty() {}

  /** Makes the whole process notice soon when a name changes. Call it before the first lookup. */
  public static void cacheNamesBriefly() {
    Security.setProperty("networkaddress.cache.ttl", NAME_CACHE_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", NAME_CACHE_SECONDS);
  }

  /** Each loop's thread starts with its first task. */
  public static EventLoopGroup eventLoops(String name, int count) {
    var handlers = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), handlers);
  }

  public static boolean usesEpoll(EventLoop loop) {
    return loop instanceof IoEventLoop io && io.isIoType(EpollIoHandler.class);
  }

  /** For connecting from one of the {@link #eventLoops}. It resolves names without blocking. */
  public static Bootstrap client(EventLoop loop) {
    return new Bootstrap().group(loop).channelFactory(SOCKETS).resolver(RESOLVERS);
  }

  /** Resolves names as {@link #client} does. */
  public static AddressResolver<InetSocketAddress> resolver(EventLoop loop) {
    return RESOLVERS.getResolver(loop);
  }

  /** Closes a socket, bypassing any handler that would first wait for a write. */
  static void closeAtOnce(Channel channel) {
    var first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }

  /** Makes the sockets on which this loop can listen. */
  public static ChannelFactory<ServerChannel> listeners(EventLoop loop) {
    return usesEpoll(loop) ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
  }
}
