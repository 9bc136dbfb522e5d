package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.List;

/** The first edition of {@link Supplies}. */
final class OldSupplies {
  private OldSupplies() {}

  @Workflow
  static Supplies.Issued order(Flow flow, Supplies.Order order) {
    return Supplies.order(flow, order, 1);
  }

  @Workflow(readOnly = true)
  static List<String> report(Flow flow, Supplies.Unit unused) {
    return Supplies.report(flow);
  }

  @Workflow
  static int probe(Flow flow, Supplies.Order order) {
    return Supplies.probe(flow, order);
  }
}
