package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An HTTP/2 server answers one call, and declines the second after its handler has had it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeclinedOnceCallsTest {
  private static final int REFUSED_STREAM = 7;

  @AutoClose private final Threads threads = new Threads(1, Throwable::printStackTrace);
  @AutoClose private final Vertx vertx = Vertx.vertx();
  private final LaneLoop loop = threads.loops().getFirst();
  private final HttpCallTransport transport =
      new HttpCallTransport(loop, ServiceCredentials.NONE, 8);
  private final AtomicInteger requests = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itIsNotSentAgainAfterAGoAway(int error) {
    var result = secondCall(it -> it.connection().goAway(error, 0));

    assertThat(((Broken) result).unsent()).isFalse();
    assertThat(requests).hasValue(2);
  }

  @Test
  void norAfterARefusedStream() {
    var result = secondCall(it -> it.response().reset(REFUSED_STREAM));

    assertThat(result).isEqualTo(new Broken("the stream was refused"));
    assertThat(requests).hasValue(2);
  }

  /** Node.js can act on the requests that follow the one in which it is told to go away. */
  @Test
  void aServerThatGoesAwayAtEachRequestIsSentNoneBehindIt() {
    var server = vertx.createHttpServer().exceptionHandler(_ -> {});
    server.requestHandler(
        request -> {
          requests.incrementAndGet();
          request.connection().goAway(0, (int) request.streamId());
          request.response().end("{}");
        });
    var url = "h2c://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort();

    var results = IntStream.range(0, 50).mapToObj(_ -> send(url)).toList();

    assertThat(results).map(CompletableFuture::join).hasOnlyElementsOfType(Responded.class);
    assertThat(requests).hasValue(50);
  }

  private Result secondCall(Consumer<HttpServerRequest> decline) {
    var server = vertx.createHttpServer();
    server.exceptionHandler(_ -> {});
    server.requestHandler(
        request -> {
          if (requests.incrementAndGet() == 2) {
            decline.accept(request);
          } else {
            request.response().end("{}");
          }
        });
    var url = "h2c://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort();
    assertThat(call(url)).isInstanceOf(Responded.class);
    return call(url);
  }

  private Result call(String url) {
    return send(url).join();
  }

  private CompletableFuture<Result> send(String url) {
    var http = HttpOptions.getDefaultInstance();
    var post =
        new Post("bank", url, "pay", "w", "k", "t", "", ByteString.EMPTY, 0, http, false, true);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> transport.send(post, result::complete));
    return result;
  }
}
