package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Waits for an order, says that it has seen it, and then puts a receipt or pays. */
final class Receipts {
  record Order(String key) {}

  private static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
  private static final Channels<Order> RECEIPTS = Channels.named("receipts", Order.class);
  private static final Operation<Order, Order> PAY =
      Operation.of("bank", "pay", Order.class).keyed();

  private Receipts() {}

  @Workflow
  static Order peek(Flow flow, Order wanted) {
    while (flow.peek(ORDERS.at(wanted.key())).isEmpty()) {
      flow.sleep(Duration.ofMillis(500));
    }
    flow.label("order", wanted.key());
    flow.sleep(Duration.ofSeconds(5));
    flow.put(RECEIPTS.at(wanted.key()), wanted);
    return wanted;
  }

  @Workflow
  static Order take(Flow flow, Order wanted) {
    var order = flow.take(ORDERS.at(wanted.key()));
    flow.label("order", order.key());
    return flow.call(PAY, order);
  }
}
