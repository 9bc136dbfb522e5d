package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Expenses.APPROVE;
import static dev.fermata.testkit.repair.Expenses.AUDIT;
import static dev.fermata.testkit.repair.Expenses.BUDGETS;
import static dev.fermata.testkit.repair.Expenses.PAID;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.repair.Expenses.Claim;
import dev.fermata.testkit.repair.Expenses.Rounds;
import dev.fermata.testkit.repair.Expenses.Verdict;
import java.time.Duration;

/** The first version, which divides by zero if a budget has no parts. */
final class Buggy {
  private Buggy() {}

  @Workflow(pauseOnFailure = true)
  static Verdict claim(Flow flow, Claim claim) {
    var budget = flow.take(BUDGETS.at(claim.name()));
    var audit = flow.fork(branch -> branch.call(AUDIT, claim));
    var share = flow.fork(branch -> branch.call(APPROVE, claim).granted() / budget.parts()).join();
    if (audit.join().granted() < 0) {
      throw flow.abort("fraud");
    }
    flow.put(PAID.at(claim.name()), new Verdict(share));
    return new Verdict(share);
  }

  @Workflow
  static String marathon(Flow flow, Rounds rounds) {
    Expenses.churn(flow, rounds.rounds());
    flow.call(APPROVE, new Claim("marathon", 0));
    return "old";
  }

  @Workflow
  static String chain(Flow flow, Claim link) {
    flow.sleep(Duration.ofHours(1));
    return "old " + flow.startAfterCommit("chain", link);
  }

  @Workflow
  static Verdict sum(Flow flow, Claim claim) {
    return Expenses.approveSum(flow, claim, 5, 0);
  }

  @Workflow(pauseOnFailure = true)
  static Verdict dated(Flow flow, Claim claim) {
    flow.fork(branch -> branch.take(BUDGETS.at(claim.name())));
    flow.tryRead(BUDGETS.at("nobody"));
    throw new IllegalStateException("a bug at " + flow.now());
  }
}
