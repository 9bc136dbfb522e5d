package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A journal holds a count's number and not its tuples, so a migration has it counted again. */
class MigratedCountsTest {
  @Test
  void aRecordedCountLeavesOutWhatTheNewRecordRejects() {
    var cluster = TestCluster.of(AnyWeights.class);
    var stock = Channels.named("stock", Weights.Unit.class).at("");
    cluster.put(stock, new Weights.Unit(-1));
    cluster.put(stock, new Weights.Unit(2));
    var run = cluster.start("count", new Weights.Unit(0));
    cluster.skip(Duration.ofMinutes(1));

    cluster.redeploy(SoundWeights.class);
    run.migrate();

    assertThat(run.result(Long.class)).as("tuples that the new record accepts").isOne();
  }
}
