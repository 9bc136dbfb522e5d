package dev.fermata.testkit.forks;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.forks.Sharers.Joiners;
import dev.fermata.testkit.forks.Sharers.Nothing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @CsvSource({
    "parse, no7",
    "uri, Illegal character in path at index 1: a b",
    "pattern, Unclosed group1",
    "format, d != java.lang.String"
  })
  void alsoIfTheJdkDeclaresItsFields(String thrown, String told) {
    var run = cluster.start("unparsed", new Joiners(thrown, List.of("a", "b", "c")));

    assertThat(run.result(String.class)).isEqualTo(nCopies(3, "1 " + told).toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExceptionThatCannotBeCopiedServesOneJoinAndPausesTheNext(boolean resuming) {
    var kit = resuming ? TestCluster.resumingAtEveryWait(Sharers.class) : cluster;
    var once = kit.start("unmatched", new Joiners("", List.of("a")));
    var twice = kit.start("unmatched", new Joiners("", List.of("a", "b")));

    assertThat(once.result(Integer.class)).isOne();
    assertThat(twice.paused().getReason()).isEqualTo("unsavable");
    assertThat(twice.paused().getDetail()).contains("Unmatched");
  }
}
