package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Expenses.APPROVE;
import static dev.fermata.testkit.repair.Expenses.AUDIT;
import static dev.fermata.testkit.repair.Expenses.BUDGETS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Expenses.Budget;
import dev.fermata.testkit.repair.Expenses.Claim;
import dev.fermata.testkit.repair.Expenses.Verdict;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PauseTest {
  private final TestCluster cluster = TestCluster.of(Buggy.class);
  private final Stub<Claim, Verdict> boss = cluster.stub(APPROVE, Claim.class);
  private final Stub<Claim, Verdict> auditor = cluster.stub(AUDIT, Claim.class);

  @Test
  void aFailurePausesItWithItsCallsOpenAndOutlastsAFailover() {
    var run = claim(0);
    var audit = auditor.next();
    boss.next().answer(new Verdict(10));

    assertThat(run.paused().getReason()).isEqualTo("failed");
    cluster.failOver();
    cluster.skip(Duration.ofDays(1));
    assertThat(audit.answer(new Verdict(1))).isTrue();
    assertThat(run.paused().getDetail()).contains("Buggy.java:", "/ by zero");

    run.resume();
    assertThat(run.paused().getReason()).isEqualTo("failed");
    run.cancel();
    assertThat(run.abortReason()).isEqualTo("cancelled");
    assertThat(run.status().hasPaused()).isFalse();
  }

  @Test
  void itGoesOnOnceTheTupleThatMadeItFailIsReplaced() {
    var run = claim(0);
    boss.next().answer(new Verdict(10));
    run.paused();
    auditor.next().answer(new Verdict(1));

    replaceBudget();
    run.resume();
    retryWithThePostedAnswers(run);

    assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(5));
    assertThat(boss.requests()).hasSize(1);
    assertThat(auditor.requests()).hasSize(1);
  }

  @Test
  void aFailureOnAStaleTupleIsAConflictAndNoFailure() {
    var run = claim(0);
    auditor.next().answer(new Verdict(1));
    replaceBudget();
    boss.next().answer(new Verdict(10));
    retryWithThePostedAnswers(run);

    assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(5));
  }

  @Test
  void anAbortThatTheProgramAsksForIsNoFailure() {
    var run = claim(1);
    auditor.next().answer(new Verdict(-1));
    boss.next().answer(new Verdict(10));

    assertThat(run.abortReason()).isEqualTo("fraud");
  }

  /** The answers are replies that came under the old budget, so an operator must decide. */
  private static void retryWithThePostedAnswers(Run run) {
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    run.waive();
  }

  private void replaceBudget() {
    cluster.take(BUDGETS.at("ann"), new Budget(0), 1);
    cluster.put(BUDGETS.at("ann"), new Budget(2));
  }

  private Run claim(int parts) {
    cluster.put(BUDGETS.at("ann"), new Budget(parts));
    return cluster.start("claim", new Claim("ann", 10));
  }
}
