package dev.fermata.verification.commands;

import dev.fermata.verification.simulation.IdleTraffic;
import dev.fermata.verification.simulation.SeedRunner;
import dev.fermata.verification.simulation.Simulation;
import dev.fermata.verification.simulation.stories.Story;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description = "Runs whole clusters through faults in virtual time, and checks every promise.",
    footer = {
      "%nExamples:",
      "  fermata simulate --seeds 1000",
      "  fermata simulate --seed 42 --trace"
    })
final class SimulateCommand implements Callable<Integer> {
  @Option(names = "--seeds", description = "How many seeds to run.")
  long seeds = 200;

  @Option(
      names = "--from",
      description =
          "The first of them. Those below 0 have an archive, and by default an eighth are. Those"
              + " from 500000000000 on have a crowd of workflows that are rewound among replies.")
  @Nullable Long from;

  @Option(names = "--threads", description = "How many run at a time.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--most-failures", description = "Stop once so many have failed.")
  int maxFailures = 10;

  @Option(names = "--seed", description = "Run just this one.")
  @Nullable Long seed;

  @Option(names = "--trace", description = "With --seed: print all that happens.")
  boolean trace;

  @Option(
      names = "--idle",
      arity = "2",
      paramLabel = "NODES SHARDS",
      hideParamSyntax = true,
      description = "Instead, count what a cluster of this size sends when founded and at rest.")
  List<Integer> idle = new ArrayList<>();

  @Override
  public Integer call() {
    if (!idle.isEmpty()) {
      System.out.println(IdleTraffic.measure(idle.getFirst(), idle.getLast()));
      return 0;
    }
    if (seed != null) {
      var report = Simulation.run(seed, trace ? System.out::println : null);
      System.out.println(report);
      return report.passed() ? 0 : 1;
    }
    long first = from == null ? -SeedRunner.withAnArchive(seeds) : from;
    var seedRunner = SeedRunner.run(first, seeds, threads, maxFailures, System.out::println);
    System.out.println(seedRunner);
    boolean passed = seedRunner.failed().isEmpty();
    for (var story : from == null ? List.of(Story.values()) : List.<Story>of()) {
      var runner =
          SeedRunner.run(
              story.firstSeed(),
              Story.seedsBeside(seeds),
              threads,
              maxFailures,
              System.out::println);
      System.out.printf(
          "%s: %d more from %d on, of which %d failed.%n",
          story, Story.seedsBeside(seeds), story.firstSeed(), runner.failed().size());
      passed &= runner.failed().isEmpty();
    }
    return passed ? 0 : 1;
  }
}
