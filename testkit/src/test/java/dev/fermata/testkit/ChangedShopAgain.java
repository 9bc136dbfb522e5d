package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A version of {@link Orders}. */
final class ChangedShopAgain {
  private ChangedShopAgain() {}

  @Workflow
  static String order(Flow flow, Orders.Order order) {
    Orders.run(flow, order, "new");
    return "ChangedShopAgain";
  }
}
