package dev.fermata.testkit.reports;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The same report, without {@code readOnly}. */
final class WritableSales {
  private WritableSales() {}

  record Sale(int cents) {}

  record Shops(String first, String second) {}

  @Workflow
  public static int report(Flow flow, Shops shops) {
    return flow.readAll(Channels.named("sales", Sale.class).at(shops.first())).size();
  }
}
