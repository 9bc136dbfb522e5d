package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.api.Test;

class HashTablesTest {
  @Test
  void aListOfObjectsWithoutAHashFindsAnEqualListThatHashesForItself() {
    var run = TestCluster.of(Comparisons.class).start("findsEqualList", new Comparisons.None());

    assertThat(run.result(Boolean.class)).as("an equal list is found").isTrue();
  }

  @Test
  void aSubclassGetsNoIdentityFromTheHashOfItsSuperclass() {
    var run = TestCluster.of(Comparisons.class).start("inheritedHash", new Comparisons.None());

    assertThat(run.result(Integer.class)).isEqualTo(31 + "MONDAY".hashCode());
  }
}
