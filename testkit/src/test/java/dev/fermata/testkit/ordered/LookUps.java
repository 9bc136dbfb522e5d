package dev.fermata.testkit.ordered;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Finds an order under any key and changes it, as the manual shows. */
final class LookUps {
  record Order(String ref, int received) {}

  static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
  static final Operation<Order, Order> CHECK =
      Operation.of("gate", "check", Order.class).question();

  private LookUps() {}

  @Workflow
  static void receive(Flow flow, Order delivery) {
    var ref = delivery.ref();
    for (var found : flow.peekFirst(ORDERS.everyKey().where(Order::ref, ref), 1)) {
      var order = flow.tryTake(ORDERS.at(found.key()).where(Order::ref, ref)).orElseThrow();
      flow.put(ORDERS.at(found.key()), new Order(ref, order.received() + delivery.received()));
    }
    flow.call(CHECK, delivery);
  }
}
