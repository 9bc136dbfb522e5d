package dev.fermata.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts the failure events that the warm-up meets, since it would also end without meeting any.
 * Reads leave no trace in a log, but the warm-up ends only if each one is answered.
 */
class WarmupTest {
  /** When each thing happened. */
  private static final Map<String, List<Long>> MET = new TreeMap<>();

  @BeforeAll
  static void runWarmup() {
    Warmup.run(() -> false, (loop, logs) -> new EventRecorder(loop, logs, WarmupTest::note));
  }

  private static void note(String what, long millis) {
    MET.computeIfAbsent(what, _ -> new ArrayList<>()).add(millis);
  }

  @ParameterizedTest
  @CsvSource({
    "commit, 300",
    "parking, 300",
    "resume, 100",
    "conflict, 3",
    "rewind, 50",
    "sold-out, 50",
    "penniless, 3",
    "declined, 3",
    "timeout, 3",
    "new control leader, 1",
    "new shard leader, 5",
    "reclaimed call, 3",
    "lead of a node that has caught up, 3",
  })
  void itMeets(String trouble, int times) {
    assertThat(MET.get(trouble)).hasSizeGreaterThanOrEqualTo(times);
  }

  @Test
  void itEndsInTheMiddleOfABurstIfItMust() {
    var commits = new ArrayList<Long>();
    Warmup.run(
        () -> commits.size() >= 20,
        (loop, logs) ->
            new EventRecorder(
                loop,
                logs,
                (what, millis) -> {
                  if (what.equals("commit")) {
                    commits.add(millis);
                  }
                }));

    assertThat(commits.getLast()).isEqualTo(commits.get(19));
  }

  @Test
  void itsNodesAndItsProgramAreCollected() throws JMException {
    var live = liveObjects();
    // A loader outlives a collection while one of its methods is being compiled, or has just run.
    for (int more = 0; more < 50 && live.contains(".ProgramClassLoader\n"); more++) {
      live = liveObjects();
    }
    assertThat(live)
        .contains(".WarmupTest\n")
        .doesNotContain(".Lane\n", ".MemoryDisk\n", ".ProgramClassLoader\n");
  }

  private static String liveObjects() throws JMException {
    return (String)
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
  }
}
