package dev.fermata.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on a port, and assigns connections to servers round-robin. */
public final class Port extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Port.class);
  private static final int BACKLOG = 4_096;

  private final List<Server> servers;
  private int next;

  private Port(List<Server> servers) {
    this.servers = servers;
  }

  /** Starts listening, and returns the bound address. The port closes when the threads end. */
  public static InetSocketAddress open(
      EventLoop acceptor, InetSocketAddress address, List<Server> servers) throws IOException {
    // A ServerBootstrap would choose each connection's thread itself.
    var bound =
        new Bootstrap()
            .group(acceptor)
            .channelFactory(Netty.listeners(acceptor))
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .handler(new Port(List.copyOf(servers)))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    servers.get(next).take((Channel) accepted);
    next = (next + 1) % servers.size();
  }

  /**
   * Pauses accepting for a second. The descriptors have probably run out, so a retry would spin.
   */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.warn("Cannot accept a connection, and will try again in a second: {}", failure.toString());
    var config = context.channel().config().setAutoRead(false);
    var _ = context.executor().schedule(() -> config.setAutoRead(true), 1, SECONDS);
  }
}
