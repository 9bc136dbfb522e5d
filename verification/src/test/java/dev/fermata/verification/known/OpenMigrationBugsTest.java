package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OpenMigrationBugsTest {
  @Test
  @KnownBug(number = 1331, failsWith = "the yes is to the last matter")
  void aReplyToProgressDoesNotOutlastAFixOfThat() {
    assertThatTheYesKeepsItsMatter(new Tenders.Way(true));
  }

  @Test
  @KnownBug(number = 1331, failsWith = "the yes is to the last matter")
  void aReplyThatCameBeforeItsWaitGoesToNoAddedQuestion() {
    assertThatTheYesKeepsItsMatter(new Tenders.Way(false));
  }

  private static void assertThatTheYesKeepsItsMatter(Tenders.Way way) {
    var cluster = TestCluster.of(OldTenders.class);
    cluster.stub(Tenders.ASK, Tenders.Matter.class).answer(it -> it);
    var run = cluster.start("tender", way);
    cluster.skip(Duration.ofMinutes(1));
    var _ = run.send(Tenders.YES, "m1", Tenders.OLD);
    cluster.skip(Duration.ofMinutes(1));

    cluster.redeploy(NewTenders.class);
    var _ = catchThrowable(run::migrate); // A refusal is right.

    assertThat(run.result(Boolean.class)).as("the yes is to the last matter").isTrue();
  }
}
