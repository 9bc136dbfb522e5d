package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An OAuth server at which a client's new token ends its last. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SingleTokenServerTest {
  @AutoClose private final Threads threads = new Threads(4, Throwable::printStackTrace);
  @AutoClose private final Vertx vertx = Vertx.vertx();
  private final AtomicInteger issued = new AtomicInteger();

  @Test
  void theLanesOfANodeShareOneToken(@TempDir Path folder) throws IOException {
    var server = vertx.createHttpServer().requestHandler(this::serve).listen(0, "127.0.0.1");
    var url = "http://127.0.0.1:" + server.await().actualPort();
    var line = "%1$s oauth %1$s/token?p=shop client_id=a client_secret=b".formatted(url);
    var credentials = ServiceCredentials.read(Files.writeString(folder.resolve("headers"), line));
    var first = new HttpCallTransport(threads.loops().getFirst(), credentials, 8);

    var results =
        threads.loops().stream()
            .map(lane -> call(lane, first.forLane(lane, new Spool(folder, 4)), url))
            .toList();

    assertThat(results).map(it -> ((Responded) it.join()).status()).containsOnly(200);
    assertThat(issued).hasValue(1);
  }

  private void serve(HttpServerRequest request) {
    if (request.uri().equals("/token?p=shop")) {
      request.response().end("{\"access_token\": \"t" + issued.incrementAndGet() + "\"}");
    } else {
      boolean valid = ("Bearer t" + issued).equals(request.getHeader("authorization"));
      request.response().setStatusCode(valid ? 200 : 401).end();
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
