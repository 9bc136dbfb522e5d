import dev.fermata.core.rpc.Groups;
import dev.fermata.verification.driver.*;
import dev.fermata.verification.history.*;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;

/**
 * For each argument's JVM flags, freezes one node of a warm cluster twice. It prints the waits by
 * when they fell due, beside the CPU and the deoptimizations of one survivor.
 */
public class Deaths {
  public static void main(String[] variants) throws Exception {
    int rate = Integer.getInteger("rate"), shards = Integer.getInteger("shards", 9);
    for (var variant : variants) {
      var logs = Files.createTempDirectory("jit");
      var flags = new ArrayList<>(List.of((variant + " -Xlog:jit+compilation=debug:file=" + logs + "/%p:timemillis").trim().split(" ")));
      var setup = new Setup(logs, true,
          dir -> dev.fermata.node.local.Plan.of(dir).nodes(3).replicas(3).shards(shards).port(0)
              .prefix(Cores.prefix(System.getProperty("cores"))).jvmFlags(flags),
          List.of(), "127.0.0.1", "h2c", Integer.getInteger("loops", 2));
      try (var rig = Rig.start(setup, Example.TIDEWELL)) {
        Await.require("ready", () -> IntStream.range(0, 3).mapToObj(rig.driver()::isReady).allMatch(Await::join));
        Traffic.STANDARD.tune(rig.stubs());
        var market = Market.open(rig.driver(), rig.phase(), Traffic.STANDARD, 7);
        var trade = market.trade(rate, new Window(rig.now(), Long.MAX_VALUE));
        long pid = rig.processes().cluster().member("n1").pid();
        var prints = new ArrayList<java.util.function.Consumer<History>>();
        System.out.println("== " + variant + " " + logs);
        for (int death = 0; death < Integer.getInteger("deaths", 2); death++) {
          Await.sleep(Duration.ofSeconds(death == 0 ? 24 : 20));
          rig.driver().leaveSilentNodesPromptly();
          rig.stubs().leaveSilentNodesPromptly();
          var lost = Layout.of(rig.driver()).shards().stream().filter(it -> it.leader().orElse("").equals("n2")).map(Layout.Group::id).toList();
          long at = rig.processes().freeze("n2"), wall = System.currentTimeMillis() - (rig.now() - at) / 1000;
          var samples = new ArrayList<>(List.of(ColdStarts.cpu(pid)));
          for (int step = 1; step <= 12; step++) {
            rig.driver().clock().sleepUntil(at + step * 100_000L);
            samples.add(ColdStarts.cpu(pid));
          }
          Await.sleep(Duration.ofMillis(1200));
          rig.processes().thaw("n2");
          prints.add(history -> {
            System.out.println(" death at " + wall + ", lost " + lost + ", calm " + Figures.of(history, new Window(at - 4_000_000, at - 1_000_000)).answerToAck());
            for (var kind : List.of("affected", "bystander", "talking")) {
              var line = new StringBuilder("  " + kind + " p50/p99:");
              for (int step = -1; step < 12; step++) {
                var waits = Latency.of(Figures.dueIn(history, new Window(at + step * 100_000L, at + (step + 1) * 100_000L)).stream()
                    .filter(it -> !it.refused() && kind.equals(rig.driver().lostConnectionFor(it.id()) || rig.stubs().lostConnectionFor(it.id()) ? "talking"
                        : keysOf(it).anyMatch(key -> lost.contains(Groups.shardOf(key, shards))) ? "affected" : "bystander"))
                    .mapToLong(Figures::answerToAck));
                line.append(" %.0f/%.0f".formatted(waits.p50(), waits.p99()));
              }
              System.out.println(line);
            }
            for (var kind : List.of("lane", "C1", "C2", "gc", "other")) {
              System.out.println("  " + kind + ": " + IntStream.range(1, samples.size()).mapToObj(i -> "" + 10 * (samples.get(i).getOrDefault(kind, 0L) - samples.get(i - 1).getOrDefault(kind, 0L))).collect(Collectors.joining(" ")));
            }
            try (var lines = Files.lines(logs.resolve("" + pid))) {
              var deopts = new TreeMap<Long, Integer>();
              lines.filter(it -> it.contains("uncommon trap") || it.contains("marked for deopt")).map(it -> Long.parseLong(it.substring(1, 14)) - wall)
                  .filter(it -> it >= 0 && it < 1200).forEach(it -> deopts.merge(it / 100, 1, Integer::sum));
              System.out.println("  deoptimized: " + deopts);
            } catch (java.io.IOException e) {
              throw new java.io.UncheckedIOException(e);
            }
          });
        }
        trade.complete(null);
        var history = rig.endPhase(market.seededChannels());
        prints.forEach(it -> it.accept(history));
      }
    }
    System.exit(0);
  }

  static Stream<String> keysOf(WorkflowHistory story) {
    var input = Json.parse(story.submission().orElseThrow().input());
    return Stream.concat(Stream.of(story.id(), input.path("buyer").asText()), input.path("lines").findValuesAsText("item").stream());
  }
}
