package dev.fermata.benchmarks.commands;

import dev.fermata.benchmarks.peers.Comparison;
import dev.fermata.benchmarks.peers.Curves;
import dev.fermata.benchmarks.peers.SystemKind;
import dev.fermata.verification.commands.RigOptions;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The part of 'bench' that compares Fermata with Restate and DBOS. */
final class PeersOptions {
  private static final int SERVER_CORES = 12;
  private static final int MIN_DRIVER_CORES = 2;
  private static final int LOOPS = 4;

  /** Only a shard's leader does its work, so each lane of each node should lead one. */
  private static final int SHARDS = 9;

  private static final long WARM_UP_SECONDS = 40;
  private static final long WINDOW_SECONDS = 12;

  @Option(
      names = "--peers",
      description =
          "Compares with Restate and DBOS on cores 0-11, installing them if need be. Each gets 40 s of warm-up and trials of 12 s: about 12 minutes in all.")
  boolean wanted;

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "With --peers: runs only these, in this order.")
  List<SystemKind> systems = List.of(SystemKind.values());

  @Option(
      names = "--from",
      split = ",",
      paramLabel = "NAME=RATE",
      description = "With --peers: where a search begins, as in fermata=3000,dbos=320.")
  Map<SystemKind, Double> firstRates = new EnumMap<>(SystemKind.class);

  @Option(names = "--trials", description = "With --peers: the most rates that a search tries.")
  int trials = 6;

  @Option(names = "--out", description = "With --peers: the folder for the plots and peers.json.")
  Path out = Path.of("target", "peers");

  @Option(
      names = "--redraw",
      paramLabel = "FILE",
      description = "With --peers: only draws the plots, from a peers.json or a run's output.")
  @Nullable Path redraw;

  int run(RigOptions rig, Traffic traffic, long seed, ParseResult given) throws IOException {
    if (redraw != null) {
      Curves.redraw(redraw, out);
      return 0;
    }
    if (!rig.cluster.isEmpty()) {
      throw new IllegalArgumentException("--peers starts its own nodes. Leave out --cluster.");
    }
    divideCores(rig);
    rig.loops = given.matchedOptionValue("--loops", LOOPS);
    rig.shards = given.matchedOptionValue("--shards", SHARDS);
    var warmUp = Duration.ofSeconds(given.matchedOptionValue("--warm-up", WARM_UP_SECONDS));
    var window = Duration.ofSeconds(given.matchedOptionValue("--duration", WINDOW_SECONDS));
    var terms = new Comparison.Terms(systems, firstRates, traffic, seed, warmUp, window, trials);
    return new Comparison(rig.prepare(), terms, System.out).run(out);
  }

  private static void divideCores(RigOptions rig) {
    if (rig.serverCores != null && rig.driverCores != null) {
      return;
    }
    int cores = Runtime.getRuntime().availableProcessors();
    if (rig.serverCores != null
        || rig.driverCores != null
        || cores < SERVER_CORES + MIN_DRIVER_CORES) {
      throw new IllegalArgumentException(
          "Give both --server-cores and --driver-cores, or neither on a machine with 14 cores or more.");
    }
    rig.serverCores = "0-" + (SERVER_CORES - 1);
    rig.driverCores = SERVER_CORES + "-" + (cores - 1);
  }
}
