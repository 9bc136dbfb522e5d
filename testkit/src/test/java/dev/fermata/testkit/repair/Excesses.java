package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Expenses.APPROVE;
import static dev.fermata.testkit.repair.Expenses.BUDGETS;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.repair.Expenses.Claim;

/** Once they are approved, they meet limits that only a worker or a shard can find. */
final class Excesses {
  record Coin(String name) {}

  static final Channel<Coin> COINS = Channels.named("coins", Coin.class).at("");

  private Excesses() {}

  /** "Aa" and "BB" have one hash, and so do all these names. */
  @Workflow(pauseOnFailure = true)
  static void collide(Flow flow, Claim claim) {
    flow.call(APPROVE, claim);
    int parts = flow.read(BUDGETS.at(claim.name())).parts();
    for (int i = parts; i < 2 * parts; i++) {
      flow.put(COINS, new Coin(Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB")));
    }
  }

  @Workflow(pauseOnFailure = true)
  static void mint(Flow flow, Claim claim) {
    flow.call(APPROVE, claim);
    flow.put(COINS, new Coin(""));
  }
}
