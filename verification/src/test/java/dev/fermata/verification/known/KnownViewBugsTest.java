package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The README's known issue about views that were never true. */
class KnownViewBugsTest {
  @Test
  void aFalseViewThatLeadsToCostlyMatchesIsRewound() {
    movePermitAfter(0);
  }

  @Test
  @KnownBug(number = 130, failsWith = "too-costly")
  void alsoIfManyOtherReadsCameFirst() {
    movePermitAfter(40);
  }

  private static void movePermitAfter(int earlierReads) {
    var cluster = TestCluster.of(LateTear.class);
    var notes = Channels.named("notes", LateTear.Note.class);
    var permit = new LateTear.Note("permit");
    cluster.put(notes.at("pending"), permit);
    var run = cluster.start("look", new LateTear.Plan(earlierReads));
    cluster.skip(Duration.ofSeconds(1));

    cluster.put(notes.at("granted"), permit);
    cluster.take(notes.at("pending"), permit, 1);
    cluster.skip(Duration.ofSeconds(5));

    assertThat(run.result(String.class)).isEqualTo("found 0");
  }
}
