package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;

/** A later version of {@link Orders}, which repeats its call after the commit. */
final class OrdersChargeTwice {
  @Workflow
  static void order(Flow flow, Job job) {
    flow.call(Wares.PRICE, new Job(1));
    flow.callAfterCommit(Wares.PRICE, new Job(2));
    flow.callAfterCommit(Wares.PRICE, new Job(2));
    flow.startAfterCommit("ship", new Job(3));
  }

  @Workflow
  static void ship(Flow flow, Job job) {}
}
