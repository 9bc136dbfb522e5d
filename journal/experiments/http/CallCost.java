import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.*;
import dev.fermata.http.*;
import dev.fermata.node.calls.*;
import dev.fermata.node.loop.Threads;
import io.netty.handler.ssl.*;
import io.netty.handler.ssl.ApplicationProtocolConfig.*;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Consumer;
import one.profiler.AsyncProfiler;

/**
 * What a call costs its lane, from the transport to the socket and back. Calls come in bursts of
 * twelve, as a purchase makes them, with four bursts under way. See the script call-cost.
 * With -Dserver=true it measures the other end.
 */
public class CallCost {
  public static void main(String[] args) throws Exception {
    var out = Path.of(args[0]);
    var scheme = args[1];
    var answer = ByteString.copyFromUtf8("y".repeat(Integer.parseInt(args[2])));
    int bursts = Integer.parseInt(args[3]);
    boolean secure = scheme.equals("https") || scheme.equals("h2");
    var tls = SslContextBuilder.forServer(out.resolve("c.pem").toFile(), out.resolve("c.key").toFile())
        .applicationProtocolConfig(new ApplicationProtocolConfig(Protocol.ALPN, SelectorFailureBehavior.NO_ADVERTISE,
            SelectedListenerFailureBehavior.ACCEPT, "h2", "http/1.1")).build();
    var far = Netty.eventLoops("service", 1).next();
    var handler = new Request.Handler() {
      public Request.Body begin(Request request) {
        return new Request.Body() {
          public void end() { request.respond(new Response(200, "application/json", List.of(), answer)); }
        };
      }
      public void refuse(Request request, int status) { throw new AssertionError(status); }
    };
    var server = new Server(ConnectionLoop.on(far), handler,
        secure ? () -> tls.newHandler(io.netty.buffer.ByteBufAllocator.DEFAULT) : null, Server.Limits.lenient(1000));
    int port = Port.open(far, new InetSocketAddress("127.0.0.1", 0), List.of(server)).getPort();
    int delay = Integer.getInteger("handshake", 0);
    if (delay > 0) port = slowToOpen(port, delay);
    var url = scheme + "://127.0.0.1:" + port + "/supplier";
    var credentials = Files.writeString(out.resolve("credentials"), secure ? url + " tls authority=c.pem" : "");
    var loop = new Threads(1, Throwable::printStackTrace).loops().getFirst();
    var transport = new HttpCallTransport(loop, ServiceCredentials.read(credentials), 1000);
    var body = ByteString.copyFromUtf8("x".repeat(150));
    var posts = new Post[1200];
    Arrays.setAll(posts, i -> new Post("s", url, "quote", text(27), text(16), text(52), "", body, 30_000));
    var beans = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long lane = CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), Boolean.getBoolean("server") ? far : loop).join();
    if (delay > 0) {
      var waits = new long[bursts];
      var all = new CountDownLatch(bursts);
      for (int i = 0; i < bursts; i++, Thread.sleep(1)) {
        int n = i;
        long since = System.nanoTime();
        loop.execute(() -> transport.send(posts[n % posts.length], _ -> { waits[n] = System.nanoTime() - since; all.countDown(); }));
      }
      all.await();
      var warm = Arrays.stream(waits, bursts / 2, bursts).sorted().toArray();
      System.out.printf("p50 %.1f, p90 %.1f and p99 %.1f ms a call%n", warm[warm.length / 2] / 1e6,
          warm[warm.length * 9 / 10] / 1e6, warm[warm.length * 99 / 100] / 1e6);
      System.exit(0);
    }
    var profile = System.getProperty("profile");
    var micros = new ArrayList<Double>();
    long allocated = 0;
    for (int round = 0; round < 12; round++) {
      if (round == 7 && profile != null) AsyncProfiler.getInstance().execute("start,threads," + profile);
      long cpu = beans.getThreadCpuTime(lane), bytes = beans.getThreadAllocatedBytes(lane);
      var done = new CountDownLatch(1);
      var driver = new Consumer<Result>() {
        int sent, answered;
        void burst() {
          for (int j = 0; j < 12 && sent < 12 * bursts; j++) transport.send(posts[sent++ % posts.length], this);
        }
        public void accept(Result result) {
          if (!(result instanceof Responded it && it.body().size() == answer.size()
              && (answered % 100 != 0 || it.body().equals(answer)))) throw new AssertionError(result);
          if (++answered == 12 * bursts) done.countDown();
          if (answered % 12 == 0) burst();
        }
      };
      for (int i = 0; i < 4; i++) loop.execute(driver::burst);
      done.await();
      if (round >= 7) micros.add((beans.getThreadCpuTime(lane) - cpu) / 12e3 / bursts);
      allocated = (beans.getThreadAllocatedBytes(lane) - bytes) / 12 / bursts;
    }
    if (profile != null) AsyncProfiler.getInstance().execute("stop,total,collapsed,file=" + out.resolve("stacks"));
    Collections.sort(micros);
    System.out.printf("%s, %d bytes: %.1f us (%.1f to %.1f) and %d bytes a call%n", scheme, answer.size(),
        micros.get(2), micros.getFirst(), micros.getLast(), allocated);
    System.exit(0);
  }

  /** With -Dhandshake=MILLIS, each connection takes that long to open, and latency is measured. */
  static int slowToOpen(int port, int millis) throws Exception {
    var relay = new java.net.ServerSocket(0, 50, java.net.InetAddress.getLoopbackAddress());
    var threads = Executors.newCachedThreadPool();
    threads.submit(() -> {
      while (true) {
        var near = relay.accept();
        threads.submit(() -> {
          Thread.sleep(millis);
          var far = new java.net.Socket("127.0.0.1", port);
          near.setTcpNoDelay(true);
          far.setTcpNoDelay(true);
          threads.submit(() -> far.getInputStream().transferTo(near.getOutputStream()));
          return near.getInputStream().transferTo(far.getOutputStream());
        });
      }
    });
    return relay.getLocalPort();
  }

  static String text(int bytes) {
    var random = new byte[bytes];
    ThreadLocalRandom.current().nextBytes(random);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(random);
  }
}
