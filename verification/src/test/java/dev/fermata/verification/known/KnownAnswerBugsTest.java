package dev.fermata.verification.known;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceHeaders;
import dev.fermata.node.loop.Threads;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The README's known issue about a flood of answers. */
class KnownAnswerBugsTest {
  private static final int HEAP_BYTES = 128 << 20;
  private static final int ANSWER_BYTES = 8 << 10;

  @Test
  @KnownBug(number = 98, failsWith = "an answer that the service has sent")
  void theAnswerToAKeyedCallIsNotDroppedForWantOfMemory() throws Exception {
    var service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, ANSWER_BYTES);
          exchange.getResponseBody().write(new byte[ANSWER_BYTES]);
          exchange.close();
        });
    service.start();
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var memory = new MemoryBudget(HEAP_BYTES);
      var transport = new HttpCallTransport(loop, ServiceHeaders.NONE, 8, memory);
      var url = "http://127.0.0.1:" + service.getAddress().getPort();
      var post = new Post("bank", url, "pay", "w", "key", "token", "", ByteString.EMPTY, 0);

      // This stands for thousands of answers on their way to the log.
      memory.open(MemoryBudget.Use.UNLOGGED_ANSWERS).add(HEAP_BYTES / 4);
      var result = new CompletableFuture<Result>();
      loop.execute(() -> transport.send(post, result::complete));

      assertThat(result.get(30, SECONDS))
          .as("an answer that the service has sent")
          .isInstanceOf(Responded.class);
    } finally {
      service.stop(0);
    }
  }
}
