package dev.fermata.testkit.calls;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** The workflows of {@link BusyBudgetTest}. */
final class BusyBudget {
  record Budget(long cents) {}

  record Nothing() {}

  static final Channel<Budget> BUDGET = Channels.named("budgets", Budget.class).at("");
  static final Mailbox<Nothing, Nothing> YES = Mailbox.of("yes", Nothing.class, Nothing.class);

  private BusyBudget() {}

  @Workflow
  static void order(Flow flow, Nothing unused) {
    if (flow.read(BUDGET).cents() < 900) {
      throw flow.abort("over-budget");
    }
    flow.label("stage", "approval");
    flow.receive(YES);
    spend(flow, unused);
  }

  @Workflow
  static void spend(Flow flow, Nothing unused) {
    flow.put(BUDGET, new Budget(flow.take(BUDGET).cents() - 1));
  }
}
