package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.schema.Repeat;
import dev.fermata.http.Netty;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Wherever a repeat waits for two seconds, it is dropped unsent. {@link OddServicesTest} has the
 * waits for a connection and for an access token.
 */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LateSendsTest {
  private static final int WAIT_MILLIS = 2_000;
  private static final Responded DONE = new Responded(204, ByteString.EMPTY);

  private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();
  private final HttpCallTransport overOneSocket =
      new HttpCallTransport(loop, ServiceCredentials.NONE, 1);
  private final List<String> arrived = new CopyOnWriteArrayList<>();

  @AfterEach
  void close() {
    threads.close();
  }

  @Test
  void forAStream() {
    var streamIsTaken = new CompletableFuture<Void>();
    var url =
        serve(
            new Http2Settings().maxConcurrentStreams(1),
            (context, request) -> {
              streamIsTaken.complete(null);
              loop.after(WAIT_MILLIS, () -> answer(context, request));
            });
    var first = send(post(url, "first", 2));
    streamIsTaken.join();

    assertThat(repeat(url, "late", 2).join()).isEqualTo(Broken.STALE);
    assertThat(first.join()).isEqualTo(DONE);
    assertThat(arrived).containsExactly("/first");
  }

  @Test
  void forAWindow() {
    var windowIsFull = new CompletableFuture<Void>();
    var url =
        serve(
            new Http2Settings(),
            (context, request) -> {
              windowIsFull.complete(null);
              loop.after(
                  WAIT_MILLIS,
                  () -> {
                    var _ = context.writeAndFlush(new DefaultHttp2WindowUpdateFrame(1 << 20));
                    answer(context, request);
                  });
            });
    var large = send(post(url, "large", Http2CodecUtil.DEFAULT_WINDOW_SIZE));
    windowIsFull.join();

    assertThat(repeat(url, "late", 2).join()).isEqualTo(Broken.STALE);
    assertThat(large.join()).isEqualTo(DONE);
    assertThat(arrived).containsExactly("/large");
  }

  @Test
  void forAName() {
    var slow =
        new InetNameResolver(loop.thread()) {
          @Override
          protected void doResolve(String host, Promise<InetAddress> address) {
            throw new UnsupportedOperationException();
          }

          @Override
          protected void doResolveAll(String host, Promise<List<InetAddress>> all) {
            loop.after(
                WAIT_MILLIS, () -> all.trySuccess(List.of(InetAddress.getLoopbackAddress())));
          }
        };
    var url = serve(new Http2Settings(), LateSendsTest::answer).replace("127.0.0.1", "desk.test");
    var target = Target.parse(url);
    var connector = new Connector(loop, slow.asAddressResolver());
    var pool =
        new ConnectionPool(
            new Endpoint(target), connector, loop, new SocketBudget(9), new StreamLimit());
    var gate =
        new AnswerGate(
            loop, new MemoryBudget(Long.MAX_VALUE), new Spool(Path.of("")), new ArrivedAnswers());
    var headers = new RequestHeaders(target, List.of());
    var result = new CompletableFuture<Result>();
    var post = post(url, "late", 2);
    loop.execute(
        () ->
            pool.send(
                new PendingCall(
                    post,
                    Repeat.getDefaultInstance(),
                    loop.millis(),
                    headers,
                    loop,
                    gate,
                    result::complete)));

    assertThat(result.join()).isEqualTo(Broken.STALE);
    assertThat(arrived).isEmpty();
  }

  /** RFC 9113, 8.1: that is how a server stops a request which it has already answered. */
  @Test
  void aResetWithoutAnErrorCausesARepeatOnlyIfTheResponseWasNotWhole() {
    var url =
        serve(
            new Http2Settings(),
            (context, request) -> {
              if (request.headers().path().toString().equals("/answered")) {
                answer(context, request);
              }
              var _ =
                  context.writeAndFlush(
                      new DefaultHttp2ResetFrame(Http2Error.NO_ERROR).stream(request.stream()));
            });

    assertThat(send(post(url, "answered", 1 << 20)).join()).isEqualTo(DONE);
    assertThat(send(post(url, "dropped", 1 << 20)).join())
        .isEqualTo(new Broken("the stream was reset with error 0"));
  }

  private CompletableFuture<Result> send(Post post) {
    var result = new CompletableFuture<Result>();
    loop.execute(() -> overOneSocket.send(post, result::complete));
    return result;
  }

  private CompletableFuture<Result> repeat(String url, String operation, int bytes) {
    var result = new CompletableFuture<Result>();
    loop.execute(
        () ->
            overOneSocket.repeat(
                post(url, operation, bytes), Repeat.getDefaultInstance(), result::complete));
    return result;
  }

  private static Post post(String url, String operation, int bytes) {
    var body = ByteString.copyFrom(new byte[bytes]);
    return new Post("desk", url, operation, "w", "key", "token", "", body, 0);
  }

  private static void answer(ChannelHandlerContext context, Http2HeadersFrame request) {
    var end = new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("204"), true);
    var _ = context.writeAndFlush(end.stream(request.stream()));
  }

  /** Starts a server that widens no window unless it is told to. */
  private String serve(
      Http2Settings settings, BiConsumer<ChannelHandlerContext, Http2HeadersFrame> onRequest) {
    var frames =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel socket) {
            socket
                .pipeline()
                .addLast(
                    Http2FrameCodecBuilder.forServer().initialSettings(settings).build(),
                    new SimpleChannelInboundHandler<Object>() {
                      @Override
                      protected void channelRead0(ChannelHandlerContext context, Object frame) {
                        if (frame instanceof Http2HeadersFrame request) {
                          arrived.add(request.headers().path().toString());
                          onRequest.accept(context, request);
                        }
                      }

                      @Override
                      public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {}
                    });
          }
        };
    var server =
        new ServerBootstrap()
            .group(loop.thread())
            .channelFactory(Netty.listeners(loop.thread()))
            .childHandler(frames)
            .bind("127.0.0.1", 0)
            .syncUninterruptibly();
    return "h2c://127.0.0.1:" + ((InetSocketAddress) server.channel().localAddress()).getPort();
  }
}
