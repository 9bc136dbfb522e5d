package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** A small purchase: about half of its cost comes with the approval, long after its start. */
final class Ordering {
  record Order(String item, String buyer) {}

  record Unit() {}

  private Ordering() {}

  @Workflow
  static void order(Flow flow, Order order) {
    var quote = flow.fork(branch -> branch.call(Operation.of("shop", "quote", Unit.class), order));
    flow.call(Operation.of("shop", "approve", Unit.class), order);
    quote.join();
    flow.put(Channels.named("sold", Unit.class).at(order.item()), new Unit());
    flow.put(Channels.named("bought", Unit.class).at(order.buyer()), new Unit());
  }
}
