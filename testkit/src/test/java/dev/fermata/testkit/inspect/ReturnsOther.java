package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;
import dev.fermata.testkit.inspect.Wares.Ticket;

/** A later version of {@link Shop#sell}. */
public final class ReturnsOther {
  @Workflow
  public static Ticket sell(Flow flow, Job job) {
    flow.put(Wares.SOLD.at("a"), flow.take(Wares.TICKETS.at("a")));
    return new Ticket(flow.fork(branch -> branch.call(Wares.PRICE, job)).join().number() + 1);
  }
}
