package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Errands.FETCH;
import static dev.fermata.testkit.repair.Errands.GO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Errands.Errand;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailedBranchesTest {
  private static final Errand NOTHING = new Errand("");

  private final TestCluster cluster = TestCluster.of(Errands.class);
  private final Stub<Errand, Errand> shop = cluster.stub(FETCH, Errand.class);

  @Test
  void aFailureThatNobodyAwaitsIsShownAtOnceAndOnlyOnce() {
    var run = cluster.start("unwatched", new Errand("tea"));
    shop.next().answer(NOTHING);
    cluster.skip(Duration.ofMillis(50));

    var failed = run.status().getFailedBranches();
    assertThat(failed.getBranch()).isEqualTo(1);
    assertThat(failed.getDetail()).contains("Errands.java:", "IllegalStateException: no tea");
    assertThat(run.isRunning()).isTrue();

    cluster.failOver();
    cluster.skip(Duration.ofHours(2));
    cluster.put(GO.at("home"), NOTHING);
    assertThat(run.abortReason()).isEqualTo("failed");
    assertThat(run.status().getFailedBranches().getCount()).isEqualTo(1);
    assertThat(run.log()).singleElement().asString().startsWith("WARN Branch 1 failed at");
  }

  @Test
  void soIsACallThatFailsThere() {
    var run = cluster.start("unwatched", new Errand("tea"));
    shop.next().fail(404);
    cluster.skip(Duration.ofMillis(50));

    assertThat(run.status().getFailedBranches().getDetail()).contains("CallFailed", "404");
  }

  @Test
  void aFailureThatAJoinGetsIsTheProgramsToHandle() {
    shop.answer(_ -> NOTHING);
    var run = cluster.start("caught", new Errand("tea"));

    assertThat(run.result(String.class)).isEqualTo("none");
    assertThat(run.status().hasFailedBranches()).isFalse();
    assertThat(run.log()).isEmpty();
  }

  @Test
  void aRaceDoesNotHideAnException() {
    var run = cluster.start("race", new Errand("tea"));
    shop.next().answer(NOTHING);
    shop.next().answer(new Errand("milk"));

    assertThat(run.committed().status().getFailedBranches().getDetail()).contains(": no ");
  }

  @Test
  void aCallThatFailsInARaceIsJustMissing() {
    var run = cluster.start("race", new Errand("tea"));
    shop.next().fail(404);
    shop.next().answer(new Errand("milk"));

    assertThat(run.committed().status().hasFailedBranches()).isFalse();
  }
}
