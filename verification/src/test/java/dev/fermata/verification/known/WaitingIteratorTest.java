package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.api.Test;

/** A plain loop over a class of the program, whose {@code iterator()} waits. */
class WaitingIteratorTest {
  private final TestCluster cluster = TestCluster.of(Reports.class);

  @Test
  void aLoopMayWaitForItsIterator() {
    assertThat(cluster.start("countsRows", new Reports.Row(1)).result(Long.class)).isOne();
  }

  @Test
  void alsoIfTheVariableIsDeclaredAsAnIterable() {
    assertThat(cluster.start("countsAnIterable", new Reports.Row(1)).result(Long.class)).isOne();
  }

  @Test
  void suchALoopResumesFromACheckpoint() {
    var run =
        TestCluster.resumingAtEveryWait(Reports.class).start("countsEachKind", new Reports.Row(1));

    assertThat(run.result(Long.class)).isEqualTo(3);
  }
}
