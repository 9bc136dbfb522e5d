package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;
import dev.fermata.testkit.inspect.Wares.Ticket;

/** A later version of {@link Shop#sell}. */
public final class AsksForMore {
  @Workflow
  public static Ticket sell(Flow flow, Job job) {
    flow.put(Wares.SOLD.at("a"), flow.take(Wares.TICKETS.at("a")));
    return flow.fork(branch -> branch.call(Wares.PRICE, new Job(job.size() + 1))).join();
  }
}
