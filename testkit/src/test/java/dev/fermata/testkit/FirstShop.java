package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A version of {@link Orders}. */
final class FirstShop {
  private FirstShop() {}

  @Workflow(pauseOnFailure = true)
  static String order(Flow flow, Orders.Order order) {
    Orders.run(flow, order, "old");
    return "FirstShop";
  }
}
