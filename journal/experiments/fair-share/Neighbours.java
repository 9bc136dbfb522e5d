import java.io.*;
import java.net.Socket;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import javax.net.ssl.*;

/**
 * A shop runs 50 small workflows a second, alone and then beside each kind of batch. A kind with
 * "+" gives the shop a batch too. Arguments: ports, the two tokens, and the kinds. See ./run.
 */
public class Neighbours {
  record Connection(Socket socket, InputStream in) {}

  static final long PHASE_MILLIS = 6_000;
  static final AtomicInteger serial = new AtomicInteger();
  static final Map<String, Deque<Connection>> idle = new ConcurrentHashMap<>();
  static SSLContext tls;
  static int[] ports;

  public static void main(String[] args) throws Exception {
    ports = Stream.of(args[0].split(",")).mapToInt(Integer::parseInt).toArray();
    String shop = args[1], neighbour = args[2];
    trust(System.getenv("FERMATA_AUTHORITY"));
    for (int i = 0; i < 5; i++) {
      putMany(neighbour, "rows");
    }
    var kinds = List.of(args).subList(3, args.length);
    batch(neighbour, "starts", 20_000).get(); // The compilers' turn.
    batch(neighbour, "reads", 3_000).get();
    batch(neighbour, "transactions", 3_000).get();
    batch(neighbour, "heavy", 1_000).get();
    trade(shop, 5_000);
    for (var kind : kinds) {
      if (kind.contains("+")) {
        var one = batch(neighbour, kind.split("\\+")[0], PHASE_MILLIS);
        var other = batch(shop, kind.split("\\+")[1], PHASE_MILLIS);
        System.out.printf("%-14s %s and %s%n", kind, one.get(), other.get());
        continue;
      }
      var alone = trade(shop, PHASE_MILLIS / 2);
      var batch = batch(neighbour, kind, PHASE_MILLIS);
      Thread.sleep(1_000);
      var beside = trade(shop, PHASE_MILLIS - 1_000);
      System.out.printf("%-14s alone %s | beside %s | batch %s%n", kind, alone, beside, batch.get());
    }
  }

  /** In an open loop, from each start to its ack. */
  static String trade(String token, long millis) throws Exception {
    var micros = new ConcurrentLinkedQueue<Long>();
    var failed = new AtomicInteger();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < millis / 20; i++) {
        Thread.sleep(ThreadLocalRandom.current().nextInt(41));
        threads.execute(() -> {
          long began = System.nanoTime();
          failed.addAndGet(run(token, "small") ? 0 : 1);
          micros.add((System.nanoTime() - began) / 1000);
        });
      }
    }
    var sorted = micros.stream().sorted().toList();
    return "p50 %6.1f p99 %6.1f ms, %d failed"
        .formatted(sorted.get(sorted.size() / 2) / 1e3, sorted.get(sorted.size() * 99 / 100) / 1e3, failed.get());
  }

  /** In a closed loop. Children outlast their phase, so they must be the last kind. */
  static Future<String> batch(String token, String kind, long millis) {
    int clients = Map.of("starts", 512, "heavy", 128, "reads", 16, "transactions", 16, "children", 150).get(kind);
    long end = System.nanoTime() + millis * 1_000_000;
    var done = new AtomicInteger();
    var failed = new AtomicInteger();
    Runnable client = () -> {
      do {
        boolean ok = switch (kind) {
          case "starts" -> run(token, "small");
          case "heavy" -> run(token, "heavy");
          case "children" -> run(token, "parent");
          case "reads" -> ask(token, "POST", "/v1/reads", "{'queries':[{'channel':'rows'}],'limit':10000}").startsWith("200");
          default -> putMany(token, "imported");
        };
        (ok ? done : failed).addAndGet(System.nanoTime() < end ? 1 : 0);
      } while (System.nanoTime() < end && !kind.equals("children"));
    };
    return CompletableFuture.supplyAsync(() -> {
      try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
        IntStream.range(0, clients).forEach(_ -> threads.execute(client));
      }
      return "%d/s, %d failed".formatted(done.get() * 1000L / millis, failed.get());
    }, task -> new Thread(task).start());
  }

  static boolean run(String token, String type) {
    int n = serial.incrementAndGet();
    return ask(token, "PUT", "/v1/workflows/w" + n, "{'type':'" + type + "','input':{'n':" + n + "}}").startsWith("202")
        && ask(token, "GET", "/v1/workflows/w" + n + "?wait=30s", "").contains("\"committed\"");
  }

  static boolean putMany(String token, String channel) {
    int n = serial.incrementAndGet();
    var puts = IntStream.range(0, 2000).mapToObj(i -> "{'channel':'" + channel + "','key':'k" + i + "','tuple':{'n':" + n % 5 + "}}");
    return ask(token, "PUT", "/v1/transactions/t" + n, puts.collect(Collectors.joining(",", "{'put':[", "]}"))).contains("\"committed\"");
  }

  /** The status, and the beginning of the body. */
  static String ask(String token, String method, String path, String body) {
    int port = ports[ThreadLocalRandom.current().nextInt(ports.length)];
    var pool = idle.computeIfAbsent(token + port, _ -> new ConcurrentLinkedDeque<>());
    try {
      var connection = pool.pollFirst();
      if (connection == null) {
        var socket = tls.getSocketFactory().createSocket("127.0.0.1", port);
        socket.setTcpNoDelay(true);
        connection = new Connection(socket, new BufferedInputStream(socket.getInputStream()));
      }
      connection.socket.getOutputStream().write((method + " " + path + " HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer " + token
          + "\r\ncontent-length: " + body.length() + "\r\n\r\n" + body.replace('\'', '"')).getBytes());
      var status = line(connection.in).split(" ")[1];
      int length = 0;
      for (String header; !(header = line(connection.in)).isEmpty(); ) {
        length = header.startsWith("content-length") ? Integer.parseInt(header.substring(15).trim()) : length;
      }
      var beginning = connection.in.readNBytes(Math.min(length, 300));
      connection.in.skipNBytes(length - beginning.length);
      pool.addFirst(connection);
      return status + new String(beginning);
    } catch (IOException e) {
      return e.toString();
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

  static void trust(String authority) throws Exception {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("authority", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(authority)));
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
  }
}
