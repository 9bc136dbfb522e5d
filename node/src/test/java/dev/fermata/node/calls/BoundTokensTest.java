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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bank that accepts a token only from the node that has fetched it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundTokensTest {
  @AutoClose private final Threads threads = new Threads(1, Throwable::printStackTrace);
  @AutoClose private final Vertx vertx = Vertx.vertx();
  private final LaneLoop loop = threads.loops().getFirst();
  private final List<String> payments = new CopyOnWriteArrayList<>();
  @TempDir private Path folder;
  private String url = "";

  /** The node that is making a request, which stands for the request's address. */
  private volatile String sender = "";

  @BeforeEach
  void start() {
    var server = vertx.createHttpServer().requestHandler(this::serve).listen(0, "127.0.0.1");
    url = "http://127.0.0.1:" + server.await().actualPort();
  }

  @Test
  void noOnceCallIsRefusedIfEachNodeFetchesItsOwn() throws IOException {
    var keeper = node("tokens=per-node");
    var other = node("tokens=per-node");
    connect(other, keeper);

    assertThat(List.of(pay("keeper", keeper), pay("other", other), pay("keeper", keeper)))
        .allMatch(it -> it instanceof Responded response && response.status() == 200);
    assertThat(payments).containsExactly("keeper", "other", "keeper");
  }

  @Test
  void aLineThatDoesNotSaySoSendsNothingOnceItsNodeHasPeers() throws IOException {
    var node = node("");
    assertThat(((Responded) pay("alone", node)).status()).isEqualTo(200);

    node.watchPeers(() -> true);

    var waiting = (Broken) pay("alone", node);
    assertThat(waiting.unsent()).isTrue();
    assertThat(waiting.why()).contains("tokens=shared or tokens=per-node");
    assertThat(payments).containsExactly("alone");
  }

  private HttpCallTransport node(String words) throws IOException {
    var line = "%1$s oauth %1$s/token client_id=a client_secret=b %2$s".formatted(url, words);
    var file = Files.writeString(folder.resolve("credentials"), line);
    return new HttpCallTransport(loop, ServiceCredentials.read(file), 8);
  }

  private static void connect(HttpCallTransport borrower, HttpCallTransport keeper) {
    keeper.shareTokens(
        lender -> {
          borrower.shareTokens(_ -> lender);
          return Lender.NONE;
        });
  }

  private Result pay(String name, HttpCallTransport node) {
    sender = name;
    var http = HttpOptions.getDefaultInstance();
    var once =
        new Post("bank", url, "pay", "w", "k", "t", "", ByteString.EMPTY, 0, http, false, true);
    var result = new CompletableFuture<Result>();
    loop.execute(() -> node.send(once, result::complete));
    return result.join();
  }

  private void serve(HttpServerRequest request) {
    if (request.path().equals("/token")) {
      request.response().end("{\"access_token\": \"" + sender + "\"}");
    } else {
      payments.add(sender);
      boolean isOwn = ("Bearer " + sender).equals(request.getHeader("authorization"));
      request.response().setStatusCode(isOwn ? 200 : 401).end();
    }
  }
}
