package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.TokenKeeper.Lender;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An OAuth server at which a client's new token ends its last. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SingleTokenServerTest {
  @AutoClose private final Threads threads = new Threads(4, Throwable::printStackTrace);
  @AutoClose private final Vertx vertx = Vertx.vertx();
  private final AtomicInteger issued = new AtomicInteger();

  @TempDir private Path folder;
  private volatile boolean rejectsAll;
  private String url = "";
  private ServiceCredentials credentials = ServiceCredentials.NONE;

  @BeforeEach
  void start() throws IOException {
    var server = vertx.createHttpServer().requestHandler(this::serve).listen(0, "127.0.0.1");
    url = "http://127.0.0.1:" + server.await().actualPort();
    credentials = credentialsOf("a");
  }

  @Test
  void theLanesOfANodeShareOneToken() {
    var first = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);

    var results =
        threads.loops().stream().map(lane -> call(lane, first.forLane(lane), url)).toList();

    assertThat(results).map(it -> ((Responded) it.join()).status()).containsOnly(200);
    assertThat(issued).hasValue(1);
  }

  @Test
  void soDoItsNodesAlsoOnceTheServerHasEndedIt() {
    var keeper = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    var other = borrowerFrom(keeper, credentials);
    assertThat(Stream.of(other, keeper, other).map(this::statusAt)).containsOnly(200);
    assertThat(issued).hasValue(1);

    issued.incrementAndGet();

    assertThat(Stream.of(other, other, keeper, other).map(this::statusAt))
        .containsExactly(401, 200, 200, 200);
    assertThat(issued).hasValue(3);
  }

  @Test
  void aTokenThatTheKeeperHasLongHeldDoesNotUseUpTheRetry() throws InterruptedException {
    var keeper = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    var other = borrowerFrom(keeper, credentials);
    assertThat(statusAt(other)).isEqualTo(200);
    issued.incrementAndGet();
    assertThat(Stream.of(keeper, keeper).map(this::statusAt)).containsExactly(401, 200);
    Thread.sleep(1_100);
    issued.incrementAndGet();
    assertThat(statusAt(other)).isEqualTo(401);

    assertThat(retryAt(other)).matches(it -> it instanceof Broken broken && broken.unsent());
    assertThat(((Responded) retryAt(other)).status()).isEqualTo(200);
  }

  @Test
  void aKeeperThatHasRestartedTakesOverTheTokenThatAnotherHolds() {
    var keeper = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    var other = borrowerFrom(keeper, credentials);
    assertThat(statusAt(other)).isEqualTo(200);

    var restarted = keeperBeside(other);

    assertThat(Stream.of(restarted, other).map(this::statusAt)).containsOnly(200);
    assertThat(issued).hasValue(1);
  }

  @Test
  void aLateRetryDoesNotEndAGoodToken() throws InterruptedException {
    var keeper = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    var other = borrowerFrom(keeper, credentials);
    assertThat(statusAt(other)).isEqualTo(200);
    issued.incrementAndGet();
    assertThat(Stream.of(other, other).map(this::statusAt)).containsExactly(401, 200);
    Thread.sleep(1_100);

    assertThat(((Responded) retryAt(keeper)).status()).isEqualTo(200);
    assertThat(statusAt(other)).isEqualTo(200);
  }

  @Test
  void aRetryIsRefusedOnlyForANewTokenAndThenForGood() throws InterruptedException {
    var node = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    assertThat(statusAt(node)).isEqualTo(200);
    issued.incrementAndGet();
    assertThat(retryAt(node)).matches(it -> it instanceof Broken broken && broken.unsent());
    assertThat(statusAt(node)).isEqualTo(200);
    Thread.sleep(1_100);
    rejectsAll = true;
    int before = issued.get();

    assertThat(((Responded) retryAt(node)).status()).isEqualTo(401);
    assertThat(issued).hasValue(before + 1);
  }

  @Test
  void aKeeperTakesOverTheTokenOfAStandInThatNeverBorrowed() {
    var standIn = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);

    assertThat(Stream.of(standIn, keeperBeside(standIn), standIn).map(this::statusAt))
        .containsOnly(200);
    assertThat(issued).hasValue(1);
  }

  @Test
  void soDoesOneThatWasOnlyAway() {
    var standIn = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    var keeper = keeperBeside(standIn);

    assertThat(Stream.of(keeper, standIn, keeper, keeper, standIn).map(this::statusAt))
        .containsExactly(200, 200, 401, 200, 200);
    assertThat(issued).hasValue(2);
  }

  @Test
  void butNotATokenThatIsOlderThanItsLast() {
    var standIn = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    var keeper = keeperBeside(standIn);
    assertThat(Stream.of(standIn, keeper).map(this::statusAt)).containsOnly(200);
    keeper.shareTokens(_ -> Lender.NONE);
    issued.incrementAndGet();
    assertThat(Stream.of(keeper, keeper).map(this::statusAt)).containsExactly(401, 200);
    letAsk(keeper, standIn);
    issued.incrementAndGet();

    assertThat(Stream.of(keeper, keeper).map(this::statusAt)).containsExactly(401, 200);
  }

  private HttpCallTransport keeperBeside(HttpCallTransport other) {
    var keeper = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);
    letAsk(keeper, other);
    return keeper;
  }

  private static void letAsk(HttpCallTransport keeper, HttpCallTransport other) {
    other.shareTokens(
        holder -> {
          keeper.shareTokens(
              _ ->
                  (request, then) ->
                      (request.getOnlyIfHeld() ? holder : Lender.NONE).lend(request, then));
          return Lender.NONE;
        });
  }

  @Test
  void aNodeWithAnotherClientFetchesItsOwn() throws IOException {
    var keeper = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);

    assertThat(Stream.of(keeper, borrowerFrom(keeper, credentialsOf("other"))).map(this::statusAt))
        .containsOnly(200);
    assertThat(issued).hasValue(2);
  }

  private HttpCallTransport borrowerFrom(HttpCallTransport keeper, ServiceCredentials own) {
    var borrower = new HttpCallTransport(threads.loops().getFirst(), own, 8);
    keeper.shareTokens(
        lender -> {
          borrower.shareTokens(
              _ ->
                  (request, then) ->
                      lender.lend(
                          request,
                          bytes -> {
                            assertThat(bytes.toStringUtf8()).doesNotContain("access_token");
                            then.accept(bytes);
                          }));
          return Lender.NONE;
        });
    return borrower;
  }

  private int statusAt(HttpCallTransport node) {
    return ((Responded) call(threads.loops().getFirst(), node, url).join()).status();
  }

  private Result retryAt(HttpCallTransport node) {
    var http = HttpOptions.newBuilder().setNeedsNewToken(true).build();
    var post = new Post("bank", url, "pay", "w", "key", "token", "", ByteString.EMPTY, 0, http);
    var result = new CompletableFuture<Result>();
    threads.loops().getFirst().execute(() -> node.send(post, result::complete));
    return result.join();
  }

  private ServiceCredentials credentialsOf(String client) throws IOException {
    var line =
        "%1$s oauth %1$s/token?p=shop client_id=%2$s client_secret=b tokens=shared"
            .formatted(url, client);
    return ServiceCredentials.read(Files.writeString(folder.resolve(client), line));
  }

  private void serve(HttpServerRequest request) {
    if (request.uri().equals("/token?p=shop")) {
      request.response().end("{\"access_token\": \"t" + issued.incrementAndGet() + "\"}");
    } else {
      boolean valid = ("Bearer t" + issued).equals(request.getHeader("authorization"));
      request.response().setStatusCode(valid && !rejectsAll ? 200 : 401).end();
    }
  }

  private static CompletableFuture<Result> call(
      LaneLoop lane, HttpCallTransport transport, String url) {
    var post = new Post("bank", url, "pay", "w", "key", "token", "", ByteString.EMPTY, 0);
    var result = new CompletableFuture<Result>();
    lane.execute(() -> transport.send(post, result::complete));
    return result;
  }
}
