package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A version of {@link Instalments}. */
final class FewerLambdas {
  private FewerLambdas() {}

  @Workflow
  static void order(Flow flow, Orders.Order order) {
    Instalments.run(flow, 0);
  }
}
