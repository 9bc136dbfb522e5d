package dev.fermata.testkit.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Calls time out while a workflow is paused by its bug. The old code never sees that. */
class LateFailuresTest {
  @Test
  void aBranchThatFailsDuringThePauseDoesNotStopTheFix() {
    var cluster = TestCluster.of(BrokenQuotes.class);
    var _ = cluster.stub(Quotes.QUOTE, Quotes.Ask.class);
    var run = cluster.start("quote", new Quotes.Ask("bolts"));
    cluster.skip(Duration.ofHours(2));
    assertThat(run.status().getPaused().getReason()).isEqualTo("failed");

    cluster.redeploy(RashQuotes.class);
    assertThatThrownBy(run::migrate).hasMessageContaining("a new bug");
    cluster.redeploy(MendedQuotes.class);
    run.migrate();

    assertThat(run.result(String.class)).isEqualTo("no quote");
  }
}
