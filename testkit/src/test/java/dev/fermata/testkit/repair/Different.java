package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Expenses.APPROVE;
import static dev.fermata.testkit.repair.Expenses.AUDIT;
import static dev.fermata.testkit.repair.Expenses.BUDGETS;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.repair.Expenses.Claim;
import dev.fermata.testkit.repair.Expenses.Verdict;

/** Departs from {@link Buggy} in a way that the claim's name picks. */
final class Different {
  private Different() {}

  @Workflow
  static Verdict claim(Flow flow, Claim claim) {
    var name = claim.name();
    var budget = name.equals("reads") ? flow.read(BUDGETS.at(name)) : flow.take(BUDGETS.at(name));
    if (name.equals("throws")) {
      throw new IllegalStateException("a new bug");
    }
    var audit = flow.fork(branch -> branch.call(AUDIT, claim));
    var share = flow.fork(branch -> branch.call(APPROVE, new Claim(name, budget.parts())));
    audit.join();
    return share.join();
  }
}
