package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Excesses.COINS;
import static dev.fermata.testkit.repair.Expenses.APPROVE;
import static dev.fermata.testkit.repair.Expenses.BUDGETS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.tuple.Limits;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Excesses.Coin;
import dev.fermata.testkit.repair.Expenses.Budget;
import dev.fermata.testkit.repair.Expenses.Claim;
import dev.fermata.testkit.repair.Expenses.Verdict;
import org.junit.jupiter.api.Test;

/** {@code pauseOnFailure} keeps a workflow's answers also where its worker is what stops it. */
class ExcessesTest {
  private final TestCluster cluster = TestCluster.of(Excesses.class);
  private final Stub<Claim, Verdict> boss =
      cluster.stub(APPROVE, Claim.class).answer(_ -> new Verdict(1));

  @Test
  void oneThatIsTooCostlyGoesOnOnceItIsNoLonger() {
    cluster.put(BUDGETS.at("ann"), new Budget(1 << 12));
    var run = cluster.start("collide", new Claim("ann", 1));
    assertThat(run.paused().getReason()).isEqualTo("too-costly");
    run.resume();
    assertThat(run.paused().getReason()).isEqualTo("too-costly");

    cluster.take(BUDGETS.at("ann"), new Budget(1 << 12), 1);
    cluster.put(BUDGETS.at("ann"), new Budget(2));
    run.resume();

    run.committed();
    assertThat(cluster.count(COINS)).isEqualTo(2);
    assertThat(boss.requests()).hasSize(1);
  }

  @Test
  void soDoesOneThatWouldOverflowACount() {
    cluster.put(COINS, new Coin(""), Limits.MAX_COPIES);
    var run = cluster.start("mint", new Claim("ann", 1));
    assertThat(run.paused().getReason()).isEqualTo("overflow");

    cluster.take(COINS, new Coin(""), 1);
    run.resume();

    run.committed();
    assertThat(boss.requests()).hasSize(1);
  }
}
