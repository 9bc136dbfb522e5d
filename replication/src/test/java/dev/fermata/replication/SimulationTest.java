package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.Simulation.Faults;
import dev.fermata.replication.Simulation.Outcome;
import dev.fermata.replication.host.Settings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Run more with {@code -Dseeds=5000}, and one with {@code -DfirstSeed=N -Dseeds=1 -Dtrace=true}.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SEEDS = Long.getLong("seeds", 40);

  @ParameterizedTest(name = "{0} replicas, {1}")
  @CsvSource({
    "1, NONE",
    "3, DISKS",
    "3, MEMBERS",
    "3, BOTH",
    "3, MACHINES",
    "3, ALL",
    "5, DISKS",
    "5, MEMBERS",
    "5, BOTH",
    "5, ALL"
  })
  void nothingIsLostAndTheGroupHeals(int size, Faults faults) {
    runSeeds(size, faults, false);
  }

  @ParameterizedTest(name = "{0} replicas, {1}")
  @CsvSource({"3, DISKS", "3, BOTH", "5, BOTH"})
  void norWhenFollowersTakeDiffs(int size, Faults faults) {
    runSeeds(size, faults, true);
  }

  @ParameterizedTest(name = "{0} replicas, {1}, diffs: {2}")
  @CsvSource({"3, DISKS, true", "3, BOTH, false", "5, DISKS, true"})
  void norWhileReleasesAreMixed(int size, Faults faults, boolean savesAlike) {
    var figures =
        runSeeds(seed -> run(seed, size, faults, savesAlike, true), Math.ceilDiv(SEEDS, 2));

    assertThat(figures).containsKeys("upgrades", "downgrades", "FORMAT_RAISED");
  }

  private static void runSeeds(int size, Faults faults, boolean savesAlike) {
    System.out.printf("%d replicas, %s: ", size, faults);
    runSeeds(seed -> run(seed, size, faults, savesAlike, false), SEEDS);
  }

  private static Map<String, Long> runSeeds(LongFunction<Outcome> simulation, long seeds) {
    List<Outcome> outcomes =
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds).parallel().mapToObj(simulation).toList();

    var figures = new TreeMap<String, Long>();
    outcomes.forEach(run -> run.figures().forEach((what, n) -> figures.merge(what, n, Long::sum)));
    System.out.printf("%d seeds: %s%n", seeds, figures);
    assertThat(outcomes.stream().filter(run -> !run.failures().isEmpty()))
        .extracting(run -> "seed " + run.seed() + ": " + run.failures())
        .isEmpty();
    assertThat(figures).containsKeys("writes", "reads", "crashes");
    return figures;
  }

  @ParameterizedTest(name = "{0} replicas")
  @ValueSource(ints = {3, 5})
  void norWhenIsolatedVotersMeetOldDisksAfterAMove(int size) {
    assertThat(failuresOf(seed -> new MembershipFaults(seed, size, Settings.TINY).run())).isEmpty();
  }

  @Test
  void norWhenNodesStopStayAwayAndChangeMachines() {
    assertThat(failuresOf(seed -> new MachineWalk(seed, Settings.TINY).run())).isEmpty();
  }

  @ParameterizedTest(name = "{0} replicas, {1} spare")
  @CsvSource({"3, 0", "5, 0", "5, 1"})
  void norWhenSeveralAreEvictedAtOnce(int size, int spares) {
    assertThat(failuresOf(seed -> new EvictionWalk(seed, size, spares, Settings.TINY).run()))
        .isEmpty();
  }

  @ParameterizedTest(name = "{0} replicas")
  @ValueSource(ints = {3, 5})
  void aSoundMajorityNeedsNeitherTheOthersNorAnOperator(int size) {
    assertThat(failuresOf(seed -> new MajorityWalk(seed, size, Settings.TINY).run())).isEmpty();
  }

  private static List<String> failuresOf(LongFunction<Set<String>> walk) {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .boxed()
        .flatMap(
            seed ->
                apart(seed, () -> walk.apply(seed)).stream().map(it -> "seed " + seed + ": " + it))
        .toList();
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 0; seed < 5; seed++) {
      for (boolean savesAlike : List.of(false, true)) {
        assertThat(run(seed, 3, Faults.BOTH, savesAlike, false))
            .isEqualTo(run(seed, 3, Faults.BOTH, savesAlike, false));
      }
    }
  }

  private static Outcome run(
      long seed, int size, Faults faults, boolean savesAlike, boolean mixesReleases) {
    return apart(
        seed,
        () -> {
          var simulation = new Simulation(seed, size, faults, Settings.TINY);
          simulation.savesAlike = savesAlike;
          simulation.mixesReleases = mixesReleases;
          return simulation.run();
        });
  }

  /** Each MicroRaft node adds a thread group to its caller's, which is slow once there are many. */
  private static <T> T apart(long seed, Supplier<T> run) {
    return CompletableFuture.supplyAsync(
            run, task -> new Thread(new ThreadGroup("seed " + seed), task).start())
        .join();
  }
}
