package dev.fermata.verification.known;

import static dev.fermata.verification.known.Insurance.PRICES;
import static dev.fermata.verification.known.Insurance.REPLIES;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Insurance.Text;
import org.junit.jupiter.api.Test;

/** The reply to a second question must not go to the first wait, which had timed out. */
class KnownWaitBugsTest {
  private final TestCluster cluster = TestCluster.of(Insurance.class);

  @Test
  @KnownBug(number = 250, failsWith = "yes none")
  void aWaitIsKnownThoughARewindMovesItsBranch() {
    cluster.put(PRICES, new Text("old"));
    var run = afterATimeout("asksInABranch");
    cluster.put(PRICES, new Text("new"));
    cluster.take(PRICES, new Text("old"), 1);

    assertThat(resultAfterAYes(run)).isEqualTo("none yes");
  }

  @Test
  @KnownBug(number = 251, failsWith = "yes none")
  void aChoiceGetsItsSpareAlternativeAndNotTheOneThatCameLate() {
    var run = afterATimeout("hasAChoice");
    cluster.put(PRICES, new Text("new"));

    assertThat(resultAfterAYes(run)).isEqualTo("price yes");
  }

  private Run afterATimeout(String type) {
    cluster.stub(Insurance.MAIL, Text.class).answer(it -> it);
    var run = cluster.start(type, new Text(""));
    cluster.skip(ofMinutes(11));
    return run;
  }

  private String resultAfterAYes(Run run) {
    cluster.put(REPLIES, new Text("yes"));
    cluster.skip(ofMinutes(30));
    return run.result(String.class);
  }
}
