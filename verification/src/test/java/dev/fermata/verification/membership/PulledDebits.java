package dev.fermata.verification.membership;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** Debits a budget, and then orders from a supplier that pulls its calls. */
final class PulledDebits {
  record Amount(long cents) {}

  private static final Channel<Amount> BUDGET = Channels.named("budgets", Amount.class).at("lab");
  private static final Operation<Amount, Amount> ORDER =
      Operation.<Amount, Amount>of("supplier", "order", Amount.class).keyed();

  private PulledDebits() {}

  @Workflow
  public static void fund(Flow flow, Amount amount) {
    flow.put(
        BUDGET, new Amount(flow.tryTake(BUDGET).map(Amount::cents).orElse(0L) + amount.cents()));
  }

  @Workflow
  public static long buy(Flow flow, Amount price) {
    long left = flow.take(BUDGET).cents() - price.cents();
    flow.put(BUDGET, new Amount(left));
    flow.forkEach(List.of(1L, 2L), (branch, part) -> branch.call(ORDER, new Amount(part))).join();
    return left;
  }
}
