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

/** Follows the journals of {@link Buggy}, and does not divide by zero. */
final class Fixed {
  private Fixed() {}

  @Workflow(pauseOnFailure = true)
  static Verdict claim(Flow flow, Claim claim) {
    var budget = flow.take(BUDGETS.at(claim.name()));
    var audit = flow.fork(branch -> branch.call(AUDIT, claim));
    var share = flow.fork(branch -> share(branch, claim, budget.parts())).join();
    audit.join();
    flow.put(PAID.at(claim.name()), new Verdict(share + 1_000));
    return new Verdict(share + 1_000);
  }

  /** Where the old code threw, this waits, so the join that passed the exception on is not made. */
  private static int share(Flow flow, Claim claim, int parts) {
    int granted = flow.call(APPROVE, claim).granted();
    if (parts == 0) {
      flow.sleep(Duration.ofSeconds(1));
    }
    return granted / Math.max(1, parts);
  }

  @Workflow
  static String marathon(Flow flow, Rounds rounds) {
    Expenses.churn(flow, rounds.rounds());
    flow.call(APPROVE, new Claim("marathon", 0));
    return "new";
  }

  record Link(String name, int amount) {
    Link {
      if (amount < 0) {
        throw new IllegalArgumentException("it is negative");
      }
    }
  }

  @Workflow
  static String chain(Flow flow, Link link) {
    return "new";
  }

  @Workflow
  static Verdict sum(Flow flow, Claim claim) {
    return Expenses.approveSum(flow, claim, claim.name().equals("before") ? 4 : 5, 1);
  }

  @Workflow(pauseOnFailure = true)
  static Verdict dated(Flow flow, Claim claim) {
    flow.fork(branch -> branch.take(BUDGETS.at(claim.name())));
    flow.tryRead(BUDGETS.at("nobody"));
    return flow.call(APPROVE, new Claim(flow.now().toString(), 0));
  }
}
