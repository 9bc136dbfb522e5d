package dev.fermata.cli.durability;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Sums Tidewell's stock, waits, and sums it again. */
final class StockReport {
  record Unit() {}

  record Items(List<String> items) {}

  record Totals(long before, long after) {}

  private static final Channels<Unit> STOCK = Channels.named("stock", Unit.class);

  private StockReport() {}

  @Workflow(readOnly = true)
  public static Totals stockReport(Flow flow, Items items) {
    long before = sum(flow, items);
    flow.sleep(Duration.ofSeconds(3));
    return new Totals(before, sum(flow, items));
  }

  private static long sum(Flow flow, Items items) {
    long units = 0;
    for (var item : items.items()) {
      units += flow.count(STOCK.at(item));
    }
    return units;
  }
}
