import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.loop.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes once calls about as far apart as a service's idle timeout, and sends again what is reported
 * unsent, as a home does. The service ends an idle connection by shutting its own side, and reads
 * on. It closes when it cannot write an answer. No packet is dropped or delayed.
 */
class HalfClose {
  static final int IDLE_MILLIS = 5;
  static final Map<String, Integer> SEEN = new ConcurrentHashMap<>();

  public static void main(String[] arguments) throws Exception {
    var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(() -> accept(listener));
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var loop = threads.loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 100);
      var url = "http://127.0.0.1:" + listener.getLocalPort();
      var body = ByteString.copyFromUtf8("{}");
      int calls = Integer.parseInt(arguments[0]);
      int lost = 0;
      for (int i = 0; i < calls; i++) {
        var http = HttpOptions.newBuilder().setTarget("orders/" + i + "/pay").build();
        var post = new Post("bank", url, "pay", "w", "k" + i, "t", "", body, 0, http, false, true);
        Result result;
        do {
          LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(4_700_000, 5_300_000));
          var done = new CompletableFuture<Result>();
          loop.execute(() -> transport.send(post, done::complete));
          result = done.get();
        } while (result instanceof Broken broken && broken.unsent());
        lost += result instanceof Broken ? 1 : 0;
      }
      long twice = SEEN.values().stream().filter(times -> times > 1).count();
      System.out.printf("%d calls, %d lost, %d acted on twice%n", calls, lost, twice);
    }
  }

  static void accept(ServerSocket listener) {
    try {
      while (true) {
        var socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serve(socket));
      }
    } catch (IOException _) {
      // The run is over.
    }
  }

  static void serve(Socket socket) {
    try (socket) {
      var in = socket.getInputStream();
      while (true) {
        var head = "";
        try {
          head = head(in);
        } catch (SocketTimeoutException _) {
          socket.shutdownOutput();
          socket.setSoTimeout(1_000);
          head = head(in);
        }
        SEEN.merge(head.lines().findFirst().orElseThrow(), 1, Integer::sum);
        socket.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(UTF_8));
        in.readNBytes(2);
        socket.setSoTimeout(IDLE_MILLIS);
      }
    } catch (IOException _) {
      // The node has gone, or the answer could not be written.
    }
  }

  static String head(InputStream in) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = in.read();
      if (next < 0) {
        throw new IOException("closed");
      }
      head.append((char) next);
    }
    return head.toString();
  }
}
