package dev.fermata.examples.shop;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Instant;

/** The workflow, and the records that it shares with the application. */
public final class Checkout {
  public record Cart(String customer, String item, int quantity) {
    public Cart {
      if (quantity < 1) {
        throw new IllegalArgumentException("the quantity must be at least 1");
      }
    }
  }

  public record Unit() {}

  public record Quote(BigDecimal total) {}

  public record Verdict(boolean approved) {}

  public record Order(String id, String customer, BigDecimal total, Instant placed) {}

  public record Done() {}

  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  static final Channels<Order> ORDERS = Channels.named("orders", Order.class);

  static final Operation<Cart, Quote> QUOTE =
      Operation.of("shop", "quote", Quote.class).keyed().question();
  static final Operation<Quote, Verdict> APPROVE =
      Operation.of("shop", "approve", Verdict.class).keyed();
  static final Operation<Order, Done> INVOICE = Operation.of("shop", "invoice", Done.class);

  private static final BigDecimal NEEDS_APPROVAL = new BigDecimal("1000");

  private Checkout() {}

  @Workflow
  public static Order checkout(Flow flow, Cart cart) {
    Quote quote;
    try {
      quote = flow.call(QUOTE, cart);
    } catch (CallFailed e) {
      throw flow.abort(e.status() == 404 ? "no-such-item" : "no-quote");
    }
    if (!flow.tryTake(STOCK.at(cart.item()), cart.quantity())) {
      throw flow.abort("sold-out");
    }
    if (quote.total().compareTo(NEEDS_APPROVAL) >= 0 && !flow.call(APPROVE, quote).approved()) {
      throw flow.abort("rejected");
    }
    var order = new Order(flow.id(), cart.customer(), quote.total(), flow.now());
    flow.put(ORDERS.at(cart.customer()), order);
    flow.callAfterCommit(INVOICE, order);
    return order;
  }
}
