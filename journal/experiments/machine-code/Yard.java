import static java.lang.foreign.ValueLayout.*;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.node.local.*;
import dev.fermata.stubs.*;
import dev.fermata.stubs.http.*;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.driver.*;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;

/**
 * A yardstick. Several real clusters run at the same time, each kept saturated by a fixed number of
 * purchases that have not yet called the approver. Each is one JVM (Trio) on three cores, and they swap cores four times a second, so all
 * meet the same noise. An argument is a cluster: "NAME [cp=CLASSPATH] [lanes=N] [shards=N] [homes]
 * [k=N] [knobs=a+b] [JVM flags] [--node flags]". VARIANTS="base a b+c" also deals run-time switches
 * to the clusters in turn. The result is a fit of log(cost) = window + cluster + variant.
 */
public class Yard {
  static String opt(String name, String usual) { return System.getenv().getOrDefault(name, usual); }
  static int num(String name, int usual) { return Integer.parseInt(opt(name, "" + usual)); }
  static List<String> words(String text) { return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+")); }
  static final int FIRST = num("FIRST", 0), PER = num("PER", 3), LOOPS = num("LOOPS", 1);
  static final String[] COUNTERS = {"KB=fermata_allocated_bytes_total", "cmds=fermata_commands_total",
    "syncs=fermata_log_syncs_total", "packets=fermata_packets_sent_total", "writes=fermata_peer_writes_total",
    "peerKB=fermata_peer_sent_bytes_total", "logKB=fermata_log_written_bytes_total"};
  static final MethodHandle AFFINITY = Linker.nativeLinker().downcallHandle(
      Linker.nativeLinker().defaultLookup().findOrThrow("sched_setaffinity"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  record Row(int window, String cluster, String variant, Map<String, Double> figures) {}

  static class Cluster {
    final AtomicLong started = new AtomicLong(), ended = new AtomicLong(), wrong = new AtomicLong();
    final AtomicInteger unanswered = new AtomicInteger();
    final Recorder acks = new Recorder(3);
    final String name;
    final Path knobs;
    final List<Long> pids;
    final List<Client> nodes;
    final Driver driver;
    final Market market;
    final AnyNode any;
    String own = "base";
    volatile double limit = 48, hold;
    final DoubleAdder logs = new DoubleAdder();
    final LongAdder timed = new LongAdder();
    boolean pinned;
    volatile double rate;
    volatile boolean oneExchange; volatile long quantum;

    Cluster(String spec, Path dir, String cores) throws Exception {
      var words = words(spec);
      name = words.getFirst();
      knobs = dir.resolveSibling(name + ".knobs");
      var jvm = new ArrayList<>(words(opt("JVM", "-XX:CompileThresholdScaling=0.3 -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints")));
      if (!spec.matches(".*Use\\w+GC.*")) jvm.addAll(words(opt("GC", "-XX:+UseZGC -XX:SoftMaxHeapSize=2g -Xms2g")));
      jvm.addAll(List.of("-XX:+AlwaysPreTouch", "-Dknobs=" + knobs));
      var node = new ArrayList<String>();
      int lanes = 1, shards = 3;
      var classes = opt("OVERLAY", "");
      for (var word : words.subList(1, words.size())) {
        var value = word.substring(word.indexOf('=') + 1);
        if (word.startsWith("--")) node.add(word);
        else if (word.startsWith("-")) jvm.add(word);
        else if (word.startsWith("cp=")) classes = value;
        else if (word.startsWith("lanes=")) lanes = Integer.parseInt(value);
        else if (word.startsWith("shards=")) shards = Integer.parseInt(value);
        else if (word.startsWith("knobs=")) own += "+" + value;
        else if (word.startsWith("k=")) own += "+" + word;
      }
      if (!spec.contains("jit-warmup")) node.add("--no-jit-warmup");
      node.add("--lanes=" + lanes);
      choose("base", true);
      int port = num("PORT", 7100) + 10 * NEXT.getAndIncrement();
      var command = new ArrayList<>(Cores.prefix(cores));
      command.add(System.getProperty("java.home") + "/bin/java");
      var usual = JvmFlags.class.getDeclaredMethod("forOneOf", int.class, int.class, List.class);
      usual.setAccessible(true);
      for (var flag : (List<?>) usual.invoke(null, 3, 12, jvm)) command.add((String) flag); // As for a node of four cores.
      command.addAll(List.of("-cp", classes.endsWith("*") ? System.getProperty("java.class.path").split(":")[0] + ":" + classes // A whole build.
              : (classes.isEmpty() ? "" : classes + ":") + System.getProperty("java.class.path"),
          "dev.fermata.node.process.Trio", Files.createDirectories(dir).toString(), "" + port));
      command.addAll(node);
      var processes = new ArrayList<Process>();
      for (int only = 0; only < (APART ? 3 : 1); only++) {
        var own = new ArrayList<>(command);
        if (APART) own.add(own.indexOf("-cp"), "-Donly=" + only);
        processes.add(new ProcessBuilder(own).redirectError(ProcessBuilder.Redirect.INHERIT).start());
      }
      for (var process : processes) {
        var output = process.inputReader();
        for (var line = output.readLine(); !line.equals("up"); line = output.readLine()) System.out.println(line);
        Thread.ofPlatform().daemon().start(() -> output.lines().forEach(System.out::println));
      }
      pids = processes.stream().map(Process::pid).toList();
      KEPT.addAll(processes);
      var urls = List.of(0, 2, 4).stream().map(n -> URI.create("http://127.0.0.1:" + (port + n))).toList();
      var founding = "{\"peers\":[\"127.0.0.1:%d\",\"127.0.0.1:%d\",\"127.0.0.1:%d\"],\"replicas\":3,\"shards\":%d}".formatted(port + 1, port + 3, port + 5, shards);
      var answer = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build().send(HttpRequest.newBuilder(urls.getFirst().resolve("/v1/admin/founding"))
          .header("content-type", "application/json").POST(HttpRequest.BodyPublishers.ofString(founding)).build(), HttpResponse.BodyHandlers.ofString());
      if (answer.statusCode() != 200) throw new IllegalStateException(answer.body());
      nodes = urls.stream().map(url -> Client.of(List.of(url.toString()), Credentials.NONE)).toList();
      var stubs = Stubs.start("127.0.0.1", 0, LOOPS, urls, new NodeAccess(null, null), new StubListener() {
        @Override public void visited(ReceivedCall call) {
          if (call.service() == Service.APPROVER) { unanswered.decrementAndGet(); started.incrementAndGet(); }
        }
      });
      driver = new Driver(urls, LOOPS, Clock.LOCAL, _ -> {});
      var field = Driver.class.getDeclaredField("nodes");
      field.setAccessible(true);
      any = (AnyNode) field.get(driver);
      var ownJar = Path.of(classes.replaceAll(".*:", "").replace("cli/target/lib/*", "examples/tidewell/target/tidewell.jar"));
      nodes.getFirst().admin().deploy(Files.isRegularFile(ownJar) ? Files.readAllBytes(ownJar) : Example.TIDEWELL.jar(), Stubs.services(URI.create("h2c://" + stubs.url().getAuthority())));
      Await.until(java.time.Duration.ofSeconds(10), () -> dev.fermata.verification.driver.Layout.of(driver).isLedEvenlyBy(3));
      Traffic.STANDARD.tune(stubs);
      market = Market.open(driver, "y1", Traffic.STANDARD, 7);
      pinned = words.contains("pin");
      if (words.contains("homes")) { driver.preferHomes(); stubs.preferHomes(); }
      Thread.ofPlatform().daemon().start(this::generate);
    }

    void choose(String variant, boolean warming) throws Exception {
      variant = own + "+" + variant;
      Files.move(Files.writeString(knobs.resolveSibling(name + ".next"), variant), knobs, StandardCopyOption.ATOMIC_MOVE);
      int k = num("K", 96);
      double r = 0, h = num("HOLD", 0);
      for (var part : variant.split("\\+")) {
        if (part.startsWith("k=")) k = Integer.parseInt(part.substring(2));
        if (part.startsWith("hold=")) h = Double.parseDouble(part.substring(5));
        if (part.startsWith("rate=") && !warming) r = Double.parseDouble(part.substring(5));
      }
      oneExchange = variant.contains("onex"); long q = 0; for (var part : variant.split("\\+")) if (part.startsWith("q=")) q = 1000 * Long.parseLong(part.substring(2)); quantum = q;
      hold = warming ? 0 : h;
      if (hold == 0) limit = k;
      rate = r;
    }

    void generate() {
      var random = new SplittableRandom(1);
      double due = Clock.LOCAL.now();
      for (long steerAt = 0; ; ) {
        long now = Clock.LOCAL.now();
        if (now > steerAt && timed.sum() > 0) { // Steers the geometric mean of answer-to-ack to HOLD ms.
          steerAt = now + 100_000;
          double error = Math.log(hold * 1000) - logs.sumThenReset() / Math.max(1, timed.sumThenReset());
          if (hold > 0) limit = Math.clamp(limit * Math.exp(Math.clamp(0.25 * error, -0.15, 0.15)), 6, 1000);
        }
        if (rate > 0) { // An open loop, for latency.
          long qq = quantum; double at = qq == 0 ? due : Math.ceil(due / qq) * qq; if (at > now) { LockSupport.parkNanos((long) (at - now) * 1000); continue; }
          now = (long) due;
          due += random.nextExponential() * 1e6 / rate;
        } else {
          due = now;
          if (unanswered.get() >= limit) { LockSupport.parkNanos(2_000_000); continue; }
        }
        long approval = now + 1_000_000;
        var id = Due.stamp(market.nextId(), approval);
        unanswered.incrementAndGet();
        var purchase = market.nextPurchase();
        var outcome = oneExchange // Needs a gateway whose PUT can wait.
            ? any.send(Request.put("/v1/workflows/" + id + "?wait=60s", "{\"type\":\"purchase\",\"input\":" + Json.write(purchase) + "}").about(id))
                .thenApply(response -> new Status(Json.parse(response.body()), 0))
            : driver.submit(id, Purchase.TYPE, purchase).thenCompose(_ -> driver.await(id));
        outcome.whenComplete((status, failure) -> {
          if (failure != null || !status.isCommitted()) wrong.incrementAndGet();
          ended.incrementAndGet();
          long micros = Math.max(1, Clock.LOCAL.now() - approval);
          acks.recordValue(micros);
          logs.add(Math.log(micros));
          timed.increment();
        });
      }
    }

    Map<String, Double> sample() {
      var all = new LinkedHashMap<String, Double>();
      for (var name : List.of("cpu", "lane", "log", "gc", "rocks", "other", "jit", "switches")) all.put(name, 0.0);
      all.put("time", System.nanoTime() / 1e9);
      all.put("count", 0.6 * started.get() + 0.4 * ended.get()); // About the shares of their work.
      var histogram = acks.getIntervalHistogram();
      for (long pid : pids)
        for (var task : Path.of("/proc/" + pid + "/task").toFile().listFiles())
          try {
            var name = Files.readString(task.toPath().resolve("comm"));
            var stat = Files.readString(task.toPath().resolve("schedstat")).strip().split(" ");
            var kind = name.startsWith("lane") ? "lane" : name.startsWith("log") ? "log" : name.matches("(?s)(rocksdb|state-).*") ? "rocks"
                : name.matches("(?s)C[12] Comp.*") ? "jit" : name.matches("(?s)(Z|GC |G1|Shen|VM Thread).*") ? "gc" : "other";
            double micros = Long.parseLong(stat[0]) / 1e3;
            threads.put(task.getName(), Map.entry(kind, new double[] {micros, Double.parseDouble(stat[2])}));
          } catch (java.io.IOException gone) { }
      for (var thread : threads.values()) {
        all.merge(thread.getKey(), thread.getValue()[0], Double::sum);
        if (!thread.getKey().equals("jit")) all.merge("cpu", thread.getValue()[0], Double::sum);
        all.merge("switches", thread.getValue()[1], Double::sum);
      }
      for (var page : nodes.stream().map(node -> CompletableFuture.supplyAsync(() -> node.admin().metrics(), POOL)).toList())
        for (var line : page.join().lines().toList())
          for (var counter : COUNTERS) {
            int at = counter.indexOf('=');
            if (line.startsWith(counter.substring(at + 1) + " "))
              all.merge(counter.substring(0, at), Double.parseDouble(line.substring(counter.length() - at)) / (counter.contains("KB=") ? 1000 : 1), Double::sum);
          }
      all.computeIfPresent("KB", (_, sum) -> sum / (APART ? 1 : 3)); // Each node reports the whole JVM.
      all.put("K", limit);
      all.put("p50", histogram.getValueAtPercentile(50) / 1e3);
      all.put("p99", histogram.getValueAtPercentile(99) / 1e3);
      return all;
    }
    final Map<String, Map.Entry<String, double[]>> threads = new HashMap<>();
  }
  static final boolean APART = num("APART", 0) > 0; // A JVM for each node.
  static final List<Process> KEPT = new CopyOnWriteArrayList<>();
  static final AtomicInteger NEXT = new AtomicInteger();
  static final ExecutorService POOL = Executors.newCachedThreadPool();

  public static void main(String[] specs) throws Exception {
    try (var scratch = new ScratchFolder(Path.of(opt("DIR", "/tmp")), !opt("KEEP", "").isEmpty())) {
      var starting = new ArrayList<Future<Cluster>>();
      for (int i = 0; i < specs.length; i++) {
        int n = i, from = FIRST + PER * i;
        starting.add(POOL.submit(() -> new Cluster(specs[n], scratch.cluster().resolveSibling("c" + n), opt("SERVER", from + "-" + (from + PER - 1)))));
      }
      var clusters = new ArrayList<Cluster>();
      for (var each : starting) clusters.add(each.get());
      var variants = words(opt("VARIANTS", "base"));
      var last = sample(clusters);
      for (int second = 0; second < num("WARM", 33); second++) { // The compiler sees every variant.
        for (var cluster : clusters) cluster.choose(variants.get(second % variants.size()), true);
        if (second == num("WARM", 33) - 5 && opt("SERVER", "").isEmpty()) Thread.ofPlatform().daemon().start(() -> rotate(clusters));
        Thread.sleep(1000);
        if (second % 10 == 9) { var now = sample(clusters); print("warm " + clusters.getFirst().name, window(last.getFirst(), now.getFirst())); last = now; }
      }
      for (var phase : words(opt("PHASES", "base"))) { // Such as "k=96 hold=65 rate=1000", for all clusters at once.
      System.out.println("PHASE " + phase);
      for (var cluster : clusters) cluster.choose(variants.getFirst() + "+" + phase, false);
      Thread.sleep(3000);
      var rows = new ArrayList<Row>();
      var decks = clusters.stream().map(_ -> new ArrayList<String>()).toList();
      last = sample(clusters);
      for (int window = 0; window < num("WINDOWS", 12); window++) {
        var dealt = new ArrayList<String>();
        for (int i = 0; i < clusters.size(); i++) { // Each cluster goes through all variants, in an order of its own.
          var deck = decks.get(i);
          if (deck.isEmpty()) { deck.addAll(variants); Collections.shuffle(deck); }
          var variant = deck.stream().filter(it -> !dealt.contains(it)).findFirst().orElse(deck.getFirst());
          deck.remove(variant);
          dealt.add(variant);
          clusters.get(i).choose(variant + "+" + phase, false);
        }
        if (variants.size() > 1) { Thread.sleep(num("SETTLE_MS", 1200)); last = sample(clusters); }
        Thread.sleep(num("WINDOW_MS", 3000));
        var now = sample(clusters);
        for (int i = 0; i < clusters.size(); i++) {
          rows.add(new Row(window, clusters.get(i).name, dealt.get(i), window(last.get(i), now.get(i))));
          print("  " + window + " " + clusters.get(i).name + " " + dealt.get(i), rows.getLast().figures);
        }
        last = now;
      }
      if (!rows.isEmpty()) summarize(rows, clusters.size() > 1);
      }
      if (!opt("THEN", "").isEmpty()) { // A command that is given the nodes' pids, such as a profiler.
        for (var cluster : clusters) cluster.choose(variants.getFirst(), false);
        var command = new ArrayList<>(words(opt("THEN", "")));
        clusters.forEach(cluster -> cluster.pids.forEach(pid -> command.add("" + pid)));
        last = sample(clusters);
        new ProcessBuilder(command).inheritIO().start().waitFor();
        var now = sample(clusters);
        for (int i = 0; i < clusters.size(); i++) print("then " + clusters.get(i).name, window(last.get(i), now.get(i)));
      }
      for (var cluster : clusters) System.out.println(cluster.name + ": not committed " + cluster.wrong + " of " + cluster.ended);
      scratch.proven(true);
    } catch (Throwable failure) {
      failure.printStackTrace();
    }
    Runtime.getRuntime().halt(0);
  }

  static List<Map<String, Double>> sample(List<Cluster> clusters) {
    return clusters.stream().map(it -> CompletableFuture.supplyAsync(it::sample, POOL)).toList().stream().map(CompletableFuture::join).toList();
  }

  static void rotate(List<Cluster> clusters) {
    var mask = Arena.global().allocate(128);
    try {
      for (int step = 0; ; step++, Thread.sleep(num("ROTATE_MS", 250) - 5))
          for (int i = 0; i < clusters.size(); i++) {
            int first = FIRST + PER * ((i + step) % clusters.size()), lane = 0;
            for (long pid : clusters.get(i).pids)
              for (var task : Objects.requireNonNullElse(Path.of("/proc/" + pid + "/task").toFile().list(), new String[0])) {
                boolean own = clusters.get(i).pinned && isLane(pid, task);
                mask.set(JAVA_LONG, 0, own ? 1L << first + lane++ % PER : ((1L << PER) - 1) << first);
                int _ = (int) AFFINITY.invokeExact(Integer.parseInt(task), 128L, mask);
              }
          }
    } catch (Throwable failure) {
      failure.printStackTrace();
    }
  }

  static final Map<String, Boolean> LANES = new HashMap<>();

  static boolean isLane(long pid, String task) {
    return LANES.computeIfAbsent(task, _ -> {
      try { return Files.readString(Path.of("/proc/" + pid + "/task/" + task + "/comm")).startsWith("lane"); } catch (java.io.IOException gone) { return false; }
    });
  }

  static Map<String, Double> window(Map<String, Double> from, Map<String, Double> to) {
    double count = to.get("count") - from.get("count");
    var window = new LinkedHashMap<String, Double>();
    window.put("rate", count / (to.get("time") - from.get("time")));
    to.forEach((name, value) -> {
      if (name.matches("K|p\\d\\d")) window.put(name, value);
      else if (!name.matches("time|count")) window.put(name, (value - from.getOrDefault(name, 0.0)) / count);
    });
    return window;
  }

  static void print(String label, Map<String, Double> window) {
    var line = new StringBuilder("%-20s".formatted(label));
    window.forEach((name, value) -> line.append((value >= 50 ? " %s %.0f" : value >= 5 ? " %s %.1f" : " %s %.2f").formatted(name, value)));
    System.out.println(line);
  }

  static void summarize(List<Row> rows, boolean sideBySide) {
    boolean dealt = rows.stream().map(Row::variant).distinct().count() > 1;
    List<java.util.function.Function<Row, String>> factors = List.of(row -> "w" + (sideBySide ? row.window : 0), row -> "cluster " + row.cluster, row -> "variant " + row.variant);
    var factor = factors.get(dealt ? 2 : 1);
    var reference = dealt ? "variant " + words(opt("VARIANTS", "")).getFirst() : factor.apply(rows.getFirst());
    var levels = rows.stream().map(factor).distinct().sorted().toList();
    for (var level : levels) {
      var own = rows.stream().filter(row -> factor.apply(row).equals(level)).toList();
      var mean = new LinkedHashMap<String, Double>();
      double rates = own.stream().mapToDouble(row -> row.figures.get("rate")).sum();
      own.forEach(row -> row.figures.forEach((name, value) -> mean.merge(name, name.matches("rate|K|p\\d\\d") ? value / own.size() : value * row.figures.get("rate") / rates, Double::sum)));
      print("MEAN " + level.substring(8), mean);
    }
    var lines = new TreeMap<String, String>();
    for (var name : List.of("lane", "cpu", "rate")) {
      var effects = new HashMap<String, Double>();
      var left = rows.stream().mapToDouble(row -> Math.log(row.figures.get(name))).toArray();
      for (int pass = 0; pass < 300; pass++)
        for (var each : factors)
          for (var level : rows.stream().map(each).distinct().toList()) {
            var members = java.util.stream.IntStream.range(0, rows.size()).filter(i -> each.apply(rows.get(i)).equals(level)).toArray();
            double mean = Arrays.stream(members).mapToDouble(i -> left[i]).average().orElse(0);
            effects.merge(level, mean, Double::sum);
            for (int i : members) left[i] -= mean;
          }
      double sd = Math.sqrt(Arrays.stream(left).map(x -> x * x).sum() / Math.max(1, rows.size() - effects.size() + 2));
      for (var level : levels) {
        long n = rows.stream().filter(row -> factor.apply(row).equals(level)).count();
        lines.merge(level, "  %s %+5.1f%% +-%.1f".formatted(name, 100 * Math.expm1(effects.get(level) - effects.get(reference)), 100 * sd * Math.sqrt(2.0 / n)), String::concat);
      }
    }
    lines.forEach((level, text) -> System.out.println("CHANGE %-22s%s".formatted(level.substring(8), text)));
  }
}
