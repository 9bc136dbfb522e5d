package dev.fermata.benchmarks.commands;

import dev.fermata.benchmarks.distributed.LoadShare;
import dev.fermata.benchmarks.distributed.ProgressReporter;
import dev.fermata.core.rpc.Groups;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.ClockSync;
import dev.fermata.verification.commands.TrafficOptions;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.history.HistoryFile;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = {
      "Makes one machine's share of a load of purchases, and records it for 'judge'.",
      "Rates and sizes are those of all shares together. Start them at about the same time."
    },
    footer = {
      "%nExample, on the third of four machines:",
      "  fermata load --cluster URLS --clock http://S:7000 --market m1 --share 2/4 \\",
      "      --rate 1000,2000,4000 --history m1-2.history"
    })
final class LoadCommand implements Runnable {
  @Option(names = "--cluster", split = ",", paramLabel = "URL", description = "The nodes to ask.")
  List<URI> cluster = List.of(URI.create("http://127.0.0.1:7100"));

  @Option(names = "--clock", paramLabel = "URL", description = "The stubs whose time all keep.")
  URI clock = URI.create("http://127.0.0.1:7000");

  @Option(
      names = "--market",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "A name that this cluster has not seen, the same for all shares.")
  String market = "";

  @Option(
      names = "--share",
      split = "/",
      paramLabel = "I/N",
      hideParamSyntax = true,
      description = "Which share this is, counted from 0, of how many.")
  int[] share = {0, 1};

  @Option(
      names = "--rate",
      split = ",",
      description =
          "Purchases a second. Several are tried in turn, until the cluster is saturated.")
  List<Double> rates = List.of(500.0);

  @Option(names = "--ramp", description = "Seconds in which to climb to each rate.")
  long rampSeconds = 20;

  @Option(names = "--duration", description = "Seconds measured at each rate.")
  long seconds = 30;

  @Option(
      names = "--crowd",
      paramLabel = "N",
      description = "Submits just N purchases, whose answers the stubs may hold and release.")
  @Nullable Integer crowd;

  @Option(names = "--home", paramLabel = "SHARD", description = "Gives a crowd one coordinator.")
  @Nullable Integer home;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Waits for this time once the market is stocked, so that shares keep in step.")
  long startAtSeconds;

  @Option(names = "--loops", description = "Event loops.")
  int loops = 2;

  @Option(names = "--history", description = "The *.history file to write.")
  Path history = Path.of("load" + HistoryFile.SUFFIX);

  /**
   * Saves a hop: 5.4 of 26.9 packets a purchase, at 5,900 a second. It is off so that figures hold
   * for a client that asks any node. Turn it on to load a large cluster, and say so beside the
   * figures. See journal/scaling-out.md.
   */
  @Option(names = "--direct", description = "Asks each workflow's home's leader, not any node.")
  boolean direct;

  @Mixin TrafficOptions traffic = new TrafficOptions();

  @Override
  public void run() {
    var part = new LoadShare.Part(share[0], share[share.length - 1]);
    long seed = ThreadLocalRandom.current().nextLong(1L << 48);
    var clockSync = ClockSync.follow(clock);
    try (var file = new HistoryFile(history);
        var progressReporter = new ProgressReporter();
        var driver = new Driver(cluster, loops, Clock.LOCAL, file.andThen(progressReporter))) {
      if (direct) {
        driver.preferHomes();
      }
      var load = new LoadShare(driver, market, traffic.traffic(), part, seed);
      driver.clock().sleepUntil(startAtSeconds * 1_000_000);
      if (crowd != null) {
        load.crowd(crowd, rates.getFirst(), ids(driver));
      } else {
        var ramp = Duration.ofSeconds(rampSeconds);
        load.trade(rates, ramp, Duration.ofSeconds(seconds), progressReporter::isSaturated);
      }
    }
    System.out.printf(
        "Seed %d, clock within %.2f ms. Nothing is checked yet: give all histories to 'judge'.%n",
        seed, clockSync.worstErrorMillis());
  }

  private Predicate<String> ids(Driver driver) {
    if (home == null) {
      return _ -> true;
    }
    int wanted = home;
    int shards = Layout.of(driver).shards().size();
    if (wanted < 0 || wanted >= shards) {
      throw new IllegalArgumentException("--home must be from 0 to " + (shards - 1) + ".");
    }
    return id -> Groups.shardOf(id, shards) == wanted;
  }
}
