package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.core.schema.Repeat;
import dev.fermata.http.Netty;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.Promise;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests calls to servers that have low limits, close early or break the rules of HTTP. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OddServicesTest {
  private static final ByteString BODY = ByteString.copyFromUtf8("{}");
  private static final String BELIEVED = "#believe-refusals";
  private static final Responded ECHO = new Responded(200, BODY);

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Threads threads = new Threads(1, failures::add);
  private final LaneLoop loop = threads.loops().getFirst();
  private final HttpCallTransport outside = new HttpCallTransport(loop, ServiceCredentials.NONE, 8);
  private final List<Channel> accepted = new CopyOnWriteArrayList<>();
  private final Vertx service = Vertx.vertx();

  @AfterEach
  void close() {
    assertThat(failures).isEmpty();
    threads.close();
    service.close().await();
  }

  private String serve(Http2Settings settings, Handler<HttpServerRequest> handler) {
    var server = service.createHttpServer(new HttpServerOptions().setInitialSettings(settings));
    server.exceptionHandler(_ -> {}).requestHandler(handler);
    return "h2c://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort();
  }

  /** Starts a server that sends these bytes in reply to anything, and closes the connection. */
  private String parrot(String scheme, String words) {
    var server = service.createNetServer();
    server.connectHandler(
        socket ->
            socket
                .exceptionHandler(_ -> {})
                .handler(_ -> socket.end(Buffer.buffer(words.getBytes(ISO_8859_1)))));
    return scheme + "://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort();
  }

  private static void echo(HttpServerRequest request) {
    request.body().onSuccess(request.response()::end);
  }

  private CompletableFuture<Result> call(String url, String operation, ByteString body) {
    return call(url, operation, body, 0);
  }

  private CompletableFuture<Result> call(
      String url, String operation, ByteString body, long timeoutMillis) {
    var post = new Post("odd", url, operation, "po-1", "key", "token", "", body, timeoutMillis);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, once -> assertThat(result.complete(once)).isTrue()));
    return result;
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 65_535, 1 << 30})
  void largeBodiesShareAnyWindow(int window) {
    var url = serve(new Http2Settings().setInitialWindowSize(window), OddServicesTest::echo);
    var bodies =
        IntStream.range(0, 40)
            .mapToObj(i -> ByteString.copyFromUtf8((i + ",").repeat(i * i * 200)))
            .toList();
    var calls = bodies.stream().map(body -> call(url, "echo", body)).toList();
    assertThat(calls.stream().map(CompletableFuture::join).toList())
        .isEqualTo(bodies.stream().map(body -> new Responded(200, body)).toList());
  }

  @Test
  void noCallIsLostToAServerWithFewStreamsAndNoHeaderTable() {
    var stingy = new Http2Settings().setMaxConcurrentStreams(2).setHeaderTableSize(0);
    var url = serve(stingy, OddServicesTest::echo);
    var calls = IntStream.range(0, 500).mapToObj(_ -> call(url, "echo", BODY)).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  @Test
  void aServerThatGoesAwayAnswersWhatItTookAndIsAskedNothingTwice() {
    var held = new CopyOnWriteArrayList<HttpServerRequest>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              held.add(request);
              if (held.size() == 2) {
                request.connection().goAway(0, (int) held.getFirst().streamId());
                held.getFirst().response().end("{}");
              } else if (held.size() > 2) {
                echo(request);
              }
            });
    var taken = call(url, "echo", BODY);
    var dropped = call(url, "echo", BODY);
    assertThat(taken.join()).isEqualTo(ECHO);
    assertThat(dropped.join()).isInstanceOf(Broken.class);
    assertThat(call(url, "echo", BODY).join()).isEqualTo(ECHO);
    assertThat(held).hasSize(3);
    assertThat(held.getLast().connection()).isNotSameAs(held.getFirst().connection());
  }

  /** So does nginx, after a thousand requests. */
  @Test
  void aServerThatTakesAThousandOnAConnectionLosesNone() {
    var url =
        serve(
            new Http2Settings(),
            request -> {
              if (request.streamId() == 2_001) {
                request.connection().goAway(0, 1_999);
              }
              if (request.streamId() <= 1_999) {
                echo(request);
              }
            });
    var calls = IntStream.range(0, 2_000).mapToObj(_ -> call(url, "echo", BODY)).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  /**
   * The server closes every connection in between, and the pause lets the empty pool be dropped.
   */
  @Test
  void aLowerLimitIsRememberedThroughAPause() throws InterruptedException {
    var connections = new CopyOnWriteArraySet<HttpConnection>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              connections.add(request.connection());
              if (request.streamId() == 799) {
                request.connection().goAway(0, 599);
              }
              if (request.streamId() <= 599) {
                echo(request);
              }
            });
    IntStream.range(0, 400)
        .mapToObj(_ -> call(url, "echo", BODY))
        .toList()
        .forEach(CompletableFuture::join);
    connections.forEach(HttpConnection::close);
    Thread.sleep(1_500);

    var calls = IntStream.range(0, 400).mapToObj(_ -> call(url, "echo", BODY)).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  @Test
  void aServerThatTakesOnlySoManyOnAConnectionLosesCallsOnlyOnce() {
    var url =
        serve(
            new Http2Settings(),
            request -> {
              if (request.streamId() == 799) {
                request.connection().goAway(0, 599);
              }
              if (request.streamId() <= 599) {
                echo(request);
              }
            });
    IntStream.range(0, 400)
        .mapToObj(_ -> call(url, "echo", BODY))
        .toList()
        .forEach(CompletableFuture::join);

    var calls = IntStream.range(0, 2_000).mapToObj(_ -> call(url, "echo", BODY)).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  @Test
  void aVeryLowLimitIsLearntWhenItRecurs() {
    var url =
        serve(
            new Http2Settings(),
            request -> {
              if (request.streamId() == 41) {
                request.connection().goAway(0, 39);
              }
              if (request.streamId() <= 39) {
                echo(request);
              }
            });
    for (int burst = 0; burst < 2; burst++) {
      IntStream.range(0, 30)
          .mapToObj(_ -> call(url, "echo", BODY))
          .toList()
          .forEach(CompletableFuture::join);
    }

    var calls = IntStream.range(0, 200).mapToObj(_ -> call(url, "echo", BODY)).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
  }

  @Test
  void aServerThatIsBelievedLosesNoCallByGoingAwayAndTakesEachOnce() {
    var taken = new CopyOnWriteArrayList<String>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              if (request.streamId() == 799) {
                request.connection().goAway(0, 599);
              }
              if (request.streamId() <= 599) {
                taken.add(request.path());
                echo(request);
              }
            });
    var calls =
        IntStream.range(0, 400).mapToObj(i -> call(url + BELIEVED, "op" + i, BODY)).toList();
    assertThat(calls).extracting(CompletableFuture::join).containsOnly(ECHO);
    assertThat(taken).hasSize(400).doesNotHaveDuplicates();
  }

  @Test
  void onlyARefusalIsOfferedAgainAndNotForEver() {
    var offers = new CopyOnWriteArrayList<String>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              offers.add(request.path());
              request.response().reset(request.path().equals("/refuse") ? 7 : 2);
            });
    assertThat(call(url + BELIEVED, "fail", BODY).join()).isInstanceOf(Broken.class);
    assertThat(call(url, "refuse", BODY).join()).isInstanceOf(Broken.class);
    assertThat(offers).hasSize(2);
    assertThat(call(url + BELIEVED, "refuse", BODY).join()).isInstanceOf(Broken.class);
    assertThat(offers).hasSize(2 + 8);
  }

  /** As when the server's machine vanishes, which TCP takes a quarter of an hour to notice. */
  @Test
  void aConnectionThatHasFallenSilentGetsNoMoreCalls() {
    var deaf = new AtomicReference<HttpConnection>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              deaf.compareAndSet(null, request.connection());
              if (request.connection() != deaf.get()) {
                echo(request);
              }
            });

    assertThat(call(url, "echo", BODY, 1_000).join()).isInstanceOf(Broken.class);
    assertThat(call(url, "echo", BODY, 10_000).join()).isEqualTo(ECHO);
  }

  @Test
  void aRepeatThatWaitsLongIsDroppedUnsentButAFirstSendIsNot() {
    var taken = new CopyOnWriteArrayList<String>();
    var url =
        slowToOpen(
            serve(
                new Http2Settings(),
                request -> {
                  taken.add(request.path());
                  echo(request);
                }));
    var stale = repeat(url, "stale");
    var first = call(url, "first", BODY);

    assertThat(stale.join()).isEqualTo(Broken.STALE);
    assertThat(List.of(first.join(), repeat(url, "fresh").join())).containsOnly(ECHO);
    assertThat(taken).containsExactly("/first", "/fresh");
  }

  @Test
  void aPerishableFirstSendThatWaitsLongIsDroppedUnsent() {
    var url = slowToOpen(serve(new Http2Settings(), request -> echo(request)));
    var http = HttpOptions.getDefaultInstance();
    var post = new Post("odd", url, "echo", "po-1", "key", "token", "", BODY, 0, http, true, false);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, result::complete));

    assertThat(result.join()).isEqualTo(Broken.STALE);
  }

  /** A proxy whose connections pass nothing for their first two seconds. */
  private String slowToOpen(String url) {
    var client = service.createNetClient();
    var proxy = service.createNetServer();
    proxy.connectHandler(
        near -> {
          near.exceptionHandler(_ -> {}).pause();
          service
              .timer(2_000)
              .compose(_ -> client.connect(URI.create(url).getPort(), "127.0.0.1"))
              .onSuccess(
                  far -> {
                    far.exceptionHandler(_ -> {}).handler(near::write);
                    near.handler(far::write).resume();
                  });
        });
    return "h2c://127.0.0.1:" + proxy.listen(0, "127.0.0.1").await().actualPort();
  }

  private CompletableFuture<Result> repeat(String url, String operation) {
    var post = new Post("odd", url, operation, "po-1", "key", "token", "", BODY, 0);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> outside.repeat(post, Repeat.getDefaultInstance(), result::complete));
    return result;
  }

  /**
   * The server's kernel drops every packet, as its time to live is too low. That begins at once, or
   * when the request has filled the window.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 2_500})
  void aConnectionThatTakesNoMoreBytesIsClosed(int deafAfterMillis) throws InterruptedException {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    var leastTimeToLive = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
    var deafen =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel socket) {
            Runnable deaf = () -> socket.config().setOption(leastTimeToLive, 255);
            var _ = socket.eventLoop().schedule(deaf, deafAfterMillis, MILLISECONDS);
          }
        };
    var server =
        new ServerBootstrap()
            .group(loop.thread())
            .channelFactory(Netty.listeners(loop.thread()))
            .childOption(ChannelOption.AUTO_READ, deafAfterMillis == 0)
            .childHandler(deafen)
            .bind("127.0.0.1", 0)
            .sync();
    var url = "http://127.0.0.1:" + ((InetSocketAddress) server.channel().localAddress()).getPort();

    var patient = call(url, "echo", ByteString.copyFrom(new byte[16 << 20]));
    assertThat(patient.join()).isInstanceOf(Broken.class).asString().contains("timed out");
  }

  /** Like the time after a partition, when the server's TCP is still backing off. */
  @Test
  void aConnectionThatDeliversCallsButNoAnswersIsLeftAndThenClosed() throws InterruptedException {
    var pinged = new CountDownLatch(1);
    var muted = new AtomicReference<HttpConnection>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              if (muted.compareAndSet(null, request.connection())) {
                request.connection().pingHandler(_ -> pinged.countDown());
              }
              echo(request);
            });
    var mute = new AtomicBoolean();
    var proxy = oneWayWhile(mute, url);
    assertThat(call(proxy, "echo", BODY).join()).isEqualTo(ECHO);

    mute.set(true);
    var unanswered = call(proxy, "echo", BODY);
    pinged.await();
    mute.set(false);
    var later = new ArrayList<CompletableFuture<Result>>();
    while (later.stream().noneMatch(CompletableFuture::isDone)) {
      later.add(call(proxy, "echo", BODY));
      Thread.sleep(50);
    }

    assertThat(later).anyMatch(call -> ECHO.equals(call.getNow(null)));
    assertThat(unanswered.join()).isInstanceOf(Broken.class);
  }

  /**
   * Tomcat reads only 20 requests at a time. Parts of later ones would fill the connection's
   * window, and those 20 would never get their ends.
   */
  @Test
  void eachBodyIsSentToItsEndBeforeTheNext() {
    var parts = new ConcurrentHashMap<Object, List<Long>>();
    var url =
        serve(
            new Http2Settings(),
            request ->
                request
                    .handler(
                        _ ->
                            parts
                                .computeIfAbsent(
                                    request.connection(), _ -> new CopyOnWriteArrayList<>())
                                .add((long) request.streamId()))
                    .endHandler(_ -> request.response().end("{}")));
    var body = ByteString.copyFrom(new byte[40_000]);

    var calls = IntStream.range(0, 50).mapToObj(_ -> call(url, "any", body)).toList();
    assertThat(calls).allMatch(call -> call.join().equals(ECHO));
    assertThat(parts.values())
        .as("the streams of each connection's parts")
        .allSatisfy(streams -> assertThat(streams).isSorted())
        .anyMatch(streams -> streams.stream().distinct().count() > 1);
  }

  @Test
  void aNameWhoseFirstAddressIsDownIsReachedAtItsSecond() throws IOException {
    var addresses = List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.1"));
    var names =
        new InetNameResolver(loop.thread()) {
          @Override
          protected void doResolve(String name, Promise<InetAddress> first) {
            first.setSuccess(addresses.getFirst());
          }

          @Override
          protected void doResolveAll(String name, Promise<List<InetAddress>> all) {
            all.setSuccess(addresses);
          }
        };
    var url = serve(new Http2Settings(), OddServicesTest::echo).replace("127.0.0.1", "bank.test");
    var outcome = new CompletableFuture<String>();
    var listener =
        new Connector.Listener() {
          @Override
          public void connected(Channel channel, boolean multiplexed) {
            outcome.complete("connected");
          }

          @Override
          public void refused(String why) {
            outcome.complete(why);
          }
        };

    var connector = new Connector(loop, names.asAddressResolver());
    loop.execute(() -> connector.dial(new Endpoint(Target.parse(url)), listener));
    assertThat(outcome.join()).isEqualTo("connected");
  }

  /** Like Tomcat, it ends a connection on which too many requests are reset. */
  @Test
  void callsThatTimeOutDoNotCostAnotherItsConnection() {
    var resets = new AtomicInteger();
    var patient = new CompletableFuture<HttpServerRequest>();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              request.response().exceptionHandler(_ -> resets.incrementAndGet());
              if (request.path().equals("/patient")) {
                patient.complete(request);
              } else if (request.path().equals("/echo")) {
                echo(request);
              }
            });
    var answer = call(url, "patient", BODY);
    var response = patient.join().response();

    var hasty = IntStream.range(0, 50).mapToObj(_ -> call(url, "hasty", BODY, 500)).toList();
    hasty.forEach(CompletableFuture::join);
    assertThat(call(url, "echo", BODY).join()).isEqualTo(ECHO);
    assertThat(resets).hasValueLessThan(15);
    response.end("{}");
    assertThat(answer.join()).isEqualTo(ECHO);
  }

  /** Tomcat ends a connection whose pings outnumber its requests by far. */
  @Test
  void aSlowAnswerGetsThroughThoughItsServerLimitsPings() {
    var pings = new AtomicInteger();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              request.connection().pingHandler(_ -> pings.incrementAndGet());
              var body = request.body();
              service.timer(3_000).compose(_ -> body).onSuccess(request.response()::end);
            });

    assertThat(call(url, "echo", BODY).join()).isEqualTo(ECHO);
    assertThat(pings).hasValueLessThan(2);
  }

  /** Its kernel drops every packet from some time after the one ping has been answered. */
  @Test
  void aServerThatVanishesWhileItOwesAnAnswerIsNoticed() throws InterruptedException {
    assumeTrue(Netty.usesEpoll(loop.thread()));
    var leastTimeToLive = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
    var vanishing =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel socket) {
            socket.pipeline().addLast(Http2FrameCodecBuilder.forServer().build());
            Runnable deaf = () -> socket.config().setOption(leastTimeToLive, 255);
            var _ = socket.eventLoop().schedule(deaf, 2_500, MILLISECONDS);
          }
        };
    var server =
        new ServerBootstrap()
            .group(loop.thread())
            .channelFactory(Netty.listeners(loop.thread()))
            .childHandler(vanishing)
            .bind("127.0.0.1", 0)
            .sync();
    var url = "h2c://127.0.0.1:" + ((InetSocketAddress) server.channel().localAddress()).getPort();

    assertThat(call(url, "echo", BODY).join()).isInstanceOf(Broken.class);
  }

  /** A proxy whose connections, once they have had to drop an answer, pass none ever again. */
  private String oneWayWhile(AtomicBoolean mute, String url) {
    var client = service.createNetClient();
    var proxy = service.createNetServer();
    proxy.connectHandler(
        near -> {
          near.exceptionHandler(_ -> {}).pause();
          client
              .connect(URI.create(url).getPort(), "127.0.0.1")
              .onSuccess(
                  far -> {
                    far.exceptionHandler(_ -> {});
                    far.handler(
                        bytes -> {
                          if (mute.get()) {
                            far.handler(_ -> {});
                          } else {
                            near.write(bytes);
                          }
                        });
                    near.handler(far::write).resume();
                  });
        });
    return "h2c://127.0.0.1:" + proxy.listen(0, "127.0.0.1").await().actualPort();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void largeHeadersAreKept(String scheme) {
    var url =
        serve(
            new Http2Settings(),
            request ->
                request
                    .response()
                    .setStatusCode(429)
                    .putHeader("content-security-policy", "p".repeat(20_000))
                    .putHeader("retry-after", "3")
                    .end());
    var refusal = (Responded) call(url.replace("h2c", scheme), "any", BODY).join();
    assertThat(refusal.headers())
        .extracting(HttpHeader::getValue)
        .contains("3", "p".repeat(20_000));
  }

  @Test
  void theWaitForAnAccessTokenMakesARepeatStale(@TempDir Path dir) throws IOException {
    var url =
        serve(
            new Http2Settings(),
            request ->
                service
                    .timer(request.path().equals("/token") ? 1_500 : 1)
                    .onSuccess(_ -> request.response().end("{\"access_token\": \"t\"}")));
    var line = "%s oauth %s/token client_id=a client_secret=b".formatted(url, url);
    var credentials = ServiceCredentials.read(Files.writeString(dir.resolve("credentials"), line));
    var post = new Post("odd", url, "any", "po-1", "key", "token", "", BODY, 0);
    var result = new CompletableFuture<Result>();
    loop.execute(
        () ->
            new HttpCallTransport(loop, credentials, 8)
                .repeat(post, Repeat.getDefaultInstance(), result::complete));
    assertThat(result.join()).isEqualTo(Broken.STALE);
  }

  @Test
  void aCallWhoseTokenWasRejectedElsewhereGetsANewOne(@TempDir Path dir)
      throws IOException, InterruptedException {
    var revoked = new CopyOnWriteArrayList<String>();
    var issued = new AtomicInteger();
    var url =
        serve(
            new Http2Settings(),
            request ->
                request
                    .response()
                    .setStatusCode(
                        revoked.contains(String.valueOf(request.getHeader("authorization")))
                            ? 401
                            : 200)
                    .end(
                        request.path().equals("/token")
                            ? "{\"access_token\": \"t" + issued.incrementAndGet() + "\"}"
                            : request.getHeader("authorization")));
    var line = "%s oauth %s/token client_id=a client_secret=b".formatted(url, url);
    var credentials = ServiceCredentials.read(Files.writeString(dir.resolve("credentials"), line));
    var transport = new HttpCallTransport(loop, credentials, 8);

    var sent = new ArrayList<String>();
    for (boolean rejected : List.of(false, true, true)) {
      Thread.sleep(sent.size() == 2 ? 1_100 : 0);
      var http = HttpOptions.newBuilder().setNeedsNewToken(rejected).build();
      var post = new Post("odd", url, "any", "po-1", "key", "token", "", BODY, 0, http);
      var result = new CompletableFuture<Result>();
      loop.execute(
          () ->
              transport.send(
                  post,
                  first -> {
                    if (first instanceof Broken broken && broken.unsent()) {
                      transport.send(post, result::complete);
                    } else {
                      result.complete(first);
                    }
                  }));
      sent.add(((Responded) result.join()).body().toStringUtf8());
      revoked.add(sent.getLast());
    }
    assertThat(sent).containsExactly("Bearer t1", "Bearer t2", "Bearer t3");
  }

  @Test
  void aBusyServiceMayLeaveALargeRequestUnreadForLong() throws IOException {
    var body = ByteString.copyFrom(new byte[900_000]);
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var result = call("http://127.0.0.1:" + listener.getLocalPort(), "any", body);
      assertThatThrownBy(() -> result.get(16, SECONDS)).isInstanceOf(TimeoutException.class);

      try (var socket = listener.accept()) {
        socket.getInputStream().skipNBytes(body.size());
        socket
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".getBytes(ISO_8859_1));
        assertThat(result.join()).isEqualTo(ECHO);
      }
    }
  }

  @Test
  void onlySomeStatusesMayDeclareALengthAndHaveNoBody() throws InterruptedException {
    var url =
        serveFrames(
            io.netty.handler.codec.http2.Http2Settings.defaultSettings(),
            (context, request) -> {
              var status = request.headers().path().toString().substring(1);
              var headers = new DefaultHttp2Headers().status(status).setInt("content-length", 9);
              var _ =
                  context.writeAndFlush(
                      new DefaultHttp2HeadersFrame(headers, true).stream(request.stream()));
            });

    assertThat(call(url, "204", ByteString.EMPTY).join())
        .isEqualTo(new Responded(204, ByteString.EMPTY));
    assertThat(call(url, "200", ByteString.EMPTY).join()).isInstanceOf(Broken.class);
  }

  @Test
  void theNextConnectionIsOpenedBeforeAnyCallNeedsIt() throws InterruptedException {
    var url =
        serveFrames(
            io.netty.handler.codec.http2.Http2Settings.defaultSettings(),
            (context, request) -> {
              var end = new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("204"), true);
              var _ = context.writeAndFlush(end.stream(request.stream()));
            });

    for (int i = 0; i < 899; i++) {
      assertThat(call(url, "any", ByteString.EMPTY).join()).isInstanceOf(Responded.class);
    }
    assertThat(accepted).hasSize(2);
  }

  @Test
  void aServerThatAllowsNoStreamsGetsNoFloodOfConnections() throws InterruptedException {
    var none = io.netty.handler.codec.http2.Http2Settings.defaultSettings().maxConcurrentStreams(0);
    var url = serveFrames(none, (_, _) -> {});

    var result = (Broken) call(url, "any", BODY, 3_000).join();

    assertThat(result.unsent()).isTrue();
    assertThat(accepted).hasSize(1);
  }

  @Test
  void norDoesOneThatGoesAwayAtOnce() {
    var settingsAndGoAway = "\0\0\0\4\0\0\0\0\0" + "\0\0\10\7\0\0\0\0\0" + "\0".repeat(8);

    var result = call(parrot("h2c", settingsAndGoAway), "any", BODY, 10_000).join();

    assertThat(result).asString().contains("could not connect", "unsent=true");
  }

  /** It answers no ping meanwhile, as if it were collecting garbage. */
  @Test
  void aOnceCallOutlastsAPauseOfItsServerAndAKeyedOneIsGivenUp() throws InterruptedException {
    var url =
        serveFrames(
            io.netty.handler.codec.http2.Http2Settings.defaultSettings(),
            (context, request) -> {
              context
                  .pipeline()
                  .addFirst(
                      new SimpleChannelInboundHandler<Object>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext first, Object unread) {}
                      });
              var end = new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("204"), true);
              var _ =
                  context
                      .executor()
                      .schedule(
                          () -> context.writeAndFlush(end.stream(request.stream())), 14, SECONDS);
            });
    var http = HttpOptions.getDefaultInstance();
    var post = new Post("odd", url, "any", "po-1", "key", "token", "", BODY, 0, http, false, true);
    var once = new CompletableFuture<Result>();
    loop.execute(() -> outside.send(post, once::complete));

    assertThat(call(url, "any", BODY).join()).isInstanceOf(Broken.class);
    assertThat(once.join()).isEqualTo(new Responded(204, ByteString.EMPTY));
  }

  /** Starts a server that does only what it is told to with each request's headers. */
  private String serveFrames(
      io.netty.handler.codec.http2.Http2Settings settings,
      BiConsumer<ChannelHandlerContext, Http2HeadersFrame> onRequest)
      throws InterruptedException {
    var frames =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel socket) {
            accepted.add(socket);
            socket
                .pipeline()
                .addLast(
                    Http2FrameCodecBuilder.forServer().initialSettings(settings).build(),
                    new SimpleChannelInboundHandler<Object>() {
                      @Override
                      protected void channelRead0(ChannelHandlerContext context, Object frame) {
                        if (frame instanceof Http2HeadersFrame request) {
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
            .sync();
    return "h2c://127.0.0.1:" + ((InetSocketAddress) server.channel().localAddress()).getPort();
  }

  @Test
  void whatGoesWrongOnOneStreamLeavesTheOthersAlone() {
    var connections = new AtomicInteger();
    var url =
        serve(
            new Http2Settings(),
            request -> {
              connections.addAndGet(request.streamId() <= 1 ? 1 : 0);
              var response = request.response();
              switch (request.path()) {
                case "/refuse" -> response.reset(7);
                case "/short" -> response.putHeader("content-length", "9").end("{}");
                case "/wordy" -> response.putHeader("words", "w".repeat(70_000)).end("{}");
                case "/early" -> response.end("{}");
                case "/hints" -> response.writeContinue().onSuccess(_ -> response.end("{}"));
                case "/trailers" -> response.putTrailer("sum", "1").end("{}");
                default -> echo(request);
              }
            });
    for (var operation : List.of("refuse", "short", "wordy")) {
      assertThat(call(url, operation, BODY).join()).as(operation).isInstanceOf(Broken.class);
    }
    assertThat(call(url, "early", ByteString.copyFrom(new byte[1 << 20])).join()).isEqualTo(ECHO);
    for (var operation : List.of("hints", "trailers", "echo")) {
      assertThat(call(url, operation, BODY).join()).as(operation).isEqualTo(ECHO);
    }
    assertThat(connections).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.0 200 OK\r\n\r\n{}",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n",
        "HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}",
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}HTTP/1.1 408 Timeout\r\n\r\n"
      })
  void everyWayToEndABodyIsUnderstood(String response) {
    assertThat(call(parrot("http", response), "any", BODY).join()).isEqualTo(ECHO);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.0 200 OK\r\nContent-Type: text/csv\r\n\r\na;1\nb;",
        "HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\n\r\n{}\n",
        "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n12",
        "HTTP/1.1 200 OK\r\n\r\n",
        "HTTP/1.1 201 Created\r\n\r\n"
      })
  void aBodyWithNoLengthMayBeCut(String response) {
    assertThat(((Responded) call(parrot("http", response), "any", BODY).join()).truncated())
        .isTrue();
  }

  @Test
  void headersBeyondTheLimitAreNamedAsTheCause() {
    var response = "HTTP/1.1 200 OK\r\nWords: " + "w".repeat(70_000) + "\r\n\r\n{}";
    assertThat(call(parrot("http", response), "any", BODY).join())
        .asString()
        .contains("64 KiB of headers");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "hello\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Le",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n",
        "HTTP/1.1 101 Switching\r\nUpgrade: other\r\n\r\n{}"
      })
  void halfAResponseIsNoAnswer(String response) {
    assertThat(call(parrot("http", response), "any", BODY).join()).isInstanceOf(Broken.class);
    assertThat(call(parrot("h2c", response), "any", BODY).join()).isInstanceOf(Broken.class);
  }
}
