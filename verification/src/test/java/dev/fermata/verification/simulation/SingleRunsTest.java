package dev.fermata.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** These use one thread each, so they would leave the cores of {@link SimulationTest} idle. */
class SingleRunsTest {
  /** In this seed a run was loaded and refused for ever, and so no virtual time passed. */
  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRunWhoseCommitsAreRefusedDoesNotSpin() {
    assertThat(Simulation.run(7_100_407).passed()).isTrue();
  }

  @Test
  void aSeedTellsTheSameStoryTwiceAndTracingChangesNothing() {
    var first = new ArrayList<String>();
    var second = new ArrayList<String>();
    var traced = Simulation.run(7, first::add);
    Simulation.run(7, second::add);
    assertThat(second).isEqualTo(first);
    assertThat(Simulation.run(7)).isEqualTo(traced);
  }

  /** Identity hashes and the order of {@code Set.of} differ there. */
  @Test
  void seedsRunTheSameInAnotherJvm() throws IOException {
    var java = ProcessHandle.current().info().command().orElseThrow();
    var other =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Digests.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    var here = Digests.ofSomeSeeds();
    try (var output = other.inputReader()) {
      assertThat(output.lines().toList()).endsWith(here);
    }
  }

  @Test
  void anIdleNodeCostsNoMoreAmongThreeHundredThanAmongThirty() {
    var small = IdleTraffic.measure(30, 6);
    var large = IdleTraffic.measure(300, 64);
    System.out.println(small + "\n" + large);
    assertThat(large.bareRate()).isBetween(1L, small.bareRate() * 5 / 4);
    assertThat(large.bareRate()).isLessThanOrEqualTo(10);
    // With six shards, all nodes with replicas but one are in the control group, and do not count.
    long usualReplicaRate = IdleTraffic.measure(30, 12).replicaRate();
    assertThat(large.replicaRate()).isLessThanOrEqualTo(Math.min(usualReplicaRate * 5 / 4, 397));
    assertThat(large.maxPeers()).isLessThanOrEqualTo(Math.min(small.maxPeers(), 1));
    assertThat(large.elections()).isLessThanOrEqualTo(2 * (64 + 1));
  }

  static final class Digests {
    private Digests() {}

    static String ofSomeSeeds() {
      return LongStream.rangeClosed(1, 12)
          .mapToObj(Simulation::run)
          .map(Report::digest)
          .toList()
          .toString();
    }

    public static void main(String[] arguments) {
      System.out.println(ofSomeSeeds());
    }
  }
}
