import dev.fermata.verification.driver.*;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Figures;
import java.nio.file.Path;
import java.util.*;

/**
 * Starts one new cluster for each argument, with that argument's flags, and loads it at once. One
 * driver serves them all, and is warmed on a cluster of its own, number -1.
 *
 * <p>java -XX:+UseZGC -Dfermata.home=. -Dcores=0-11 -cp 'cli/target/lib/*' ColdStart.java '' '-XX:…'
 */
public class ColdStart {
  public static void main(String[] variants) throws Exception {
    int nodes = Integer.getInteger("nodes", 3);
    for (int i = -1; i < variants.length; i++) {
      var variant = i < 0 ? "" : variants[i];
      int seconds = i < 0 ? 6 : Integer.getInteger("seconds", 24);
      var flags = Arrays.stream(variant.split(" ")).filter(it -> !it.isEmpty()).toList();
      var setup = new Setup(Path.of(System.getProperty("java.io.tmpdir")), false,
          dir -> dev.fermata.node.local.Plan.of(dir).nodes(nodes).replicas(nodes).shards(Integer.getInteger("shards", 9))
              .port(Integer.getInteger("port", 0)).prefix(Cores.prefix(System.getProperty("cores")))
              .jvmFlags(flags.stream().filter(it -> !it.startsWith("--")).toList())
              .nodeFlags(flags.stream().filter(it -> it.startsWith("--")).toList()),
          List.of(), "127.0.0.1", "h2c", Integer.getInteger("loops", 4));
      long launched = dev.fermata.stubs.Clock.LOCAL.now();
      try (var rig = Rig.start(setup, Example.TIDEWELL)) {
        Traffic.STANDARD.tune(rig.stubs());
        var market = Market.open(rig.driver(), rig.phase(), Traffic.STANDARD, System.nanoTime());
        long start = rig.now();
        var cpu = rig.processes().cpu();
        market.trade(Integer.getInteger("rate", 1000), new Window(start, start + seconds * 1_000_000L)).join();
        cpu = rig.processes().cpu().minus(cpu);
        var history = rig.endPhase(market.seededChannels());
        var whole = new Window(start, rig.now());
        var all = Figures.of(history, whole);
        var p99s = new StringJoiner(" ");
        long steady = start;
        for (long at = start + 1_000_000; at < start + seconds * 1_000_000L; at += 1_000_000) {
          var second = Figures.of(history, new Window(at, at + 1_000_000));
          p99s.add("" + Math.round(second.answerToAck().p99()));
          steady = second.isSustained(50) ? steady : at + 1_000_000;
        }
        dev.fermata.benchmarks.purchase.Bench.noteStarvation(history, all, whole);
        System.out.printf("[%s] load at %.1f s, steady at %.1f, CPU %d s, refused %d, %s: %s%n", i,
            (start - launched) / 1e6, (steady - launched) / 1e6, cpu.toSeconds(), all.refused(),
            rig.check(history, 1).passed() ? "right" : "WRONG", p99s);
        if (Integer.getInteger("then") instanceof Integer rate) {
          var load = new dev.fermata.benchmarks.purchase.Load(Traffic.STANDARD, rate,
              java.time.Duration.ofSeconds(10), java.time.Duration.ofSeconds(6), System.nanoTime());
          var card = new dev.fermata.benchmarks.purchase.Scorecard(new java.io.PrintStream(java.io.OutputStream.nullOutputStream()));
          var trial = new dev.fermata.benchmarks.purchase.Bench(rig).measure(load, card);
          var acks = trial.figures().answerToAck();
          System.out.printf("  then %.2f ms, %.1f / %.0f, exit %d%n", trial.cpuMillisPerPurchase(), acks.p50(), acks.p99(), card.finish());
        }
      }
    }
  }
}
