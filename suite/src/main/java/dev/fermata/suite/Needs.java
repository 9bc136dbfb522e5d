package dev.fermata.suite;

import java.util.Map;
import java.util.Set;

/**
 * What a class needs of the machine.
 *
 * <p>Cores are counted, and never pinned. The rate of the fault tests, the number of seeds and a
 * node's lanes follow the cores that a process sees, so every test must see them all.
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

  /** It pins its nodes to a few cores, on which nothing else may run. */
  private static final Needs ALONE = new Needs(Short.MAX_VALUE, 0, false);

  private static final Set<String> IN_REAL_TIME =
      Set.of("http", "node", "client", "cli", "spring-boot-starter", "examples/tidewell-stubs");

  private static final Map<String, Needs> EXCEPTIONS =
      Map.of(
          "cli/ChaosIT", new Needs(18, 0, false),
          "cli/ReproductionsIT", ALONE,
          "cli/DocumentsIT", new Needs(3, 0, true),
          "replication/SimulationTest", SPARE_TIME,
          "verification/SimulationTest", SPARE_TIME);

  static Needs of(TestClass test) {
    var usual = IN_REAL_TIME.contains(test.module().name()) ? REAL_TIME : VIRTUAL_TIME;
    return EXCEPTIONS.getOrDefault(test.id(), test.isIntegration() ? PROCESSES : usual);
  }

  boolean isAlone() {
    return equals(ALONE);
  }

  /** Whether other classes with these needs may run before and after it in its JVM. */
  boolean sharesAJvm() {
    return equals(REAL_TIME) || equals(VIRTUAL_TIME);
  }
}
