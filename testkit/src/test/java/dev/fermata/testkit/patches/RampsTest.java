package dev.fermata.testkit.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.patches.Purchases.Text;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RampsTest {
  private static final int STARTS = 100;

  private final TestCluster cluster = TestCluster.of(First.class);

  RampsTest() {
    cluster.stub(Purchases.MAIL, Text.class).answer(it -> it);
  }

  @Test
  void aRampGetsAboutItsShareUntilAnOrdinaryDeployEndsIt() {
    cluster.ramp(30, Second.class);
    assertThat(onTheSecond(cluster, "a")).hasSizeBetween(10, 50);

    cluster.redeploy(First.class);
    assertThat(onTheSecond(cluster, "b")).isEmpty();
    cluster.ramp(0, Second.class);
    assertThat(onTheSecond(cluster, "c")).isEmpty();
    cluster.redeploy(Second.class);
    assertThat(onTheSecond(cluster, "d")).hasSize(STARTS);
  }

  @Test
  void aLargerShareKeepsTheIdsOfASmallerOne() {
    var other = TestCluster.of(First.class);
    cluster.ramp(20, Second.class);
    other.ramp(60, Second.class);

    assertThat(onTheSecond(other, "a")).containsAll(onTheSecond(cluster, "a"));
  }

  @Test
  void theChildrenOfItsWorkflowsStayWithIt() {
    cluster.ramp(30, Second.class);
    var parents = IntStream.range(0, 30).mapToObj(it -> start(cluster, "p" + it, "chains"));
    var ramped = parents.filter(it -> it.result(String.class).equals("v2")).toList();

    assertThat(ramped)
        .isNotEmpty()
        .allMatch(it -> cluster.find(it.id() + "-child").result(String.class).equals("v2"));
  }

  @Test
  void aSuccessorDrawsNoNewLot() {
    cluster.ramp(50, Second.class);

    for (int it = 0; it < STARTS; it++) {
      var parent = start(cluster, "line" + it, "chains").result(String.class);
      assertThat(cluster.find("line" + it + "-child").result(String.class)).isEqualTo(parent);
    }
  }

  @Test
  void itIsLeftOnlyForANamedProgram() {
    var run = start(cluster, "parked", "approves");
    cluster.ramp(0, Second.class);
    run.migrateTo(Second.class);
    cluster.skip(Duration.ofDays(1)); // Unused programs are removed meanwhile.

    assertThatThrownBy(run::migrate).hasMessageContaining("CURRENT");
    assertThatThrownBy(() -> run.migrateTo(Third.class)).hasMessageContaining("--ramp 0");
    run.migrateTo(First.class);
    run.send(Purchases.DECIDE, "yes", new Text("yes"));
    assertThat(run.result(String.class)).isEqualTo("v1");
  }

  @Test
  void itsProgramIsKeptAlthoughNothingRunsIt() {
    var run = start(cluster, "parked", "approves");
    cluster.ramp(0, Second.class);
    cluster.redeploy(Third.class);
    cluster.ramp(0, Second.class);
    cluster.skip(Duration.ofDays(1));
    cluster.failOver();

    run.migrateTo(Second.class);
    run.send(Purchases.DECIDE, "yes", new Text("yes"));
    assertThat(run.result(String.class)).isEqualTo("v2");
  }

  @Test
  void aShareAboveAllIsRefused() {
    assertThatThrownBy(() -> cluster.ramp(101, Second.class)).hasMessageContaining("0 to 100");
  }

  private static List<String> onTheSecond(TestCluster cluster, String prefix) {
    return IntStream.range(0, STARTS)
        .mapToObj(it -> start(cluster, prefix + it, "0"))
        .filter(it -> it.result(String.class).equals("v2"))
        .map(Run::id)
        .toList();
  }

  private static Run start(TestCluster cluster, String id, String how) {
    return cluster.start(id, "purchase", "{\"text\":\"%s\"}".formatted(how));
  }
}
