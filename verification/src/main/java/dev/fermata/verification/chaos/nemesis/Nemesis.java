package dev.fermata.verification.chaos.nemesis;

import dev.fermata.node.local.Plan;
import dev.fermata.verification.chaos.FaultSource;
import dev.fermata.verification.chaos.nemesis.FaultType.Need;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Injects each fault once a round, in an order that the seed picks, like Jepsen's nemesis. It waits
 * for the cluster to recover between two faults, and fails the run if it does not.
 */
public record Nemesis(List<FaultType> faultTypes, int rounds, long seed) implements FaultSource {

  /** Leaves out the faults that this machine does not allow, and says so. */
  public static Nemesis of(List<FaultType> wanted, int rounds, long seed) {
    var faultTypes = new ArrayList<>(wanted);
    if (!Sandbox.isInside()) {
      faultTypes.removeIf(faultType -> faultType.need != Need.NOTHING);
      System.out.println("Without a sandbox, this run has no partitions and no full disk.");
      return new Nemesis(faultTypes, rounds, seed);
    }
    var obstacle = Firewall.whyNot();
    if (obstacle.isPresent()) {
      faultTypes.removeIf(faultType -> faultType.need == Need.FIREWALL);
      System.out.println("Without nftables, this run has no partitions. " + obstacle.get());
    }
    return new Nemesis(faultTypes, rounds, seed);
  }

  /** Gives each node an address of its own, by which the firewall tells them apart. */
  public static Plan prepare(Plan plan) {
    if (plan.replicas() < 3) {
      throw new IllegalArgumentException("Only 3 or 5 replicas can survive these faults.");
    }
    var flags = new ArrayList<>(plan.jvmFlags());
    if (Runtime.getRuntime().availableProcessors() < plan.nodes()) {
      // Nodes that keep starting afresh would spend the few cores on the optimising compiler.
      flags.add("-XX:TieredStopAtLevel=1");
    }
    return plan.jvmFlags(flags)
        .hosts(IntStream.range(0, plan.nodes()).mapToObj(Nemesis::host).toList());
  }

  static String host(int index) {
    return Sandbox.isInside() ? "127.0.1." + (index + 1) : "127.0.0.1";
  }

  @Override
  public void inject(Context context) throws IOException {
    var rig = context.rig();
    var testbed = new Testbed(context, new SplittableRandom(seed));
    testbed.awaitCalm();
    for (int round = 0; round < rounds; round++) {
      for (var faultType : testbed.shuffled(faultTypes)) {
        System.out.printf("%-12s", faultType);
        long beganAt = rig.now();
        var description = faultType.action.applyTo(testbed);
        long endedAt = rig.now();
        rig.driver().record(new Fault(faultType.kind, description, beganAt, endedAt));
        System.out.print(description);
        testbed.awaitCalm();
        System.out.printf("; calm %.1f s later%n", new Window(endedAt, rig.now()).seconds());
      }
    }
  }
}
