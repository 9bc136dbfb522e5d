import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.*;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.calls.*;
import dev.fermata.node.loop.Threads;

/** Runs 120 copies of ImpatientServiceTest at once, and counts the calls' results. */
void main() throws Exception {
  var results = new ConcurrentSkipListMap<String, Integer>();
  try (var copies = Executors.newCachedThreadPool()) {
    for (int copy = 0; copy < 120; copy++) copies.submit(() -> {
      var busy = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
      var events = new CopyOnWriteArrayList<String>();
      var loop = new Threads(1, _ -> {}).loops().getFirst();
      var transport = new HttpCallTransport(loop, ServiceCredentials.NONE, 100);
      var post = new Post("desk", "http://127.0.0.1:" + busy.getLocalPort(), "ask", "w", "key", "token", "",
          ByteString.copyFromUtf8("{}"), 0, HttpOptions.getDefaultInstance(), false, true);
      for (int i = 0; i < 80; i++) loop.execute(() -> transport.send(post,
          it -> results.merge(busy.isClosed() ? "closed" : it instanceof Broken b ? b.unsent() ? "unsent" : "LOST: " + b.why() + " after " + events : "answered", 1, Integer::sum)));
      busy.setSoTimeout(700);
      for (int i = 0; i < 25; i++) {
        Thread.sleep(700);
        try (var socket = busy.accept()) {
          socket.setSoTimeout(50);
          int bytes;
          try {
            bytes = socket.getInputStream().read(new byte[4_096]);
          } catch (SocketTimeoutException e) {
            events.add("a silent connection");
            throw e;
          }
          if (bytes == 5) events.add("a knock that was taken for the request");
          if (bytes > 0) socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n{}".getBytes());
        } catch (IOException _) {}
      }
      return null;
    });
  }
  IO.println(results);
  System.exit(0);
}
