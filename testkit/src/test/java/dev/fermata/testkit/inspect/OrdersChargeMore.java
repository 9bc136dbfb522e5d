package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;

/** A later version of {@link Orders}, with another request after the commit. */
final class OrdersChargeMore {
  @Workflow
  static void order(Flow flow, Job job) {
    flow.call(Wares.PRICE, new Job(1));
    flow.callAfterCommit(Wares.PRICE, new Job(9));
    flow.startAfterCommit("ship", new Job(3));
  }

  @Workflow
  static void ship(Flow flow, Job job) {}
}
