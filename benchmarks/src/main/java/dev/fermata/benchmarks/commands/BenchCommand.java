package dev.fermata.benchmarks.commands;

import dev.fermata.benchmarks.purchase.Bench;
import dev.fermata.benchmarks.purchase.Load;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.benchmarks.scenario.Scenario;
import dev.fermata.benchmarks.scenario.Scenarios;
import dev.fermata.verification.chaos.nemesis.Sandbox;
import dev.fermata.verification.commands.RigOptions;
import dev.fermata.verification.commands.TrafficOptions;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Heap;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Setup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    footer = {"%nExamples:", "  fermata bench --rate 1000", "  fermata bench hot-item"},
    description = {
      "Measures purchases under open-loop load, or a named scenario, and checks every result.",
      "The last line is JSON. Exits with 1 if a result was wrong, and 3 if a target was missed."
    })
final class BenchCommand implements Callable<Integer> {
  private static final Duration USUAL_DURATION = Duration.ofSeconds(30);

  /** The load before each later rate is measured. */
  private static final Duration SETTLING = Duration.ofSeconds(3);

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      completionCandidates = Scenarios.class,
      description = "One of ${COMPLETION-CANDIDATES}.")
  @Nullable String scenario;

  @Option(names = "--rate", description = "Purchases a second.")
  double rate = 500;

  @Option(
      names = "--then",
      split = ",",
      paramLabel = "RATE",
      description = "Goes on to measure these rates, on the same warm cluster.")
  List<Double> laterRates = new ArrayList<>();

  @Option(names = "--duration", description = "Seconds measured: 30, or what the scenario says.")
  @Nullable Long seconds;

  @Option(names = "--warm-up", description = "Seconds of load before that.")
  long warmUpSeconds = 20;

  @Option(names = "--seed", description = "Repeats a run's purchases; otherwise they are fresh.")
  @Nullable Long seed;

  @Option(names = "--find-rate", description = "Searches from --rate for the highest sustained.")
  boolean findRate;

  @Option(names = "--p99-ms", description = "The answer-to-ack p99 that counts as sustained.")
  double p99Millis = 50;

  @Option(
      names = "--limit",
      description = "The highest sustained rate, so that flood need not search.")
  @Nullable Double limit;

  @Option(names = "--variant", split = ",", description = "Runs only these of a scenario's.")
  List<String> variants = new ArrayList<>();

  @Option(names = "--scale", description = "Multiplies a scenario's sizes; targets are for 1.")
  double scale = 1;

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin PeersOptions peers = new PeersOptions();
  @Mixin RigOptions rig = new RigOptions();
  @Mixin TrafficOptions traffic = new TrafficOptions();

  @Override
  public Integer call() throws IOException {
    if (scenario != null && Scenarios.named(scenario).needsSandbox() && !Sandbox.isInside()) {
      var obstacle = Sandbox.whyNot();
      if (obstacle.isPresent()) {
        throw new IllegalStateException("This scenario needs Linux namespaces. " + obstacle.get());
      }
      return Sandbox.rerunInside();
    }
    var duration = Optional.ofNullable(seconds).map(Duration::ofSeconds);
    var load =
        new Load(
            traffic.traffic(),
            rate,
            Duration.ofSeconds(warmUpSeconds),
            duration.orElse(USUAL_DURATION),
            seed != null ? seed : ThreadLocalRandom.current().nextLong(1L << 48));
    Heap.keepSmall();
    if (peers.wanted) {
      return peers.run(rig, load.traffic(), load.seed(), spec.commandLine().getParseResult());
    }
    var setup = rig.prepare();
    var card = new Scorecard(System.out);
    card.note("seed", load.seed());
    if (scenario != null) {
      Scenarios.named(scenario)
          .run(
              new Scenario.Terms(
                  setup, load, p99Millis, Optional.ofNullable(limit), duration, scale, variants),
              card);
    } else {
      measure(setup, load, card);
    }
    return card.finish();
  }

  private void measure(Setup setup, Load load, Scorecard card) throws IOException {
    try (var started = Rig.start(setup, Example.TIDEWELL)) {
      var bench = Bench.atAConstantLoad(started);
      if (findRate) {
        bench.findSustainedRate(load, p99Millis, card);
      } else {
        bench.measure(load, card);
        var later = new Load(load.traffic(), rate, SETTLING, load.duration(), load.seed());
        for (double laterRate : laterRates) {
          later = later.at(laterRate);
          bench.measure(later, card.section("at" + Math.round(laterRate)));
        }
      }
    }
  }
}
