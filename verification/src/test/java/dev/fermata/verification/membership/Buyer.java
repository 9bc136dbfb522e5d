package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Takes a unit of stock, if there is one. */
final class Buyer {
  record Unit() {}

  private Buyer() {}

  @Workflow
  static boolean buy(Flow flow, Unit wish) {
    return flow.tryTake(Channels.named("stock", Unit.class).at("k0")).isPresent();
  }
}
