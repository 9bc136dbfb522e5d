package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.loop.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A burst of once calls to a service with one worker, which hangs up after 50 ms of silence. */
class ImpatientServiceTest {
  private static final ByteString EMPTY = ByteString.copyFrom("{}", UTF_8);

  @Test
  void noCallIsLostToAnImpatientServiceWhoseListenQueueIsFull()
      throws IOException, InterruptedException {
    var results = new CopyOnWriteArrayList<CallTransport.Result>();
    try (var threads = new Threads(1, _ -> {});
        var busy = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      var loop = threads.loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 100);
      var url = "http://127.0.0.1:" + busy.getLocalPort();
      var http = HttpOptions.getDefaultInstance();
      var post =
          new CallTransport.Post(
              "desk", url, "ask", "w", "key", "token", "", EMPTY, 0, http, false, true);
      for (int i = 0; i < 80; i++) {
        loop.execute(() -> transport.send(post, results::add));
      }
      busy.setSoTimeout(700);
      for (int i = 0; i < 25; i++) {
        Thread.sleep(700);
        answerOne(busy);
      }

      assertThat(results)
          .as("calls that were lost")
          .noneMatch(it -> it instanceof CallTransport.Broken broken && !broken.unsent());
    }
  }

  private static void answerOne(ServerSocket service) {
    try (var socket = service.accept()) {
      socket.setSoTimeout(50);
      if (socket.getInputStream().read(new byte[4_096]) > 0) {
        socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n{}".getBytes(UTF_8));
      }
    } catch (IOException _) {
      // Nobody has called, or its request has not come.
    }
  }
}
