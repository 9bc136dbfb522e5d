package dev.fermata.examples.ledger;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** The workflow: the item leaves the stock if and only if the account is debited. */
public final class Sales {
  public record Sale(String item, String account, long cents) {}

  public record Debit(String account, long cents) {}

  public record Unit() {}

  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  static final Operation<Debit, Unit> DEBIT =
      Operation.of("ledger", "debit", Unit.class).prepares();

  @Workflow
  public static void sell(Flow flow, Sale sale) {
    if (flow.tryTake(STOCK.at(sale.item())).isEmpty()) {
      throw flow.abort("sold-out");
    }
    flow.atCommit(DEBIT, new Debit(sale.account(), sale.cents()));
  }

  private Sales() {}
}
