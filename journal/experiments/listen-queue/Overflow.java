import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.*;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.calls.*;
import dev.fermata.node.loop.Threads;
import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Once calls to a service with one worker and a listen queue of 5. An unsent call is offered again
 * after a second, as its home would. Run it in a network namespace whose loopback has a delay:
 * tc qdisc add dev lo root netem delay 5ms
 *
 * <p>Arguments: calls, milliseconds for each, milliseconds that the service waits for a request.
 */
public class Overflow {
  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]), work = Integer.parseInt(args[1]), patience = Integer.parseInt(args[2]);
    var listener = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
    var arrivals = new ConcurrentHashMap<String, Integer>();
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try (var socket = listener.accept()) {
          socket.setSoTimeout(patience);
          var bytes = new byte[4096];
          int length = socket.getInputStream().read(bytes);
          if (length > 0) {
            arrivals.merge(new String(bytes, 0, length).split(" ")[1], 1, Integer::sum);
            Thread.sleep(work);
            socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n{}".getBytes());
          }
        } catch (IOException | InterruptedException _) {
          // It goes on with the next.
        }
      }
    });
    var loop = new Threads(1, Throwable::printStackTrace).loops().getFirst();
    var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 1000);
    var outcomes = new LinkedBlockingQueue<String>();
    for (int i = 0; i < calls; i++) {
      var post = new Post("desk", "http://127.0.0.1:" + listener.getLocalPort(), "op" + i, "w", "k", "t", "",
          ByteString.copyFromUtf8("{}"), 0, HttpOptions.getDefaultInstance(), false, true);
      loop.execute(new Runnable() {
        public void run() {
          transport.send(post, result -> {
            if (result instanceof Broken broken && broken.unsent()) loop.after(1000, this);
            else outcomes.add(result instanceof Broken broken ? "lost: " + broken.why() : "answered");
          });
        }
      });
    }
    long began = System.nanoTime();
    var counts = new TreeMap<String, Integer>();
    for (int i = 0; i < calls; i++) counts.merge(outcomes.take(), 1, Integer::sum);
    System.out.printf("%s in %d s; %d arrived twice%n", counts, (System.nanoTime() - began) / 1_000_000_000,
        arrivals.values().stream().filter(count -> count > 1).count());
    System.exit(0);
  }
}
