package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Expenses.APPROVE;
import static dev.fermata.testkit.repair.Expenses.AUDIT;
import static dev.fermata.testkit.repair.Expenses.BUDGETS;
import static dev.fermata.testkit.repair.Expenses.PAID;
import static dev.fermata.testkit.rewinds.Outcomes.assertChangedSinceAReply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Expenses.Budget;
import dev.fermata.testkit.repair.Expenses.Claim;
import dev.fermata.testkit.repair.Expenses.Rounds;
import dev.fermata.testkit.repair.Expenses.Verdict;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest {
  private final TestCluster cluster = TestCluster.of(Buggy.class);
  private final Stub<Claim, Verdict> boss = cluster.stub(APPROVE, Claim.class);
  private final Stub<Claim, Verdict> auditor = cluster.stub(AUDIT, Claim.class);

  @Test
  void aParkedWorkflowGetsTheFixWithoutWakingOrAskingAgain() {
    var run = claim("ann", 0);
    var approval = boss.next();
    auditor.next().answer(new Verdict(1));
    cluster.skip(Duration.ofSeconds(5));

    cluster.redeploy(Fixed.class);
    run.migrate();
    cluster.skip(Duration.ofSeconds(5));
    assertThat(run.status().getResumes()).isZero();

    // Its worker still holds the old program's continuation.
    approval.answer(new Verdict(10));
    assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(1_010));
    assertAskedOnce();
  }

  @Test
  void aPausedWorkflowGoesOnFromBeforeItsFailureWasPassedOn() {
    var run = claim("ann", 0);
    var audit = auditor.next();
    boss.next().answer(new Verdict(10));
    run.paused();

    cluster.redeploy(Fixed.class);
    run.migrate();
    cluster.failOver();
    audit.answer(new Verdict(1));

    assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(1_010));
    assertThat(cluster.count(PAID.at("ann"))).isEqualTo(1);
    assertAskedOnce();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reads  | Cannot replay event 0
          throws | a new bug
          asks   | does not make the open call boss/approve with the same request
          """)
  void oneThatTheNewCodeDoesNotFollowIsLeftAlone(String name, String difference) {
    var run = claim(name, 2);
    var approval = boss.next();
    var audit = auditor.next();

    cluster.redeploy(Different.class);
    assertThatThrownBy(run::migrate).hasMessageContainingAll(difference, "Different.java:");

    approval.answer(new Verdict(10));
    audit.answer(new Verdict(1));
    assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(5));
    assertAskedOnce();
  }

  @ParameterizedTest
  @ValueSource(classes = {Fixed.class, Different.class})
  void aDeedThatARewindCutOffMustBeMadeInTheSameWords(Class<?> fix) {
    // Both answer in the response, since a posted answer is a reply and would forbid the retry.
    auditor.answer(_ -> new Verdict(1));
    boss.refuseConnections(3).answer(_ -> new Verdict(10));
    var run = claim("ann", 2);
    while (auditor.requests().isEmpty()) {
      cluster.skip(Duration.ofMillis(10));
    }
    cluster.take(BUDGETS.at("ann"), new Budget(2), 1);
    cluster.skip(Duration.ofMinutes(5));
    assertAskedOnce();
    assertThat(run.status().getEvents()).as("it is back at its take").isZero();

    cluster.redeploy(fix);
    run.migrate();
    cluster.put(BUDGETS.at("ann"), new Budget(5));

    if (fix == Fixed.class) {
      assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(1_002));
    } else {
      assertThat(run.paused().getReason()).isEqualTo("conflict");
    }
    assertAskedOnce();
  }

  @Test
  void aFixMayNotChangeWhatAMatchBeforeADeedHasSeen() {
    var before = cluster.start("sum", new Claim("before", 0));
    var first = boss.next();
    var after = cluster.start("sum", new Claim("after", 0));
    var second = boss.next();

    cluster.redeploy(Fixed.class);
    assertThatThrownBy(before::migrate).hasMessageContaining("other tuples before a match");
    after.migrate();
    first.answer(new Verdict(1));
    second.answer(new Verdict(2));

    assertThat(before.result(Verdict.class)).isEqualTo(new Verdict(1));
    assertThat(after.result(Verdict.class)).isEqualTo(new Verdict(2));
    assertThat(boss.requests()).hasSize(2);
  }

  @Test
  void theTimeThatWasReadBeforeAPauseSurvivesARewind() {
    cluster.put(BUDGETS.at("ann"), new Budget(1));
    var run = cluster.start("dated", new Claim("ann", 0));
    run.paused();
    cluster.skip(Duration.ofMinutes(1));
    cluster.redeploy(Fixed.class);
    run.migrate();
    var approval = boss.next();
    cluster.put(BUDGETS.at("ann"), new Budget(2));
    cluster.take(BUDGETS.at("ann"), new Budget(1), 1);
    approval.answer(new Verdict(1));
    cluster.skip(Duration.ofMinutes(1));
    // Only a replay that makes the same request, with the same time in it, can be accepted.
    assertChangedSinceAReply(run);
    run.accept();

    assertThat(run.result(Verdict.class)).isEqualTo(new Verdict(1));
    assertThat(boss.requests()).hasSize(1);
  }

  @Test
  void aLongJournalGetsACheckpointOfTheNewProgram() {
    var run = cluster.start("marathon", new Rounds(5_500));
    var approval = boss.next();

    cluster.redeploy(Fixed.class);
    run.migrate();
    approval.answer(new Verdict(1));

    assertThat(run.result(String.class)).isEqualTo("new");
    assertThat(run.status().getMostReplayed()).isZero();
  }

  @Test
  void aCommitStartsTheLatestDeployUnlessThatRefusesTheInput() {
    var fits = cluster.start("chain", new Claim("a", 1));
    var misfits = cluster.start("chain", new Claim("b", -1));
    cluster.redeploy(Fixed.class);

    assertThat(successor(fits).result(String.class)).isEqualTo("new");
    assertThat(successor(misfits).result(String.class)).startsWith("old");
  }

  private Run successor(Run run) {
    var id = run.result(String.class).substring("old ".length());
    cluster.skip(Duration.ofSeconds(1));
    return cluster.find(id);
  }

  private void assertAskedOnce() {
    assertThat(boss.requests()).hasSize(1);
    assertThat(auditor.requests()).hasSize(1);
  }

  private Run claim(String name, int parts) {
    cluster.put(BUDGETS.at(name), new Budget(parts));
    return cluster.start("claim", new Claim(name, 10));
  }
}
