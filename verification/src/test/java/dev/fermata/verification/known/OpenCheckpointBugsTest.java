package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.HashCounts.Forks;
import org.junit.jupiter.api.Test;

/** What a program can still notice of a checkpoint, or of a fork's copy. */
class OpenCheckpointBugsTest {
  private final TestCluster cluster = TestCluster.of(HashCounts.class);

  @Test
  @KnownBug(number = 1550, failsWith = "the calls of hashCode")
  void aKeyIsHashedOnlyWhenTheProgramAsks() {
    int inJava = cluster.start("countsHashes", new Forks(false)).result(Integer.class);

    assertThat(inJava).isPositive();
    assertThat(cluster.start("countsHashes", new Forks(true)).result(Integer.class))
        .as("the calls of hashCode")
        .isEqualTo(inJava);
  }

  @Test
  @KnownBug(number = 1920, failsWith = "the calls of the comparator")
  void keysAreComparedOnlyWhenTheProgramAsks() {
    var inJava = cluster.start("countsComparisons", new Forks(false)).result(String.class);

    assertThat(inJava).startsWith("[1, 2, 3] ");
    assertThat(cluster.start("countsComparisons", new Forks(true)).result(String.class))
        .as("the calls of the comparator")
        .isEqualTo(inJava);
  }
}
