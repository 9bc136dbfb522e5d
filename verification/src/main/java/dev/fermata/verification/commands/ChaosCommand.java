package dev.fermata.verification.commands;

import dev.fermata.verification.chaos.Chaos;
import dev.fermata.verification.chaos.ExternalFaults;
import dev.fermata.verification.chaos.FaultSource;
import dev.fermata.verification.chaos.nemesis.FaultType;
import dev.fermata.verification.chaos.nemesis.Nemesis;
import dev.fermata.verification.chaos.nemesis.Sandbox;
import dev.fermata.verification.driver.Setup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "chaos",
    description = {
      "Breaks real nodes under load, and holds what clients and services saw to every promise.",
      "Partitions and the full disk need Linux namespaces and nftables, or are left out."
    },
    footer = {
      "%nExample:",
      "  fermata chaos --faults kill,isolate",
      "%nOn real machines, with a newly founded cluster whose faults you cause yourself:",
      "  fermata chaos --cluster URLS --stubs-host THIS_MACHINE --faults-from faults.json",
      "Then move that file into place. It has a line for each fault and each sure loss of a",
      "majority (shard -1 is the control group), in microseconds since 1970:",
      "  {\"Fault\": {\"kind\": \"CRASH\" | \"FREEZE\", \"description\": ..., \"beganAt\": ..., \"endedAt\": ...}}",
      "  {\"LostMajority\": {\"shard\": 3, \"beganAt\": ..., \"endedAt\": ...}}"
    })
final class ChaosCommand implements Callable<Integer> {
  private static final int USUAL_NODES = 5;
  private static final int RATE_FOR_EACH_CORE = 10;
  private static final int HIGHEST_USUAL_RATE = 200;

  @Option(names = "--rate", description = "Purchases a second. The default follows the cores.")
  double rate =
      Math.min(HIGHEST_USUAL_RATE, RATE_FOR_EACH_CORE * Runtime.getRuntime().availableProcessors());

  @Option(names = "--rounds", description = "Each deals every fault once, in about three minutes.")
  int rounds = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      showDefaultValue = Visibility.NEVER,
      description = "Only these of ${COMPLETION-CANDIDATES}.")
  List<FaultType> faultTypes = List.of(FaultType.values());

  @Option(names = "--seed", description = "Repeats a run's choices, though not its timing.")
  @Nullable Long seed;

  @Option(names = "--report", paramLabel = "FOLDER", description = "For the report and its plot.")
  Path reportFolder = Path.of("target", "chaos");

  @Option(names = "--faults-from", paramLabel = "FILE", description = "With --cluster: see below.")
  @Nullable Path account;

  @Mixin RigOptions rig = new RigOptions();

  ChaosCommand() {
    rig.nodes = USUAL_NODES;
  }

  @Override
  public Integer call() throws IOException {
    if (rig.cluster.isEmpty() != (account == null)) {
      throw new IllegalArgumentException("Give --cluster and --faults-from together.");
    }
    long chosen = seed != null ? seed : ThreadLocalRandom.current().nextLong(1L << 48);
    if (account != null) {
      return run(rig.prepare(), new ExternalFaults(account), chosen);
    }
    if (!Sandbox.isInside()) {
      var obstacle = Sandbox.whyNot();
      if (obstacle.isEmpty()) {
        return Sandbox.rerunInside();
      }
      System.out.println("This machine allows no sandbox. " + obstacle.get());
    }
    return run(
        rig.prepare().with(Nemesis::prepare), Nemesis.of(faultTypes, rounds, chosen), chosen);
  }

  private int run(Setup setup, FaultSource faultSource, long chosen) throws IOException {
    System.out.printf("Seed %d, %.0f purchases a second.%n", chosen, rate);
    var report = new Chaos(setup, rate, chosen).run(faultSource);
    System.out.println(report);
    System.out.println("The report is " + report.writeTo(reportFolder) + ".");
    return report.passed() ? 0 : 1;
  }
}
