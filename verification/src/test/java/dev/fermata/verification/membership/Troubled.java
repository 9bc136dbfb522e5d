package dev.fermata.verification.membership;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflows of {@link TroublesTest}. */
final class Troubled {
  static final long CHECK_TIMEOUT_MILLIS = 6_000;

  record Order(String item) {}

  record Unit() {}

  private Troubled() {}

  /** Its limited call is not its first, and it owes that service another after its commit. */
  @Workflow
  static void buy(Flow flow, Order order) {
    grab(flow, order);
    try {
      flow.call(call("maker", "quote").within(Duration.ofSeconds(10)), order);
      flow.call(call("lender", "check").within(Duration.ofMillis(CHECK_TIMEOUT_MILLIS)), order);
    } catch (CallFailed e) {
      throw flow.abort(e.kind().name());
    }
    flow.callAfterCommit(call("lender", "capture"), order);
  }

  @Workflow
  static void grab(Flow flow, Order order) {
    var stock = Channels.named("stock", Unit.class).at(order.item());
    if (!flow.tryTake(stock.exactly(new Unit()), 1)) {
      throw flow.abort("sold-out");
    }
  }

  private static Operation<Order, Unit> call(String service, String name) {
    return Operation.<Order, Unit>of(service, name, Unit.class).keyed();
  }
}
