package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.Promise;
import io.vertx.core.Vertx;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's name moves while its old server stays up, and the connection to that is busy. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovedServiceTest {
  private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();
  private final Vertx servers = Vertx.vertx();
  private final CompletableFuture<Void> arrived = new CompletableFuture<>();
  private final CompletableFuture<Void> mayAnswer = new CompletableFuture<>();
  private volatile String address = "127.0.0.1";

  @AfterEach
  void close() {
    threads.close();
    servers.close().await();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "h2c"})
  void callsFollowWithinAMinuteAndNoneIsLost(String scheme) {
    int port = serve("127.0.0.2", serve("127.0.0.1", 0));
    var target = Target.parse(scheme + "://order_service:" + port);
    var connector = new Connector(loop, new Names().asAddressResolver());
    var pool =
        new ConnectionPool(
            new Endpoint(target), connector, loop, new SocketBudget(9), new StreamLimit());
    var first = call(pool, target);
    arrived.join();

    address = "127.0.0.2";
    CompletableFuture.supplyAsync(() -> pool.sweep(loop.millis() + 50_000), loop).join();
    mayAnswer.complete(null);

    assertThat(first.join()).isEqualTo("127.0.0.1");
    assertThat(call(pool, target).join()).isEqualTo("127.0.0.2");
  }

  private int serve(String host, int port) {
    var server = servers.createHttpServer().exceptionHandler(_ -> {});
    server.requestHandler(
        request -> {
          arrived.complete(null);
          var _ = mayAnswer.thenRun(() -> request.response().end(host));
        });
    return server.listen(port, host).await().actualPort();
  }

  private CompletableFuture<String> call(ConnectionPool pool, Target target) {
    var gate =
        new AnswerGate(
            loop, new MemoryBudget(Long.MAX_VALUE), new Spool(Path.of("")), new ArrivedAnswers());
    var headers = new RequestHeaders(target, List.of());
    var post = new Post("desk", "", "ask", "w", "key", "token", "", ByteString.EMPTY, 0);
    var result = new CompletableFuture<Result>();
    loop.execute(
        () -> pool.send(new PendingCall(post, null, 0, headers, loop, gate, result::complete)));
    return result.thenApply(it -> ((Responded) it).body().toStringUtf8());
  }

  private final class Names extends InetNameResolver {
    Names() {
      super(loop.thread());
    }

    @Override
    protected void doResolve(String host, Promise<InetAddress> one) {
      one.trySuccess(InetAddress.ofLiteral(address));
    }

    @Override
    protected void doResolveAll(String host, Promise<List<InetAddress>> all) {
      all.trySuccess(List.of(InetAddress.ofLiteral(address)));
    }
  }
}
