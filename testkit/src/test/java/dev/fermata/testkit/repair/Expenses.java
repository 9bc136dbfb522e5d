package dev.fermata.testkit.repair;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import java.time.Duration;

/** What all versions of the expenses program share. */
final class Expenses {
  record Claim(String name, int amount) {}

  record Verdict(int granted) {}

  record Budget(int parts) {}

  record Rounds(int rounds) {}

  static final Channels<Budget> BUDGETS = Channels.named("budgets", Budget.class);
  static final Channels<Verdict> PAID = Channels.named("paid", Verdict.class);
  static final Operation<Claim, Verdict> APPROVE = Operation.of("boss", "approve", Verdict.class);
  static final Operation<Claim, Verdict> AUDIT = Operation.of("auditor", "audit", Verdict.class);

  private Expenses() {}

  /** Makes so many events, and as many checkpoints as they are due. */
  static void churn(Flow flow, int rounds) {
    var own = flow.privateChannel(Rounds.class);
    for (int round = 0; round < rounds; round++) {
      flow.put(own, new Rounds(round));
      flow.take(own);
    }
    flow.sleep(Duration.ofMillis(1));
  }

  /** Puts a fee, asks for the sum of all that is paid, and then puts a tip. */
  static Verdict approveSum(Flow flow, Claim claim, int fee, int tip) {
    var paid = PAID.at(claim.name());
    flow.put(paid, new Verdict(fee));
    int sum = 0;
    for (var each : flow.readAll(paid)) {
      sum += each.tuple().granted();
    }
    flow.put(paid, new Verdict(tip));
    return flow.call(APPROVE, new Claim("sum", sum));
  }
}
