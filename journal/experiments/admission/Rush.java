import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * A rush for two items over HTTP/1.1, by clients that repeat a refusal at once. Each request in flight has a
 * connection. Arguments: the nodes' ports, and then phases as RATE:SECONDS. See ./rush.
 */
public class Rush {
  record Reply(int status, String body) {}
  record Connection(Socket socket, InputStream in) {}

  static final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
  static final Map<String, Queue<Long>> times = new ConcurrentSkipListMap<>();
  static final AtomicInteger connections = new AtomicInteger();
  static final AtomicInteger open = new AtomicInteger();
  static final String SUPPLIERS =
      IntStream.range(0, 10).mapToObj(n -> "{'name':'s" + n + "','keyed':true}").collect(Collectors.joining(","));
  static final Semaphore pool = new Semaphore(18_000, true);
  static final long PATIENCE_MILLIS = Long.parseLong(System.getenv().getOrDefault("PATIENCE_MS", "3000"));
  static int[] ports;

  public static void main(String[] args) throws Exception {
    ports = Stream.of(args[0].split(",")).mapToInt(Integer::parseInt).toArray();
    var put = "{'channel':'%s','key':'%s','tuple':{},'count':1000000000000}";
    for (int n = 0; n < 200; n++) {
      ask("PUT", "/v1/transactions/t" + n, "{'put':[" + put.formatted("stock", "i" + n) + "," + put.formatted("escrow", "b" + n) + "]}");
    }
    Thread.ofVirtual().start(Rush::report);
    int serial = 0;
    for (var phase : List.of(args).subList(1, args.length)) {
      int rate = Integer.parseInt(phase.split(":")[0]);
      System.out.println("-- " + rate + " a second");
      long began = now();
      for (long n = 0; n < (long) rate * Integer.parseInt(phase.split(":")[1]); n++) {
        Thread.sleep(Math.max(0, began + n * 1000 / rate - now()));
        int number = serial++;
        Thread.ofVirtual().start(() -> buy(number));
      }
    }
  }

  static void buy(int number) {
    var path = "/v1/workflows/po" + number;
    var body = "{'type':'purchase','input':{'buyer':'b" + number % 200 + "','lines':[{'item':'i" + number % 2
        + "','quantity':1,'price':1250}],'suppliers':[" + SUPPLIERS + "],'minQuotes':1,'quoteTimeoutMs':5000,'approvalTimeoutMs':86400000}}";
    for (long first = now(); now() - first < PATIENCE_MILLIS; ) {
      long sent = now();
      int status = ask("PUT", path, body).status;
      note("put" + status, sent);
      if (status == 202) {
        long accepted = now();
        open.incrementAndGet();
        Reply reply;
        while ((reply = ask("GET", path + "?wait=60s", "")).status != 200 || reply.body.contains("\"running\"")) {
          note("get" + reply.status, accepted);
        }
        open.decrementAndGet();
        note(reply.body.contains("\"committed\"") ? "committed" : "aborted", accepted);
        return;
      }
    }
  }

  static void report() {
    try {
      for (long next = now() + 5000; ; next += 5000) {
        Thread.ofVirtual().start(() -> {
          long sent = now();
          note("cluster" + ask("GET", "/v1/cluster", "").status, sent);
        });
        Thread.sleep(Math.max(0, next - now()));
        var line = new StringBuilder("open " + open + " sockets " + connections);
        times.forEach((what, queue) -> {
          var sorted = Stream.generate(queue::poll).takeWhile(Objects::nonNull).sorted().toList();
          if (!sorted.isEmpty()) {
            line.append(" | %s %d/s %d/%d ms".formatted(what, sorted.size() / 5, sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100)));
          }
        });
        System.out.println(line);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  static void note(String what, long since) {
    times.computeIfAbsent(what, _ -> new ConcurrentLinkedQueue<>()).add(now() - since);
  }

  /** Like a client's pool, it waits for a connection rather than run out of descriptors. */
  static Reply ask(String method, String path, String body) {
    pool.acquireUninterruptibly();
    var reply = exchange(method, path, body);
    pool.release();
    if (reply.status == 0) {
      java.util.concurrent.locks.LockSupport.parkNanos(500_000_000);
    }
    return reply;
  }

  static Reply exchange(String method, String path, String body) {
    var connection = idle.pollFirst();
    try {
      if (connection == null) {
        int number = connections.incrementAndGet();
        var socket = new Socket();
        socket.bind(new InetSocketAddress("127.0.0." + (2 + number % 200), 0));
        socket.connect(new InetSocketAddress("127.0.0.1", ports[number % ports.length]));
        connection = new Connection(socket, new BufferedInputStream(socket.getInputStream(), 1024));
      }
      connection.socket.getOutputStream().write((method + " " + path + " HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: "
          + body.length() + "\r\n\r\n" + body.replace('\'', '"')).getBytes());
      int status = Integer.parseInt(line(connection.in).split(" ")[1]);
      int length = 0;
      for (String header; !(header = line(connection.in)).isEmpty(); ) {
        length = header.startsWith("content-length") ? Integer.parseInt(header.substring(15).trim()) : length;
      }
      var reply = new Reply(status, new String(connection.in.readNBytes(length)));
      idle.addFirst(connection);
      return reply;
    } catch (IOException _) {
      try (var _ = connection == null ? null : connection.socket) {
        return new Reply(0, "");
      } catch (IOException _) {
        return new Reply(0, "");
      }
    }
  }

  static String line(InputStream in) throws IOException {
    var line = new StringBuilder();
    for (int c; (c = in.read()) != '\n'; line.append((char) c)) {
      if (c < 0) {
        throw new EOFException();
      }
    }
    return line.toString().strip();
  }

  static long now() {
    return System.nanoTime() / 1_000_000;
  }
}
