package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflows of {@link NeedlessPausesTest}. */
final class NeedlessPauses {
  record Amount(int cents) {}

  record Unit() {}

  static final Channel<Amount> PRICE = Channels.named("prices", Amount.class).at("");
  static final Channel<Amount> BUDGET = Channels.named("budgets", Amount.class).at("");
  static final Channel<Unit> STOCK = Channels.named("stock", Unit.class).asStock().at("");
  static final Mailbox<Amount, Unit> DECIDE = Mailbox.of("decide", Amount.class, Unit.class);
  static final Operation<Amount, Amount> MAIL = Operation.of("office", "mail", Amount.class);
  static final Operation<Amount, Amount> DATE =
      Operation.of("office", "date", Amount.class).question();

  private NeedlessPauses() {}

  /** Asks for a delivery date after it has pinned the approved price. */
  @Workflow
  static int asksAgain(Flow flow, Unit unused) {
    while (true) {
      var price = flow.peek(PRICE).orElseThrow();
      flow.call(MAIL, price);
      flow.receive(DECIDE);
      if (flow.tryRead(PRICE.exactly(price)).isPresent()) {
        flow.call(DATE, price);
        return price.cents();
      }
    }
  }

  /** Shows "back order" until there is stock, and only then asks. */
  @Workflow
  static int waitsForStock(Flow flow, Unit unused) {
    while (!flow.reserve(STOCK, 1, Duration.ofDays(9)).isGranted()) {
      flow.label("stage", "back order");
      flow.sleep(Duration.ofHours(1));
    }
    flow.call(MAIL, new Amount(900));
    return flow.receive(DECIDE).body().cents();
  }

  /** Its label leaves with its sleep, and so after both debits. */
  @Workflow
  static int debitsTwice(Flow flow, Unit unused) {
    flow.label("status", "approved");
    int left = flow.take(PRICE).cents() + flow.take(BUDGET).cents();
    flow.sleep(Duration.ofHours(1));
    return left;
  }

  /** Nobody replies to its mail, and the price is older than the workflow. */
  @Workflow
  static int readsAnOldPrice(Flow flow, Unit unused) {
    boolean isInStock = flow.tryTake(STOCK.exactly(new Unit()), 1);
    flow.call(MAIL, new Amount(0));
    var price = flow.read(PRICE);
    flow.call(DATE, price);
    return isInStock ? price.cents() : 0;
  }
}
