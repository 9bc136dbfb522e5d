package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that leave one tuple for each of their commits. */
final class Payouts {
  record Payout(String key, int seconds) {}

  record Paid(String workflow) {}

  private Payouts() {}

  @Workflow
  public static void payAll(Flow flow, Payout payout) {
    for (int i = 0; i < 20; i++) {
      flow.startAfterCommit("pay", payout);
    }
  }

  @Workflow
  public static void pay(Flow flow, Payout payout) {
    flow.sleep(Duration.ofSeconds(payout.seconds()));
    flow.put(Channels.named("paid", Paid.class).at(payout.key()), new Paid(flow.id()));
  }
}
