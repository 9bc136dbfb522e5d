package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A view that was never true leads to no verdict, even if its claims are too costly to check. */
class CostlyViewsTest {
  @Test
  void aFalseViewThatLeadsToCostlyMatchesIsRewound() {
    movePermitAfter(0);
  }

  @Test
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
