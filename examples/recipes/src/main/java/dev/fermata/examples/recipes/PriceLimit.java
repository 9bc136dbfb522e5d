package dev.fermata.examples.recipes;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A price that may change while the approver thinks. The approver is asked once, for a limit. */
public final class PriceLimit {
  public record Order(String item, long limitCents) {}

  public record Unit() {}

  public record Price(long cents) {}

  public record Approval(boolean given) {}

  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Operation<Order, Approval> APPROVE =
      Operation.of("approver", "approve", Approval.class).keyed();

  @Workflow
  public static Price buy(Flow flow, Order order) {
    if (!flow.reserve(STOCK.at(order.item()), 1, Duration.ofDays(3)).isGranted()) {
      throw flow.abort("unavailable");
    }
    if (!flow.call(APPROVE, order).given()) {
      throw flow.abort("rejected");
    }
    var price = flow.read(PRICES.at(order.item()));
    if (price.cents() > order.limitCents()) {
      throw flow.abort("too-dear");
    }
    return price;
  }

  private PriceLimit() {}
}
