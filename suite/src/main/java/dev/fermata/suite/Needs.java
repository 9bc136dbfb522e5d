package dev.fermata.suite;

import java.util.Map;
import java.util.Set;

/**
 * What a class needs of the machine.
 *
 * <p>Cores are counted, not pinned. The rate of the fault tests, the number of seeds and a node's
 * lanes follow the cores that a process sees, so those tests must see them all.
 *
 * @param cores how many are set aside while it runs
 * @param niceness as for {@code nice}: tests against the real clock come first
 * @param downloads whether it needs the machine's own network, and so gets none of its own
 */
record Needs(int cores, int niceness, boolean downloads) {
  private static final Needs PROCESSES = new Needs(3, 0, false);
  private static final Needs REAL_TIME = new Needs(2, 0, false);
  private static final Needs VIRTUAL_TIME = new Needs(1, 10, false);

  /** It has a thread for each core, and takes whatever the others leave. */
  private static final Needs SPARE_TIME = new Needs(2, 19, false);

  /** It runs on one thread for a quarter of an hour, so it starts with the first classes. */
  private static final Needs ONE_LONG_THREAD = new Needs(1, 5, false);

  /** It pins four clusters to the machine's first cores, on which nothing else may run. */
  private static final Needs OWN_CORES = new Needs(12, 0, false);

  /** It runs seeds and tests in virtual time, six at a time, partly on what the others leave. */
  private static final Needs PLANTER = new Needs(3, 10, false);

  private static final Set<String> IN_REAL_TIME =
      Set.of("http", "node", "client", "cli", "spring-boot-starter", "examples/tidewell-stubs");

  private static final Map<String, Needs> EXCEPTIONS =
      Map.of(
          "cli/ChaosIT",
          new Needs(18, 0, false),
          "cli/ReproductionsIT",
          OWN_CORES,
          "cli/DocumentsIT",
          new Needs(3, 0, true),
          "replication/SimulationTest",
          SPARE_TIME,
          "testkit/RandomListenersTest",
          ONE_LONG_THREAD,
          "verification/PlantedBugsIT",
          PLANTER,
          "verification/SimulationTest",
          SPARE_TIME,
          "verification/SingleRunsTest",
          ONE_LONG_THREAD);

  static Needs of(TestClass test) {
    var usual = IN_REAL_TIME.contains(test.module().name()) ? REAL_TIME : VIRTUAL_TIME;
    return EXCEPTIONS.getOrDefault(test.id(), test.isIntegration() ? PROCESSES : usual);
  }

  boolean ownsItsCores() {
    return equals(OWN_CORES);
  }

  /** Whether it is content with any one core, however slow. */
  boolean isInVirtualTime() {
    return equals(VIRTUAL_TIME);
  }

  /** Whether it never asks how many cores there are, and so may be kept off some of them. */
  boolean mayBePinned() {
    return equals(VIRTUAL_TIME) || equals(ONE_LONG_THREAD) || equals(PLANTER);
  }

  /** Whether other classes with these needs may run before and after it in its JVM. */
  boolean sharesAJvm() {
    return equals(REAL_TIME) || equals(VIRTUAL_TIME);
  }
}
