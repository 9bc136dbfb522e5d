package dev.fermata.testkit.forks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.forks.Sharers.Joiners;
import dev.fermata.testkit.forks.Sharers.Nothing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A branch keeps the references that it shares within itself, and shares none with another. */
class SharersTest {
  private final TestCluster cluster = TestCluster.of(Sharers.class);

  @Test
  void theItemOfAForkEachIsTheObjectThatItsLambdaHasCaptured() {
    assertThat(cluster.start("blocked", new Nothing()).result(String.class))
        .isEqualTo("[false, true]");
  }

  @Test
  void eachJoinerOfAFailedBranchGetsAnExceptionOfItsOwn() {
    var run = cluster.start("billed", new Nothing());
    cluster.skip(Duration.ofSeconds(5));

    assertThat(run.result(String.class)).isEqualTo("[first] [second]");
  }

  @Test
  void anExceptionThatCannotBeCopiedReachesEveryJoiner() {
    var run = cluster.start("unparsed", new Joiners(List.of("a", "b")));
    cluster.skip(Duration.ofSeconds(5));

    assertThat(run.result(String.class)).isEqualTo("[7, 7]");
  }
}
