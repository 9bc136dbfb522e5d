package dev.fermata.testkit.patches;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class Second {
  private Second() {}

  @Workflow(pauseOnFailure = true)
  static String purchase(Flow flow, Purchases.Text how) {
    return Purchases.run(flow, how.text(), 2);
  }
}
