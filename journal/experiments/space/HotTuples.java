package experiments;

import com.google.protobuf.ByteString;
import dev.fermata.core.lane.Admin;
import dev.fermata.core.lane.Lane;
import dev.fermata.core.lane.Settings;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Machine;
import dev.fermata.core.port.Outside;
import dev.fermata.core.port.Store;
import dev.fermata.core.route.Lanes;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.memory.Scheduler;
import dev.fermata.memory.SoloLogs;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The figures in hot-tuples.md: the whole core on 8 shards in virtual time, where each write to a
 * log and each confirmation of a leader takes 1 ms. Run it with the classpath of `testkit`, and
 * with alternatives.patch applied for the options that lost.
 */
public final class HotTuples {
  final Scheduler scheduler = new Scheduler(1);
  final Random random = new Random(1);
  final List<Runnable> atGate = new ArrayList<>();
  final List<Status> ended = new ArrayList<>();
  final Lane lane;
  boolean gateIsOpen;
  long entries;
  long calls;
  long ids;

  public static void main(String[] args) {
    var run = new HotTuples();
    int n = Integer.parseInt(args[1]);
    switch (args[0]) {
      case "counter" -> run.counters(n, List.of("a"));
      case "counters" -> run.counters(n, List.of("a", "b", "c"));
      case "plenty" -> run.stock(n, 3 * n, 1, false);
      case "scarce" -> run.stock(n, n * 3 / 5, 1, false);
      case "penniless" -> run.stock(n, n * 3 / 5, 1, true);
      case "pairs" -> run.stock(n, n * 3 / 5, 2, false);
      default -> run.queue(n);
    }
  }

  HotTuples() {
    var self = MemoryNode.info("n1");
    var settings = Settings.of(self, List.of(), Lanes.ONE);
    var network = new MemoryNetwork(scheduler);
    lane = new MemoryNode(scheduler, network, settings, new MemoryRecords(), this::slowLogs, _ -> this::call).lane(0);
    this.<String>done(then -> lane.admin().found(List.of(self.getPeer()), 8, 1, then));
    var jar = Program.pack(List.of(Programs.class));
    this.<Admin.Deployed>done(then -> lane.admin().deploy(jar, Map.of("gate", "http://gate"), then));
  }

  void counters(int n, List<String> keys) {
    keys.forEach(key -> put(op("counter", key, "{\"n\":0}", 1)));
    for (int i = 0; i < n; i++) {
      var order = new ArrayList<>(keys);
      java.util.Collections.shuffle(order, random);
      start("increment", wish(order, 1, false), () -> {});
    }
    openGate(n);
  }

  void stock(int n, int units, int lines, boolean penniless) {
    var items = List.of("a", "b", "c");
    items.forEach(item -> put(op("stock", item, "{}", units)));
    put(op("stock", "last-cent", "{}", 1));
    for (int i = 0; i < n; i++) {
      int first = random.nextInt(3);
      var keys = lines == 1 ? List.of("a") : List.of(items.get(first), items.get((first + 1) % 3));
      start("buy", wish(keys, 1 + random.nextInt(3), penniless && i % 3 == 0), () -> {});
    }
    openGate(n);
  }

  /** 200 workers do 5,000 of so many jobs, each with a call of up to 20 ms. */
  void queue(int jobs) {
    for (int from = 0; from < jobs; from += 500) {
      put(IntStream.range(from, from + 500).mapToObj(i -> op("jobs", "", "{\"n\":" + i + "}", 1)).collect(Collectors.joining(",")));
    }
    int[] left = {Math.min(jobs, 5_000)};
    int total = left[0];
    gateIsOpen = true;
    var next =
        new Runnable() {
          @Override
          public void run() {
            if (left[0]-- > 0) start("work", "{}", this);
          }
        };
    IntStream.range(0, 200).forEach(_ -> next.run());
    measure(total);
  }

  void openGate(int n) {
    scheduler.runUntil(() -> atGate.size() == n, 60_000);
    scheduler.runFor(3_000);
    gateIsOpen = true;
    atGate.forEach(Runnable::run);
    measure(n);
  }

  void measure(int n) {
    long began = scheduler.millis();
    long cpu = System.nanoTime();
    entries = 0;
    scheduler.runUntil(() -> ended.size() == n || System.nanoTime() - cpu > 100e9, 3_000_000);
    System.out.printf(
        "ended %d, committed %d in %d virtual ms; rewinds %.2f each, most %d; log entries %.1f each; calls %d; real %d ms%n",
        ended.size(),
        ended.stream().filter(it -> it.getEnding().getReason().isEmpty()).count(),
        scheduler.millis() - began,
        ended.stream().mapToInt(Status::getRewinds).average().orElse(0),
        ended.stream().mapToInt(Status::getRewinds).max().orElse(0),
        entries / (double) n,
        calls,
        (System.nanoTime() - cpu) / 1_000_000);
  }

  void start(String type, String input, Runnable then) {
    var id = "w" + ids++;
    lane.desk().start(id, type, ByteString.copyFromUtf8(input), "", started -> await(id, value(started), then));
    if (!gateIsOpen) scheduler.runFor(1);
  }

  void await(String id, Status status, Runnable then) {
    if (status.hasEnding()) {
      ended.add(status);
      then.run();
    } else {
      lane.desk().status(id, 60_000, next -> await(id, value(next), then));
    }
  }

  void call(Outside.Post post, Consumer<Outside.Result> then) {
    calls++;
    Runnable answer = () -> then.accept(new Outside.Responded(200, ByteString.copyFromUtf8("{}")));
    if (gateIsOpen) {
      scheduler.after(random.nextInt(20), answer);
    } else {
      atGate.add(() -> scheduler.after(random.nextInt(20), answer));
    }
  }

  void put(String ops) {
    var body = ByteString.copyFromUtf8("{\"put\":[" + ops + "]}");
    this.<Status>done(then -> lane.desk().transact("t" + ids++, body, then));
    scheduler.runFor(20);
  }

  static String op(String channel, String key, String tuple, int count) {
    return "{\"channel\":\"%s\",\"key\":\"%s\",\"tuple\":%s,\"count\":%d}".formatted(channel, key, tuple, count);
  }

  static String wish(List<String> keys, int quantity, boolean penniless) {
    return "{\"keys\":[\"%s\"],\"quantity\":%d,\"penniless\":%b}".formatted(String.join("\",\"", keys), quantity, penniless);
  }

  <T> void done(Consumer<Consumer<Outcome<T>>> start) {
    value(scheduler.await(60_000, start));
  }

  static <T> T value(Outcome<T> outcome) {
    if (outcome instanceof Outcome.Done<T>(var value)) return value;
    throw new AssertionError(outcome);
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  Logs slowLogs(Loop loop) {
    var logs = new SoloLogs("n1", loop);
    return proxy(
        Logs.class,
        (_, method, args) -> {
          if (method.getName().equals("open")) {
            var machines = (BiFunction<Log, Store, Machine>) args[4];
            args[4] = (BiFunction<Log, Store, Machine>) (log, store) -> machines.apply(slow(log, loop), store);
          }
          return method.invoke(logs, args);
        });
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  Log slow(Log log, Loop loop) {
    return proxy(
        Log.class,
        (_, method, args) -> {
          switch (method.getName()) {
            case "propose" -> {
              entries++;
              loop.after(1, () -> log.propose(args[0], (Consumer) args[1]));
            }
            case "confirm" -> loop.after(1, () -> log.confirm((Runnable) args[0]));
            default -> {
              return method.invoke(log, args);
            }
          }
          return null;
        });
  }

  static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
