package dev.fermata.verification.indexes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.indexes.Catalogue.Many;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A workflow does not abort because others have taken a channel's indexes. */
class FullChannelTest {
  @Test
  void smallCountsCommitOnAChannelThatHasRoomForTheirIndex() {
    countAfterMatchesOn(23);
  }

  @Test
  void smallCountsCommitWhateverOthersHaveMatchedOn() {
    countAfterMatchesOn(24);
  }

  @Test
  void beyondTheLimitOfIndexesTheyWaitUntilOneIsFree() {
    var cluster = TestCluster.of(Catalogue.class);
    assertThat(cluster.start("fill", new Many(1_000)).result(Long.class)).isEqualTo(1_000);
    assertThat(cluster.start("byTraits", new Many(24)).result(Long.class)).isZero();
    assertThat(cluster.start("byOtherTraits", new Many(2)).result(Long.class)).isZero();

    assertThat(cluster.start("byNumbers", new Many(33)).result(Long.class)).isZero();
    assertThat(cluster.start("byNumbers", new Many(32)).result(Long.class)).isZero();

    cluster.skip(Duration.ofMinutes(1));
    assertThat(cluster.start("byNumbers", new Many(33)).result(Long.class)).isZero();
  }

  private static void countAfterMatchesOn(int fields) {
    var cluster = TestCluster.of(Catalogue.class);
    assertThat(cluster.start("fill", new Many(1_000)).result(Long.class)).isEqualTo(1_000);
    assertThat(cluster.start("byTraits", new Many(fields)).result(Long.class)).isZero();

    assertThat(cluster.start("byNumbers", new Many(33)).result(Long.class)).isZero();
  }
}
