import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.*;
import dev.fermata.node.calls.*;
import dev.fermata.node.loop.Threads;
import io.vertx.core.Vertx;
import io.vertx.core.http.*;
import java.lang.management.ManagementFactory;
import java.util.concurrent.*;

/**
 * What an HTTP/2 call costs its lane: bursts of twelve calls, as a purchase makes them, each
 * millisecond. Arguments: how many other calls hang meanwhile.
 */
public class CallCost {
  public static void main(String[] args) throws Exception {
    var options = new HttpServerOptions().setInitialSettings(new Http2Settings().setMaxConcurrentStreams(10_000));
    int port = Vertx.vertx().createHttpServer(options).exceptionHandler(_ -> {})
        .requestHandler(request -> {
          if (request.path().equals("/echo")) request.body().onSuccess(request.response()::end);
        }).listen(0, "127.0.0.1").await().actualPort();
    var loop = new Threads(1, Throwable::printStackTrace).loops().getFirst();
    var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 1000);
    var url = "h2c://127.0.0.1:" + port;
    var body = ByteString.copyFromUtf8("x".repeat(150));
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      loop.execute(() -> transport.send(new Post("s", url, "hang", "w", "k", "t", "", body, 0), _ -> {}));
    }
    var beans = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long lane = CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), loop).join();
    for (int bursts : new int[] {10_000, 6_000}) {
      long cpu = beans.getThreadCpuTime(lane), bytes = beans.getThreadAllocatedBytes(lane);
      var left = new CountDownLatch(12 * bursts);
      for (int i = 0; i < bursts; i++) {
        var key = Long.toHexString(ThreadLocalRandom.current().nextLong());
        loop.execute(() -> {
          for (int j = 0; j < 12; j++) {
            transport.send(new Post("s", url, "echo", "po-" + key, key + key + j, key + key + key + j, "", body, 0), result -> {
              if (!(result instanceof Responded answer && answer.body().equals(body))) throw new AssertionError(result);
              left.countDown();
            });
          }
        });
        Thread.sleep(1);
      }
      left.await();
      System.out.printf("%.1f us and %d bytes a call; ", (beans.getThreadCpuTime(lane) - cpu) / 12e3 / bursts,
          (beans.getThreadAllocatedBytes(lane) - bytes) / 12 / bursts);
    }
    System.out.println("the second is warm");
    System.exit(0);
  }
}
