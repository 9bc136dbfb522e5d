import dev.fermata.verification.driver.*;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;

/**
 * Restarts one stocked cluster once for each argument, with that argument's JVM flags, and loads it
 * as soon as it is ready. It prints each second's waits, and what the threads of one node did.
 */
public class ColdStarts {
  static Rig rig;

  public static void main(String[] variants) throws Exception {
    int nodes = Integer.getInteger("nodes", 3), rate = Integer.getInteger("rate"), seconds = Integer.getInteger("seconds", 16);
    var file = Files.createTempFile("flags", "");
    Files.writeString(file, "-XX:TieredStopAtLevel=1");
    var setup = new Setup(Path.of(System.getProperty("java.io.tmpdir")), Boolean.getBoolean("keep"),
        dir -> dev.fermata.node.local.Plan.of(dir).nodes(nodes).replicas(nodes).shards(Integer.getInteger("shards", 9))
            .port(0).prefix(Cores.prefix(System.getProperty("cores"))).jvmFlags(List.of("@" + file)),
        List.of(), "127.0.0.1", "h2c", Integer.getInteger("loops", 2));
    try (var started = Rig.start(setup, Example.TIDEWELL)) {
      rig = started;
      Traffic.STANDARD.tune(rig.stubs());
      var market = Market.open(rig.driver(), rig.phase(), Traffic.STANDARD, System.nanoTime());
      market.trade(rate / 2, new Window(rig.now(), rig.now() + 1_000_000L * Integer.getInteger("driverWarmUp", 8))).join();
      rig.endPhase(market.seededChannels());
      for (var variant : variants) {
        market = Market.open(rig.driver(), rig.phase(), Traffic.STANDARD, System.nanoTime());
        var processes = rig.processes();
        Await.sleep(Duration.ofMillis(1000));
        processes.ids().forEach(processes::kill);
        Files.writeString(file, variant.startsWith("@") ? Files.readString(Path.of(variant.substring(1))) : variant);
        long launched = rig.now();
        processes.ids().forEach(processes::restart);
        Await.require("ready", () -> IntStream.range(0, nodes).mapToObj(rig.driver()::isReady).allMatch(Await::join));
        long start = rig.now();
        long pid = processes.cluster().members().getLast().pid();
        var samples = new ArrayList<>(List.of(cpu(pid)));
        var trade = market.trade(rate, new Window(start, start + seconds * 1_000_000L));
        for (int at = 2; at <= seconds; at += 2) {
          rig.driver().clock().sleepUntil(start + at * 1_000_000L);
          samples.add(cpu(pid));
        }
        trade.join();
        var history = rig.endPhase(market.seededChannels());
        System.out.printf("== %s%n ready %.1f s, refused %d, %s; before: %s%n", variant, (start - launched) / 1e6,
            Figures.of(history, new Window(start, rig.now())).refused(),
            !Boolean.getBoolean("check") ? "unchecked" : rig.check(history, 1).passed() ? "right" : "WRONG", samples.getFirst());
        var p99s = new StringJoiner(" ", " p50/p99: ", "");
        for (long at = start; at < start + seconds * 1_000_000L; at += 2_000_000) {
          var acks = Figures.of(history, new Window(at, at + 2_000_000)).answerToAck();
          p99s.add("%.0f/%.0f".formatted(acks.p50(), acks.p99()));
        }
        System.out.println(p99s);
        var line = new StringBuilder();
        for (var kind : List.of("lane", "C1", "C2", "gc", "other")) {
          line.append(" ").append(kind).append(":");
          for (int i = 1; i < samples.size(); i++) line.append(" ").append((samples.get(i).getOrDefault(kind, 0L) - samples.get(i - 1).getOrDefault(kind, 0L)) / 2);
        }
        System.out.println(line);
      }
    }
  }

  /** Hundredths of a second, by kind of thread. */
  static Map<String, Long> cpu(long pid) throws Exception {
    var sums = new TreeMap<String, Long>();
    for (var task : new java.io.File("/proc/" + pid + "/task").listFiles()) {
      try {
        var stat = Files.readString(task.toPath().resolve("stat"));
        var name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
        var fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
        var kind = name.startsWith("C1") || name.startsWith("C2") ? name.substring(0, 2) : name.contains("lane") ? "lane" : name.startsWith("Z") || name.startsWith("G") ? "gc" : "other";
        sums.merge(kind, Long.parseLong(fields[11]) + Long.parseLong(fields[12]), Long::sum);
      } catch (java.io.IOException ended) {
      }
    }
    return sums;
  }
}
