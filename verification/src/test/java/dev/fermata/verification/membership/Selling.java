package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** A small purchase whose first step shows its item, and whose last shows its buyer. */
final class Selling {
  record Order(String item, String buyer) {}

  record Unit() {}

  private Selling() {}

  @Workflow
  static void sell(Flow flow, Order order) {
    var stock = Channels.named("stock", Unit.class).at(order.item());
    if (!flow.tryTake(stock.exactly(new Unit()), 1)) {
      throw flow.abort("sold-out");
    }
    flow.call(Operation.of("shop", "approve", Unit.class), order);
    flow.put(Channels.named("bought", Order.class).at(order.buyer()), order);
  }
}
