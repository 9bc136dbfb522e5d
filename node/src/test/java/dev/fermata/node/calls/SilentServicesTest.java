package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.http.Netty;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls over HTTP/1.1 whose packets get no reply for a while. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentServicesTest {
  @ChannelHandler.Sharable
  private static final class Answering extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
      if (request.toString(ISO_8859_1).endsWith("\r\n\r\n")) {
        var _ = context.writeAndFlush(Unpooled.copiedBuffer("HTTP/1.1 204 OK\r\n\r\n", ISO_8859_1));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {}
  }

  private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();

  @AfterEach
  void close() {
    threads.close();
  }

  /** The node's sockets drop all that comes, such as the reset that a dead machine never sends. */
  @Test
  void aForgottenConnectionIsNoticedAndOneThatWasCutForAWhileGoesOn() throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    var leastTimeToLive = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
    try (var listener = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var target = Target.parse("http://127.0.0.1:" + listener.getLocalPort());
      var toForget = dial(target);
      var forgetting = listener.accept();
      var toCut = dial(target);
      try (var slow = listener.accept()) {
        var forgotten = call(target, toForget, false);
        var cut = call(target, toCut, true);
        for (var socket : List.of(forgetting, slow)) {
          Requests.readHead(socket);
          socket.getOutputStream().write("HTTP/1.1 204 OK\r\n".getBytes(ISO_8859_1));
        }
        Thread.sleep(1_000);
        toCut.config().setOption(leastTimeToLive, 255);
        toForget.config().setOption(leastTimeToLive, 255);
        forgetting.setSoLinger(true, 0);
        forgetting.close();
        Thread.sleep(1_000);
        toForget.config().setOption(leastTimeToLive, 0);

        assertThatThrownBy(() -> cut.get(32, SECONDS)).isInstanceOf(TimeoutException.class);
        toCut.config().setOption(leastTimeToLive, 0);
        slow.getOutputStream().write("\r\n".getBytes(ISO_8859_1));
        assertThat(cut.join()).isEqualTo(new Responded(204, ByteString.EMPTY));
        assertThat(forgotten.get(30, SECONDS)).isInstanceOf(Broken.class);
      }
    }
  }

  /** By then TCP's own probes would be a minute apart, and it takes two. */
  @Test
  void aLinkThatBreaksLongAfterTheWindowHasFilledIsNoticed() throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    try (var busy = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var target = Target.parse("http://127.0.0.1:" + busy.getLocalPort());
      var channel = dial(target);
      assumeThatCode(() -> channel.config().getOption(SendTimeout.MAX_BACKOFF))
          .doesNotThrowAnyException();
      var result =
          call(poolOf(target, channel), target, false, ByteString.copyFrom(new byte[16 << 20]));
      assertThatThrownBy(() -> result.get(32, SECONDS)).isInstanceOf(TimeoutException.class);

      channel.config().setOption(new IntegerUnixChannelOption("IP_MINTTL", 0, 21), 255);

      assertThat(result.get(70, SECONDS)).isInstanceOf(Broken.class);
    }
  }

  /** The listen queue fills between the node's handshakes and their requests. */
  @Test
  void aOnceCallWaitsForRoomAndAKeyedOneIsGivenUp() throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    var listener = listen();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    var target = Target.parse("http://127.0.0.1:" + port);
    var forOnce = dial(target);
    var forKeyed = dial(target);
    try (var first = new Socket("127.0.0.1", port);
        var second = new Socket("127.0.0.1", port)) {
      enqueue(first);
      enqueue(second);
      Thread.sleep(1_000); // The kernel may put off delivering those bytes.

      assertThat(call(target, forKeyed, false).join()).isInstanceOf(Broken.class);
      var once = call(target, forOnce, true);
      assertThatThrownBy(() -> once.get(1, SECONDS))
          .as("the once call still waits")
          .isInstanceOf(TimeoutException.class);

      listener.config().setAutoRead(true);
      assertThat(once.join()).isEqualTo(new Responded(204, ByteString.EMPTY));
    }
  }

  /** The service's machine keeps silent, or forgets the connection and answers with a reset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aOnceCallWhoseConnectionNeverGetsRoomIsUnsent(boolean forgotten) throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    var listener = listen();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    var target = Target.parse("http://127.0.0.1:" + port);
    var halfOpen = dial(target);
    try (var first = new Socket("127.0.0.1", port);
        var second = new Socket("127.0.0.1", port)) {
      enqueue(first);
      enqueue(second);
      Thread.sleep(1_000);

      var once = call(target, halfOpen, true);
      if (forgotten) {
        listener.close().sync();
      }
      assertThat(once.get(20, SECONDS))
          .matches(it -> it instanceof Broken broken && broken.unsent());
    }
  }

  /**
   * The service ends its side of an idle connection as a request comes, reads that all the same,
   * and closes. Its acknowledgement was delayed, and so is never sent.
   */
  @Test
  void aRequestThatCrossesTheEndOfAnIdleConnectionMayHaveBeenRead() throws Exception {
    try (var listener = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      var target = Target.parse("http://127.0.0.1:" + listener.getLocalPort());
      var pool = poolOf(target, dial(target));
      CompletableFuture<Result> crossing;
      try (var socket = listener.accept()) {
        var first = call(pool, target, false);
        Requests.readHead(socket);
        socket.getOutputStream().write("HTTP/1.1 204 OK\r\n\r\n".getBytes(ISO_8859_1));
        assertThat(first.join()).isInstanceOf(Responded.class);

        // The lane sends the request before it next looks at its sockets.
        var busy = new CompletableFuture<Void>();
        var ended = new CompletableFuture<Void>();
        loop.execute(
            () -> {
              busy.complete(null);
              ended.join();
            });
        busy.join();
        crossing = call(pool, target, false);
        socket.shutdownOutput();
        ended.complete(null);
        assertThat(socket.getInputStream().readNBytes(9)).asString().isEqualTo("POST /ask");
      }
      assertThat(((Broken) crossing.join()).unsent()).isFalse();
    }
  }

  /**
   * The service's machine drops the request until the service has hung up, which looks the same.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soOneThatMeetsAClosedSocketIsNotUnsent(boolean afterAnother) throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    assertThat(callWhileTheServiceHangsUp(afterAnother, Channel::close).unsent()).isFalse();
  }

  @Test
  void norIsOneThatItCanStillRead() throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    assertThat(callWhileTheServiceHangsUp(false, EpollSocketChannel::shutdownOutput).unsent())
        .isFalse();
  }

  /** A reset alone could also come from a service that has read the request and died. */
  @Test
  void norIsOneThatOnlyMeetsAReset() throws Exception {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    Function<EpollSocketChannel, ChannelFuture> reset =
        socket -> {
          socket.config().setSoLinger(0);
          return socket.close();
        };
    assertThat(callWhileTheServiceHangsUp(false, reset).unsent()).isFalse();
  }

  private Broken callWhileTheServiceHangsUp(
      boolean afterAnother, Function<EpollSocketChannel, ChannelFuture> hangUp) throws Exception {
    var leastTimeToLive = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
    var accepted = new CompletableFuture<EpollSocketChannel>();
    var listener =
        new ServerBootstrap()
            .group(loop.thread())
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel socket) {
                    socket.pipeline().addLast(new Answering());
                    accepted.complete(socket);
                  }
                })
            .bind("127.0.0.1", 0)
            .sync()
            .channel();
    var target =
        Target.parse("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    var pool = poolOf(target, dial(target));
    var socket = accepted.join();
    if (afterAnother) {
      assertThat(call(pool, target, false).join()).isInstanceOf(Responded.class);
    }
    socket.config().setOption(leastTimeToLive, 255);
    // A once call would leave on neither connection.
    var result = call(pool, target, false);
    Thread.sleep(100);
    // All in one task, so that the next copy of the request finds the service gone.
    loop.execute(
        () -> {
          socket.config().setOption(leastTimeToLive, 0);
          var _ = hangUp.apply(socket);
        });
    return (Broken) result.join();
  }

  /** Its queue holds two connections. Each enters it only with its first bytes. */
  private Channel listen() {
    return new ServerBootstrap()
        .group(loop.thread())
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_BACKLOG, 1)
        .option(ChannelOption.AUTO_READ, false)
        .option(EpollChannelOption.TCP_DEFER_ACCEPT, 120)
        .childHandler(new Answering())
        .bind("127.0.0.1", 0)
        .syncUninterruptibly()
        .channel();
  }

  private static void enqueue(Socket socket) throws IOException {
    socket.getOutputStream().write('?');
  }

  private Channel dial(Target target) {
    var connected = new CompletableFuture<Channel>();
    var listener =
        new Connector.Listener() {
          @Override
          public void connected(Channel channel, boolean multiplexed) {
            connected.complete(channel);
          }

          @Override
          public void refused(String why) {
            connected.completeExceptionally(new IOException(why));
          }
        };
    loop.execute(() -> new Connector(loop).dial(new Endpoint(target), listener));
    return connected.join();
  }

  private CompletableFuture<Result> call(Target target, Channel channel, boolean once) {
    return call(poolOf(target, channel), target, once);
  }

  /** A pool that has only this connection, and dials no other. */
  private ConnectionPool poolOf(Target target, Channel channel) {
    var pool =
        new ConnectionPool(
            new Endpoint(target),
            new Connector(loop),
            loop,
            new SocketBudget(Integer.MIN_VALUE),
            new StreamLimit());
    loop.execute(() -> pool.connected(channel, false));
    return pool;
  }

  private CompletableFuture<Result> call(ConnectionPool pool, Target target, boolean once) {
    return call(pool, target, once, ByteString.EMPTY);
  }

  private CompletableFuture<Result> call(
      ConnectionPool pool, Target target, boolean once, ByteString body) {
    var http = HttpOptions.getDefaultInstance();
    var post = new Post("desk", "", "ask", "w", "k", "t", "", body, 0, http, false, once);
    var headers = new RequestHeaders(target, List.of());
    var gate =
        new AnswerGate(
            loop, new MemoryBudget(Long.MAX_VALUE), new Spool(Path.of("")), new ArrivedAnswers());
    var result = new CompletableFuture<Result>();
    loop.execute(
        () -> pool.send(new PendingCall(post, null, 0, headers, loop, gate, result::complete)));
    return result;
  }
}
