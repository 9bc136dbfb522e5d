package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A version of {@link Stock}. */
final class OldStock {
  private OldStock() {}

  @Workflow(readOnly = true)
  static long report(Flow flow, Stock.Unit unused) {
    return Stock.report(flow, Stock.Unit.class);
  }

  @Workflow
  static void rest(Flow flow, Stock.Unit unused) {
    if (!Stock.rests(flow)) {
      flow.take(Stock.UNITS, 2);
    }
  }
}
