package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.node.loop.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A call is at risk if handshakes overlap while its service's listen queue fills. */
class FullListenQueueTest {
  @Test
  void aBurstBeginsWithNoMoreHandshakesThanAQueueOfFiveHolds() throws IOException {
    try (var service = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
        var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var target = Target.parse("http://127.0.0.1:" + service.getLocalPort());
      var pool =
          new ConnectionPool(
              new Endpoint(target),
              new Connector(loop),
              loop,
              new SocketBudget(100),
              new StreamLimit());
      var gate =
          new AnswerGate(
              loop, new MemoryBudget(Long.MAX_VALUE), new Spool(Path.of("")), new ArrivedAnswers());
      var headers = new RequestHeaders(target, List.of());
      var post = new Post("desk", "", "ask", "w", "key", "token", "", ByteString.EMPTY, 0);

      var dialled =
          CompletableFuture.supplyAsync(
              () -> {
                for (int i = 0; i < 80; i++) {
                  pool.send(new PendingCall(post, null, 0, headers, loop, gate, _ -> {}));
                }
                var sockets = new CompletableFuture<Integer>();
                loop.last(() -> sockets.complete(pool.sockets()));
                return sockets;
              },
              loop);

      assertThat(dialled.join().join()).isBetween(1, 5);
    }
  }
}
