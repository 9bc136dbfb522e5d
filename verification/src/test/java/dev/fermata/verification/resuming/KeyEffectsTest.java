package dev.fermata.verification.resuming;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.resuming.HashCounts.Forks;
import org.junit.jupiter.api.Test;

/** No workflow commits what a fork's calls of its own code have changed. */
class KeyEffectsTest {
  private final TestCluster cluster = TestCluster.of(HashCounts.class);

  @Test
  void aForkThatWouldCallAHashCodeWithAnEffectEndsItsWorkflow() {
    assertThat(cluster.start("countsHashes", new Forks(false)).result(Integer.class)).isOne();

    var ending = cluster.start("countsHashes", new Forks(true)).ending();

    assertThat(ending.getCommitted()).isFalse();
    assertThat(ending.getDetail()).contains("HashCounts.java:", "HashCounts$Key", "may only read");
  }

  @Test
  void keysAreComparedOnlyWhenTheProgramAsks() {
    var inJava = cluster.start("countsComparisons", new Forks(false)).result(String.class);

    assertThat(inJava).startsWith("[1, 2, 3] ");
    assertThat(cluster.start("countsComparisons", new Forks(true)).result(String.class))
        .as("the calls of the comparator")
        .isEqualTo(inJava);
  }
}
