package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A version of {@link Instalments}. */
final class MoreLambdas {
  private MoreLambdas() {}

  @Workflow
  static void order(Flow flow, Orders.Order order) {
    Instalments.run(flow, 1);
  }
}
