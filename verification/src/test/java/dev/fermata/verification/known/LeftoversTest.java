package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.api.Test;

/** Where a program gets, or once got, another answer than in plain Java. */
class LeftoversTest {
  private final TestCluster cluster = TestCluster.of(Leftovers.class);

  @Test
  @KnownBug(number = 3702, failsWith = "the value of a removed entry")
  void aRemovedEntryKeepsItsValue() {
    assertThat(resultOf("removedEntry")).as("the value of a removed entry").isEqualTo(90);
  }

  @Test
  void joinersShareNoExceptionWithFieldsOfTheJdk() {
    assertThat(resultOf("notesOfTheSecondJoiner"))
        .as("the notes that the second joiner sees")
        .isOne();
  }

  private int resultOf(String type) {
    return cluster.start(type, new Leftovers.None()).result(Integer.class);
  }
}
