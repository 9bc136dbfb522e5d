package dev.fermata.benchmarks.commands;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.benchmarks.yardstick.Yardstick;
import dev.fermata.verification.commands.TrafficOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "yardstick",
    footer = {"%nExample:", "  fermata yardstick ../before --cores 6,7,8,9,10,11"},
    description = {
      "Compares the CPU of a purchase with that of another built checkout. It needs Linux.",
      "The last line is JSON. Exits with 1 if a purchase did not commit."
    })
final class YardstickCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BASE", description = "The checkout to compare this one with.")
  Path base = Path.of("");

  @Option(names = "--cores", split = ",", paramLabel = "CORE", description = "Six, for the nodes.")
  List<Integer> cores = List.of(0, 1, 2, 3, 4, 5);

  @Option(names = "--shards", description = "How many each cluster has.")
  int shards = 3;

  @Option(names = "--in-flight", description = "Purchases that have not yet made their calls.")
  int inFlight = 96;

  @Option(names = "--warm-up", description = "Seconds of load before the first window.")
  long warmUpSeconds = 36;

  @Option(names = "--windows", description = "How many are measured, of 3 s each.")
  int windows = 12;

  @Mixin TrafficOptions traffic = new TrafficOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cores.size() != Yardstick.CORES || cores.stream().anyMatch(core -> core < 0)) {
      throw new IllegalArgumentException("--cores takes the numbers of six cores.");
    }
    if (windows < 2 || inFlight < 1 || warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "--windows must be at least 2, --in-flight at least 1, and --warm-up at least 0.");
    }
    if (traffic.traffic().reads() > 0 || traffic.traffic().rejections() > 0) {
      throw new IllegalArgumentException(
          "The yardstick makes only purchases that commit. Leave out --reads and --rejections.");
    }
    var terms =
        new Yardstick.Terms(
            base,
            Path.of(System.getProperty("fermata.home", ".")),
            cores,
            shards,
            traffic.traffic(),
            inFlight,
            Duration.ofSeconds(warmUpSeconds),
            windows);
    var card = new Scorecard(System.out);
    boolean allCommitted = Yardstick.run(terms, card);
    int code = card.finish();
    return allCommitted ? code : 1;
  }
}
