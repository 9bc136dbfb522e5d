package dev.fermata.testkit.reports;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

final class Sales {
  record Sale(int cents) {}

  record Total(long cents, long sales) {}

  record Shops(String first, String second) {}

  static final Channels<Sale> SALES = Channels.named("sales", Sale.class);
  static final Operation<Total, Total> REVIEW = Operation.of("boss", "review", Total.class).keyed();

  private Sales() {}

  /** Sums one shop, waits for a review, and only then looks at the other. */
  @Workflow(readOnly = true)
  public static Total report(Flow flow, Shops shops) {
    var first = sum(flow, shops.first());
    flow.call(REVIEW, first);
    var second = sum(flow, shops.second());
    return new Total(first.cents() + second.cents(), first.sales() + second.sales());
  }

  @Workflow(readOnly = true)
  public static Total misuse(Flow flow, Shops shops) {
    var shop = SALES.at(shops.second());
    flow.count(shop);
    switch (shops.first()) {
      case "put" -> flow.put(shop, new Sale(1));
      case "take" -> flow.tryTake(shop);
      case "read" -> flow.read(shop);
      default -> flow.read(shop, Duration.ofMinutes(1)).orElseThrow(() -> flow.abort("none"));
    }
    return new Total(0, 0);
  }

  @Workflow(readOnly = true)
  public static Total afterClosing(Flow flow, Shops shops) {
    flow.read(SALES.at("closed"));
    return sum(flow, shops.first());
  }

  @Workflow(readOnly = true)
  public static Total delegate(Flow flow, Shops shops) {
    var totals = flow.privateChannel(Total.class);
    flow.spawn(branch -> branch.put(totals, sum(branch, shops.first())));
    var total = flow.take(totals);
    flow.startAfterCommit("file", total);
    return total;
  }

  @Workflow
  public static Total file(Flow flow, Total total) {
    flow.put(SALES.at("filed"), new Sale((int) total.cents()));
    return total;
  }

  static Total sum(Flow flow, String shop) {
    long cents = 0;
    for (var sale : flow.readAll(SALES.at(shop))) {
      cents += sale.tuple().cents() * sale.count();
    }
    return new Total(cents, flow.count(SALES.at(shop)));
  }
}
