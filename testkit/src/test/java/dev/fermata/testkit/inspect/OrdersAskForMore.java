package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;

/** A later version of {@link Orders}, with another request for the call that it waits for. */
final class OrdersAskForMore {
  @Workflow
  static void order(Flow flow, Job job) {
    flow.call(Wares.PRICE, new Job(9));
    flow.callAfterCommit(Wares.PRICE, new Job(2));
    flow.startAfterCommit("ship", new Job(3));
  }

  @Workflow
  static void ship(Flow flow, Job job) {}
}
