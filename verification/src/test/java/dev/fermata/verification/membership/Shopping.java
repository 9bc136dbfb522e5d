package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** A purchase that takes stock, gets quotes and an approval, and then pays. */
final class Shopping {
  record Order(String item, String buyer) {}

  record Unit() {}

  private Shopping() {}

  @Workflow
  static void shop(Flow flow, Order order) {
    take(flow, "stock", order.item());
    var quote = Operation.of("shop", "quote", Unit.class);
    var quotes = flow.forkEach(List.of(1, 2, 3), (branch, _) -> branch.call(quote, order));
    flow.call(Operation.of("shop", "approve", Unit.class), order);
    quotes.join();
    take(flow, "escrow", order.buyer());
    flow.put(Channels.named("bought", Order.class).at(order.buyer()), order);
  }

  private static void take(Flow flow, String channel, String key) {
    if (!flow.tryTake(Channels.named(channel, Unit.class).at(key).exactly(new Unit()), 1)) {
      throw flow.abort("no-" + channel);
    }
  }
}
