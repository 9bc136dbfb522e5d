import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpServer;
import dev.fermata.api.Channels;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times each interface of one node, on small and large inputs, and checks each answer. See run. */
public class Width {
  public record Note(int number, String text) {}

  interface Step { void run() throws Exception; }

  static String url, pid, only;
  static volatile int termsBytes = 16;
  static final int[] BY_MONTH = new int[12];

  public static void main(String[] args) throws Exception {
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> { failure.printStackTrace(); System.exit(1); });
    url = args[0];
    pid = args[1];
    only = args[2];
    serveStubs(Integer.parseInt(args[3]));
    ask("GET", "/health/ready", null);
    for (int i = 0; i < 1_000_000; i++) BY_MONTH[month(i)]++;
    transact("stock", "put", 1_000, i -> op("stock", "i" + i, "tuple", "{}", 1L << 40));
    transact("escrow", "put", 1_000, i -> op("escrow", "b" + i, "tuple", "{}", 1L << 40));
    transact("notes", "put", 5_000, i -> op("notes", "all", "tuple", "{\"number\":" + i + ",\"text\":\"a note\"}", 1));

    time("read: 1 key", 1, () -> readKeys(1));
    time("read: 1 key, 16 at once", 16, () -> readKeys(1));
    time("read: 100 keys", 1, () -> readKeys(100));
    time("read: 5,000 rows", 1, () -> check(pages("{\"channel\":\"notes\",\"key\":\"all\"}") == 5_000));
    for (int n : new int[] {1, 100, 2_000}) {
      time("transaction: " + n + " puts", 1, () -> {
        var id = id();
        transact(id, "put", n, i -> op("log", "k" + uneven(), "tuple", "{\"id\":\"" + id + "\",\"n\":" + i + "}", 1));
      });
    }
    for (int n : new int[] {1, 100, 1_000}) {
      time("transaction: " + n + " takes of stock", 1, () -> transact(id(), "take", n, i -> op("stock", "i" + i, "match", "{}", 1)));
    }
    time("transaction: 100 jobs put, then taken by a field", 1, () -> {
      var id = id();
      transact(id(), "put", 100, i -> op("jobs", id, "tuple", "{\"n\":" + i + ",\"what\":\"work\"}", 1));
      transact(id(), "take", 100, i -> op("jobs", id, "match", "{\"n\":" + i + "}", 1));
    });
    if ("list".matches("(" + only + ").*")) {
      transact("supplies", "put", 1_000, i -> op("supplies", "i" + i, "tuple", "{}", 1L << 40));
      IntStream.range(0, 1_000).parallel().forEach(i -> requisition("listed-" + i, "r" + i % 100));
      time("list: 10 by a label", 1, () -> check(listed("label.requester=r" + uneven() % 100) == 10));
      time("list: 1,000 by a prefix", 1, () -> check(listed("prefix=listed-") == 1_000));
      time("list: 1,000 by their state", 1, () -> check(listed("state=running") == 1_000));
      for (int n : new int[] {1, 50}) time("messages: a start and " + n, 1, () -> amend(n));
    }
    time("purchase: 1 line", 1, () -> purchase(1));
    time("purchase: 8 lines", 1, () -> purchase(8));
    time("purchase: 200 lines", 1, () -> purchase(200));
    for (int kb : new int[] {4, 100}) {
      termsBytes = kb << 10;
      time("purchase: quotes of " + kb + " KB", 1, () -> purchase(1));
    }
    try (var client = Client.of(List.of(url))) {
      var notes = Channels.named("notes", Note.class);
      client.transact("note", new Transaction().put(notes.at("one"), new Note(1, "a note"), 1));
      time("client: read of 1 row", 1, () -> check(client.read(notes.at("one")).size() == 1));
      time("client: read of 5,000 rows", 1, () -> check(client.read(notes.at("all")).size() == 5_000));
      for (int n : new int[] {1, 2_000}) {
        time("client: " + n + " puts", 1, () -> {
          var puts = new Transaction();
          var id = id();
          for (int i = 0; i < n; i++) puts.put(notes.at("k" + uneven()), new Note(i, id), 1);
          check(client.transact(id, puts).position() != null);
        });
      }
    }
    if ("million".matches(only) || only.startsWith("million")) {
      once("million: put", () -> IntStream.range(0, 1_000).parallel().forEach(Width::putOrders));
      for (int round = 0; round < 2; round++) {
        int month = round;
        once("million: a month", () -> check(pages("{\"channel\":\"sales\",\"match\":{\"month\":" + month + "}}") == BY_MONTH[month]));
        once("million: all", () -> check(pages("{\"channel\":\"sales\"}") == 1_000_000));
        once("million: the feed", () -> followFeed(10_000));
        once("million: the feed, in pages of 1,000", () -> followFeed(1_000));
      }
    }
    System.exit(0);
  }

  static void check(boolean right) { if (!right) throw new AssertionError("a wrong answer"); }

  static String id() { return Long.toHexString(ThreadLocalRandom.current().nextLong()); }

  static int uneven() { return (int) (1_000 * Math.pow(ThreadLocalRandom.current().nextDouble(), 3)); }

  static int month(int order) { return new SplittableRandom(order).nextInt(12); }

  static String list(int n, IntFunction<String> item) { return IntStream.range(0, n).mapToObj(item).collect(joining(",", "[", "]")); }

  static String op(String channel, String key, String field, String value, long count) {
    return "{\"channel\":\"" + channel + "\",\"key\":\"" + key + "\",\"" + field + "\":" + value + ",\"count\":" + count + "}";
  }

  static void transact(String id, String kind, int n, IntFunction<String> op) {
    check(ask("PUT", "/v1/transactions/" + id, "{\"" + kind + "\":" + list(n, op) + "}").contains("\"committed\""));
  }

  static void putOrders(int batch) {
    var chance = new SplittableRandom(batch);
    transact("load-" + batch, "put", 1_000, i -> op("sales", "b" + (int) (10_000 * Math.pow(chance.nextDouble(), 4)), "tuple",
        "{\"order\":\"po-" + batch + "-" + i + "\",\"month\":" + month(1_000 * batch + i) + ",\"amount\":" + chance.nextInt(99_999)
            + ",\"supplier\":\"s7\",\"lines\":[{\"item\":\"i" + chance.nextInt(10_000) + "\",\"quantity\":2}],\"quotes\":"
            + list(10, _ -> "\"" + Long.toHexString(chance.nextLong()) + "\"") + "}", 1));
  }

  static void readKeys(int n) {
    int first = uneven();
    var queries = list(n, i -> "{\"channel\":\"stock\",\"key\":\"i" + (first + i) % 1_000 + "\"}");
    check(rows(ask("POST", "/v1/reads", "{\"queries\":" + queries + "}")) == n);
  }

  static int rows(String page) {
    int rows = 0;
    for (int at = 0; (at = page.indexOf("\"count\":", at + 1)) > 0; ) rows++;
    return rows;
  }

  static String next(String page) {
    int at = page.indexOf("\"next\":\"", Math.max(0, page.length() - 8_000));
    return at < 0 ? null : page.substring(at + 8, page.indexOf('"', at + 8));
  }

  static int pages(String query) {
    int rows = 0;
    String after = null;
    do {
      var page = ask("POST", "/v1/reads", "{\"queries\":[" + query + "],\"limit\":10000" + (after == null ? "}" : ",\"after\":\"" + after + "\"}"));
      rows += rows(page);
      after = next(page);
    } while (after != null);
    return rows;
  }

  static void followFeed(int limit) {
    int rows = 0;
    for (var after = ""; rows < 1_000_000; ) {
      var page = ask("GET", "/v1/changes?channel=sales&limit=" + limit + after, null);
      rows += rows(page);
      after = "&after=" + next(page);
    }
    check(rows == 1_000_000);
  }

  static void purchase(int lines) {
    int first = uneven();
    var path = "/v1/workflows/" + id();
    ask("PUT", path, "{\"type\":\"purchase\",\"input\":{\"buyer\":\"b" + uneven() + "\",\"lines\":"
        + list(lines, i -> "{\"item\":\"i" + (first + i) % 1_000 + "\",\"quantity\":1,\"price\":9}") + ",\"suppliers\":"
        + list(10, i -> "{\"name\":\"s" + i + "\",\"keyed\":true}")
        + ",\"minQuotes\":10,\"quoteTimeoutMs\":30000,\"approvalTimeoutMs\":30000}}");
    check(ask("GET", path + "?wait=30s", null).contains("\"committed\""));
  }

  static void requisition(String id, String requester) {
    ask("PUT", "/v1/workflows/" + id, "{\"type\":\"requisition\",\"input\":{\"requester\":\"" + requester + "\",\"item\":\"i" + uneven()
        + "\",\"quantity\":99,\"unitCents\":7,\"approvers\":[\"dana\"]}}");
  }

  static int listed(String filter) {
    int rows = 0;
    String after = null;
    do {
      var page = ask("GET", "/v1/workflows?limit=250&" + filter + (after == null ? "" : "&after=" + java.net.URLEncoder.encode(after, ISO_8859_1)), null);
      for (int at = 0; (at = page.indexOf("\"id\":\"listed-", at + 1)) > 0; ) rows++;
      after = next(page);
    } while (after != null);
    return rows;
  }

  static void amend(int times) {
    var id = id();
    requisition(id, "other");
    for (int i = 1; i <= times; i++) {
      check(ask("PUT", "/v1/workflows/" + id + "/mailboxes/amend/m" + i + "?wait=5s", "{\"quantity\":" + (99 - i) + "}").contains("\"cents\":" + 7 * (99 - i)));
    }
  }

  static void serveStubs(int port) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 100);
    server.createContext("/", exchange -> {
      exchange.getRequestBody().readAllBytes();
      var terms = new byte[termsBytes * 3 / 4];
      ThreadLocalRandom.current().nextBytes(terms);
      var fields = switch (exchange.getRequestURI().getPath()) {
        case "/quote" -> "\"amount\":5,\"terms\":\"" + Base64.getEncoder().encodeToString(terms) + "\"";
        case "/check" -> "\"ok\":true";
        default -> "\"approved\":true";
      };
      var body = ("{\"ref\":\"" + id() + "\"," + fields + "}").getBytes(ISO_8859_1);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    });
    server.start();
  }

  static String ask(String method, String path, String body) {
    try {
      for (; ; Thread.sleep(100)) {
        var http = (HttpURLConnection) URI.create(url + path).toURL().openConnection();
        http.setRequestMethod(method);
        http.setRequestProperty("Content-Type", "application/json");
        http.setDoOutput(body != null);
        if (body != null) http.getOutputStream().write(body.getBytes(ISO_8859_1));
        int status = http.getResponseCode();
        var text = new String((status < 400 ? http.getInputStream() : http.getErrorStream()).readAllBytes(), ISO_8859_1);
        if (status < 400) return text;
        if (status != 429 && status != 503) throw new AssertionError(text);
      }
    } catch (Exception e) {
      throw new RuntimeException(e);
    }
  }

  /** The CPU time of the node's threads, but for its compilers. */
  static long nodeNanos() throws Exception {
    long nanos = 0;
    for (var task : Path.of("/proc", pid, "task").toFile().listFiles()) {
      try {
        if (!Files.readString(task.toPath().resolve("comm")).contains("Compiler"))
          nanos += Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
      } catch (java.io.IOException ended) {}
    }
    return nanos;
  }

  static void time(String name, int threads, Step step) throws Exception {
    if (name.matches("(" + only + ").*")) {
      repeat(threads, Long.getLong("warm", 3), step);
      measure(name, threads, Long.getLong("seconds", 2), step);
    }
  }

  static void once(String name, Step step) throws Exception {
    if (name.matches("(" + only + ").*")) measure(name, 1, 0, step);
  }

  static void measure(String name, int threads, long seconds, Step step) throws Exception {
    var file = "file=" + System.getProperty("stacks") + "/" + name.replaceAll("\\W+", "-") + ".txt";
    profile("start,event=cpu,interval=1ms,threads,collapsed," + file);
    long cpu = nodeNanos();
    var took = repeat(threads, seconds, step);
    System.out.printf("%-50s %9.2f ms, CPU %9.2f ms, %d times%n", name, took[took.length / 2] / 1e6, (nodeNanos() - cpu) / 1e6 / took.length, took.length);
    profile("stop,threads,collapsed," + file);
  }

  /** With -Dprofiler=libasyncProfiler.so and -Dstacks=FOLDER. */
  static void profile(String command) throws Exception {
    if (System.getProperty("profiler") == null) return;
    var node = com.sun.tools.attach.VirtualMachine.attach(pid);
    node.loadAgentPath(System.getProperty("profiler"), command);
    node.detach();
  }

  static long[] repeat(int threads, long seconds, Step step) throws Exception {
    long end = System.nanoTime() + seconds * 1_000_000_000;
    var took = new ConcurrentLinkedQueue<Long>();
    Callable<Void> loop = () -> {
      do {
        long began = System.nanoTime();
        step.run();
        took.add(System.nanoTime() - began);
      } while (System.nanoTime() < end);
      return null;
    };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (var done : pool.invokeAll(Collections.nCopies(threads, loop))) done.get();
    }
    return took.stream().mapToLong(it -> it).sorted().toArray();
  }
}
