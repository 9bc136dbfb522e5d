package dev.fermata.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections whose callers have not yet shown who they are. A new one always gets in,
 * and an old one of the address that has most is closed for it. So a flood displaces itself, and
 * not the callers at other addresses. It is used on the thread of its connections.
 */
public final class Strangers {
  /** The connections from one address, oldest first. */
  private static final class Source {
    final @Nullable InetAddress address;
    final SequencedSet<Channel> silent = new LinkedHashSet<>();
    final SequencedSet<Channel> speaking = new LinkedHashSet<>();

    Source(@Nullable InetAddress address) {
      this.address = address;
    }

    int size() {
      return silent.size() + speaking.size();
    }

    /** Takes from the larger kind, so a silent flood cannot end a handshake from its address. */
    Channel victim() {
      return (silent.size() > speaking.size() ? silent : speaking).getFirst();
    }
  }

  private final int most;
  private final Map<@Nullable InetAddress, Source> sources = new LinkedHashMap<>();
  private final Map<Channel, Source> sourceOf = new HashMap<>();

  /** Keeps at most so many connections. */
  public Strangers(int most) {
    this.most = most;
  }

  /** Returns the address of a connection's other end, if that is known. */
  public static @Nullable InetAddress addressOf(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null;
  }

  /** Counts a new connection until it is closed or removed. Returns whether it displaced one. */
  public boolean add(Channel channel) {
    boolean displaced = sourceOf.size() >= most && closeOne();
    var source = sources.computeIfAbsent(addressOf(channel), Source::new);
    source.silent.add(channel);
    sourceOf.put(channel, source);
    var thread = channel.eventLoop();
    channel.pipeline().addFirst(new FirstBytes());
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  // A connection moves to another thread only after it has been removed.
                  if (thread.inEventLoop()) {
                    remove(channel);
                  }
                });
    return displaced;
  }

  /** Stops counting a connection, whose caller is now known. */
  public void remove(Channel channel) {
    var source = sourceOf.remove(channel);
    if (source != null) {
      source.silent.remove(channel);
      source.speaking.remove(channel);
      if (source.size() == 0) {
        sources.remove(source.address);
      }
    }
  }

  int size() {
    return sourceOf.size();
  }

  boolean contains(Channel channel) {
    return sourceOf.containsKey(channel);
  }

  /** Closes one connection to make room. Returns false if there is none. */
  boolean closeOne() {
    if (sources.isEmpty()) {
      return false;
    }
    var victim = Collections.max(sources.values(), Comparator.comparingInt(Source::size)).victim();
    remove(victim);
    Netty.closeAtOnce(victim);
    return true;
  }

  private final class FirstBytes extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      var source = sourceOf.get(context.channel());
      if (source != null && source.silent.remove(context.channel())) {
        source.speaking.add(context.channel());
      }
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }
  }
}
