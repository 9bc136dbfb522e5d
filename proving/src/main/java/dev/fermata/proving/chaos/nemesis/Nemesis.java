package dev.fermata.proving.chaos.nemesis;

import dev.fermata.node.local.Plan;
import dev.fermata.proving.chaos.Adversary;
import dev.fermata.proving.chaos.nemesis.Strike.Need;
import dev.fermata.proving.history.Event.Fault;
import dev.fermata.proving.history.Event.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Deals every strike once a round, in an order that the seed picks. It waits for the cluster to
 * recover between two strikes, and fails the run if it doesn't.
 */
public record Nemesis(List<Strike> strikes, int rounds, long seed) implements Adversary {

  /** Leaves out the strikes that this machine doesn't allow, and says so. */
  public static Nemesis of(List<Strike> wanted, int rounds, long seed) {
    var strikes = new ArrayList<>(wanted);
    if (!Sandbox.isInside()) {
      strikes.removeIf(strike -> strike.need != Need.NOTHING);
      System.out.println("Without a sandbox, this run has no partitions and no full disk.");
      return new Nemesis(strikes, rounds, seed);
    }
    var obstacle = Firewall.whyNot();
    if (obstacle.isPresent()) {
      strikes.removeIf(strike -> strike.need == Need.FIREWALL);
      System.out.println("Without nftables, this run has no partitions. " + obstacle.get());
    }
    return new Nemesis(strikes, rounds, seed);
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
  public void harass(Scene scene) throws IOException {
    var rig = scene.rig();
    var arena = new Arena(scene, new SplittableRandom(seed));
    arena.awaitCalm();
    for (int round = 0; round < rounds; round++) {
      for (var strike : arena.shuffled(strikes)) {
        System.out.printf("%-12s", strike);
        long beganAt = rig.now();
        var description = strike.blow.deal(arena);
        long endedAt = rig.now();
        rig.driver().record(new Fault(strike.kind, description, beganAt, endedAt));
        System.out.print(description);
        arena.awaitCalm();
        System.out.printf("; calm %.1f s later%n", new Window(endedAt, rig.now()).seconds());
      }
    }
  }
}
